package meta

import (
	"math"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestTimestampsBeginAtTheFirstCeiling(t *testing.T) {
	for _, random := range []uint64{0, 1 << 47, 1<<48 - 1<<44 - 1, math.MaxUint64} {
		genesis := Genesis("c", Node{}, Key{}, 1, 1<<20)
		genesis.Catalog.Ceiling = FirstCeiling(random)
		r := openRig(t, statemachine.Encode(nil, &genesis))
		r.expect("", Command{RaiseCeiling: true})
		ts, _ := (&Oracle{Term: r.term}).Issue(r.Window(), 1)
		must.Equal(t, "the first timestamp", ts, genesis.Catalog.Ceiling+1)
		must.Equal(t, "30 million windows stay within a float64", ts+30_000_000*windowSize < 1<<53, true)
	}
}
