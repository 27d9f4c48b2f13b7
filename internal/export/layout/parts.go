package layout

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// A part is the fewest pieces that have a certain amount of NDJSON. So a slice's parts, like its pieces, show nothing of other rows.
// That amount is 8 segments, which is 32 MiB by default, and grows to 32 in an export that would have more than usualParts.
const leastPartSegments, mostPartSegments, usualParts = 8, 32, 16 << 10

// PartBytes returns how much NDJSON completes a part, in an export with so much text.
func PartBytes(allText, segmentBytes int64) int64 {
	return min(max(allText/usualParts, leastPartSegments*segmentBytes), mostPartSegments*segmentBytes)
}

// AddToParts adds the next piece that has rows to the parts that tile a span. They begin as one part with no rows.
func AddToParts(parts []base.Extent, next base.Extent, partBytes int64) []base.Extent {
	last := &parts[len(parts)-1]
	if textBytes(last.Totals) < partBytes {
		last.Totals.Add(next.Totals)
		return parts
	}
	begun := base.Extent{Span: base.Span{Start: next.Span.Start, End: last.Span.End}, Totals: next.Totals}
	last.Span.End = next.Span.Start
	return append(parts, begun)
}

// Within returns the extents that overlap a span, and have rows.
func (t *Tiling) Within(span base.Span) []base.Extent {
	from := t.Holding(span.Start)
	to := from
	for to < len(t.extents) && t.extents[to].Span.Start < span.End {
		to++
	}
	return slices.DeleteFunc(slices.Clone(t.extents[from:to]), func(e base.Extent) bool { return e.Totals.Rows == 0 })
}
