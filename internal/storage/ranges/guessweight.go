package ranges

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

//msgp:ignore hiddenTexts

// A transaction is refused if the rows that it replaces pass its allowance, and no log records that.
// So a [guesser] applies one to an unsure row only if that row is known to be short enough.

// hiddenTexts returns the start of the saved segment that has a key, and a bound on the texts of all the rows that bad blocks hide there.
type hiddenTexts func(base.Key) (segment base.Key, bytes int64)

// unbounded is more than any allowance, and can be added up.
const unbounded = 1 << 40

// hiddenTextsIn takes what can be read from the totals of each segment, once it is asked for. The range must be as it was saved.
func (r *Range) hiddenTextsIn(store statemachine.DamagedStore) hiddenTexts {
	segments, end, columns, found := slices.Clone(r.state.Segments), r.span().End, r.columns, map[int]int64{}
	measure := func(i int) int64 {
		s := segments[i]
		if _, hasTexts := columns.StoredBound(); !hasTexts {
			return 0
		}
		if s.Revision != columns.Revision() || s.Erased < columns.LastDrop(s.Revision) { // its rows have values that its totals do not count
			return unbounded
		}
		s.Totals.Sub(totalsOf(columns, store.Saved(RowsOf(extentOf(segments, i, end).Span))))
		return max(0, s.Totals.In[base.CSV].Bytes)
	}
	return func(key base.Key) (base.Key, int64) {
		i := segmentOf(segments, key)
		if _, measured := found[i]; !measured {
			found[i] = measure(i)
		}
		return segments[i].Start, found[i]
	}
}

// isWeightTainted reports whether a sound replica may differ on whether a transaction is [Heavy].
func (g *guesser) isWeightTainted(c *OnePhase) bool {
	if !slices.ContainsFunc(c.Writes, func(w Write) bool { return g.isUnsure(w.Key) }) {
		return false
	}
	var most int64
	cells, _ := g.columns.StoredBound()
	hidden := map[base.Key]int64{}
	for _, w := range c.Writes {
		length, u := len(g.current(w.Key).Row), g.taints.rows[w.Key]
		if u == nil {
			most += int64(length)
			continue
		}
		most += int64(max(length, u.longest)+u.set) + cells
		if u.hidden {
			segment, bytes := g.taints.hiddenTexts(w.Key)
			hidden[segment] = bytes
		}
	}
	for _, bytes := range hidden {
		most += bytes
	}
	return exceeds(most, c.Allowance)
}
