package snapshot

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestANodeRanksByWhatItIsSendingAndThenByWhatItHasSentLately(t *testing.T) {
	var busy, finished Load
	busy.Begin(0)
	for range 5 {
		finished.Begin(0)()
	}
	must.Equal(t, "one under way outweighs five that are over", busy.Rank(0) > finished.Rank(0), true)
	must.Equal(t, "the rank as time passes", []uint64{finished.Rank(latelyTime), finished.Rank(latelyTime + 1)}, []uint64{5, 0})
}
