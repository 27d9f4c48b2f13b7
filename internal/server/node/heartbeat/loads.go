package heartbeat

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// unloaded returns the spans of some loads that a whole range map has no part for. A part is entered there before any node is sent it,
// so no earlier run of this node has had a replica in one of them.
func unloaded(loads []meta.HiddenTable, ranges meta.RangeMap) (gaps []base.Span) {
	for _, load := range loads {
		rest := base.TableSpan(load.Table.ID)
		for _, part := range ranges.Overlapping(rest) {
			if start := part.Descriptor.Span.Start; rest.Start < start {
				gaps = append(gaps, base.Span{Start: rest.Start, End: start})
			}
			rest.Start = part.Descriptor.Span.End
		}
		if rest.Start < rest.End {
			gaps = append(gaps, rest)
		}
	}
	return gaps
}
