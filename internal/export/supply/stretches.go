package supply

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/sorted"
)

// The two instants of some changes, as indexes.
const earlier, later = 0, 1

// stretch is some keys whose changes are listed and checked together. Mostly it is one piece, at both instants.
// It ends where a piece ends at both, unless that would make it too long, or take it past its section.
type stretch struct {
	span   base.Span
	pieces [2][]batch     // those with rows that overlap it at each instant, each as a batch of its own
	totals [2]base.Totals // of its rows, once [Supplier.total] has found them
	added  int64          // columns between the instants, each of which adds a byte to an earlier row
}

// weight bounds the memory that the stretch's rows take at either instant.
func (s *stretch) weight() (most int64) {
	for instant, pieces := range s.pieces {
		var sum base.Totals
		for _, p := range pieces {
			sum.Add(p.Totals)
		}
		weight := sorted.Weight(sum)
		if instant == earlier {
			weight += s.added * sum.Rows
		}
		most = max(most, weight)
	}
	return most
}

// isCountedAt reports whether the totals of all its pieces are of one revision.
func (s *stretch) isCountedAt(revision base.Revision) bool {
	return !slices.ContainsFunc(slices.Concat(s.pieces[:]...), func(p batch) bool { return p.Revision != revision })
}

// stretchesOf tiles a span, given pieces that cover it at each instant. It leaves out the stretches that have rows at neither.
func stretchesOf(span base.Span, pieces [2]*layout.Tiling, added int64) (all []stretch) {
	current := stretch{span: span, added: added}
	for at := span.Start; at < span.End; {
		var ends [2]base.Key
		for instant, tiling := range pieces {
			i := tiling.Holding(at)
			p := tiling.Extent(i)
			ends[instant] = p.Span.End
			if p.Totals.Rows > 0 && (at == p.Span.Start || at == current.span.Start) {
				current.pieces[instant] = append(current.pieces[instant], batch{Extent: p, section: tiling, first: i, end: i + 1})
			}
		}
		at = min(ends[earlier], ends[later], span.End)
		if ends[earlier] != ends[later] && at < span.End && current.weight() < sorted.BatchBytes {
			continue
		}
		current.span.End = at
		if current.weight() > 0 {
			all = append(all, current)
		}
		current = stretch{span: base.Span{Start: at}, added: added}
	}
	return all
}

// batchesOfStretches joins the stretches in which a recipe may select keys, as [Supplier.batchesOf] joins pieces.
func batchesOfStretches(recipe *Recipe, stretches []stretch) (all []batch) {
	var end int64
	open := false
	for _, s := range stretches {
		has := len(recipe.within(s.span)) > 0
		if has {
			if !open {
				all = append(all, batch{Extent: base.Extent{Span: s.span}})
			}
			last := &all[len(all)-1]
			last.Span.End, last.stretches = s.span.End, append(last.stretches, s)
		}
		start := end
		end += s.weight()
		open = has && end/sorted.BatchBytes == start/sorted.BatchBytes
	}
	return all
}
