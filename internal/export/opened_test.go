package export

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestOpenedPiecesAreKeptBrieflyAndGiveTheirBuffersBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := opened{slots: piece.NewPool(3), most: 2, pieces: map[openID]*openPiece{}}
		kept := func(start base.Key, more bool) bool {
			id, p := openID{start: start}, new(openPiece)
			o.put(id, p, more)
			return o.pieces[id] == p
		}
		must.Equal(t, "one that is done with", kept("a", false), false)
		must.Equal(t, "the first two", kept("a", true) && kept("b", true), true)
		must.Equal(t, "one too many, or a second of one name", kept("c", true) || kept("a", true), false)
		a := o.take(openID{start: "a"})
		must.Equal(t, "it has one owner", a != nil && o.take(openID{start: "a"}) == nil, true)
		o.put(openID{start: "a"}, a, true)

		time.Sleep(2 * piece.Tenure)
		synctest.Wait()
		must.Equal(t, "those that nobody came back for", len(o.pieces), 0)
		for range 3 {
			must.Equal(t, "a buffer is free", o.slots.TryGet() != nil, true)
		}
		must.Equal(t, "one without a buffer", kept("a", true), false)
	})
}
