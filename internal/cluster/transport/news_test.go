package transport

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestNewsArrivesBeforeAnyLaterFrameAndNeverFalls(t *testing.T) {
	a, b, c := start(t), start(t), start(t)
	b.mustEcho(t, c.addr, "")
	a.Spread(7)
	b.mustEcho(t, a.addr, "")
	must.Equal(t, "the news after a reply", b.News(), 7)
	c.Spread(3)
	b.mustEcho(t, c.addr, "")
	must.Equal(t, "the news at second hand", []uint64{b.News(), c.News()}, []uint64{7, 7})
}

func TestNewsStaysInItsCluster(t *testing.T) {
	a, b := startAs(t, Identity{"ours", 1, 0, 0}, admitAll), startAs(t, Identity{"theirs", 1, 0, 0}, admitAll)
	a.Spread(7)
	must.Get(b.Call(t.Context(), a.addr, methodGreet, nil))
	must.Equal(t, "the other cluster's news", b.News(), 0)
}
