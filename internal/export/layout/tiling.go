package layout

import (
	"fmt"
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
)

// Tiling is a run of extents with no gap between them, which can be searched by offset.
type Tiling struct {
	extents []base.Extent
	ends    [2][]int64 // by format, the offset at which each extent ends
}

// newTiling checks that extents add up to whole, so that a short list cannot pass for a full one.
func newTiling(whole base.Extent, extents []base.Extent) (*Tiling, error) {
	t := &Tiling{extents: extents}
	var sum base.Totals
	at := whole.Span.Start
	for _, e := range extents {
		if e.Span.Start != at {
			return nil, fmt.Errorf("the pinned table has a gap at key %x", at)
		}
		at = e.Span.End
		sum.Add(e.Totals)
		for f := range t.ends {
			t.ends[f] = append(t.ends[f], sum.In[f].Bytes)
		}
	}
	if at != whole.Span.End || sum != whole.Totals {
		return nil, fmt.Errorf("the parts of keys %x to %x end at %x with totals %v, not %v",
			whole.Span.Start, whole.Span.End, at, sum, whole.Totals)
	}
	return t, nil
}

// Find returns the index and the first offset of the extent that holds an offset.
func (t *Tiling) Find(f base.Format, offset int64) (i int, start int64) {
	i = sort.Search(len(t.extents), func(i int) bool { return t.ends[f][i] > offset })
	return i, t.ends[f][i] - t.extents[i].Totals.In[f].Bytes
}

// Holding returns the index of the extent that holds a key, which must be in the tiled span.
func (t *Tiling) Holding(key base.Key) int {
	return sort.Search(len(t.extents), func(i int) bool { return t.extents[i].Span.End > key })
}

// Len returns how many extents there are.
func (t *Tiling) Len() int { return len(t.extents) }

// Extents returns them all. The caller must not change them.
func (t *Tiling) Extents() []base.Extent { return t.extents }

// Extent returns the ith extent.
func (t *Tiling) Extent(i int) base.Extent { return t.extents[i] }

// End returns the offset at which the ith extent ends.
func (t *Tiling) End(f base.Format, i int) int64 { return t.ends[f][i] }
