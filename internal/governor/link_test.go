package governor

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/must"
)

func TestTheLinkIsGuardedOnlyBesideLiveTrafficAndPeers(t *testing.T) {
	var g Governor
	g.link.init()
	check := func(name string, now terms, share float64, narrow bool) {
		t.Helper()
		g.link.begin(now)
		must.Equal(t, name+": the share", g.Share(), share)
		must.Equal(t, name+": small writes", g.WriteBytes() == narrowBytes, narrow)
	}
	live := terms{share: 1, wirePrice: 1, margin: leastMargin, peers: true}
	alone := live
	alone.peers = false
	check("no live traffic", noTerms, unlimited, false)
	check("no peers", alone, 1, false)
	check("a link that has not been tried", live, firstSpeed*SendCost.Seconds(), true)
	noisy := live
	noisy.margin = 10 * time.Millisecond
	g.link.begin(noisy)
	must.Equal(t, "a write beside slow requests", g.WriteBytes(), firstSpeed/100)
	g.link.ramp.Grow(2e9/firstSpeed, time.Second)
	check("a link that is faster than the share", live, 1, false)
	for range linkMemory {
		g.link.begin(live)
	}
	check("a link that has long been unused", live, firstSpeed*SendCost.Seconds(), true)
}

func TestSpeedThatIsNotUsedDoesNotGrow(t *testing.T) {
	var l link
	l.init()
	live := terms{share: 1, wirePrice: 1, margin: leastMargin, peers: true}
	l.begin(live)
	for _, use := range []float64{0, 0.5, 1, 0.5} {
		l.queue.spend(time.Duration(use*firstSpeed*period.Seconds()) * SendCost)
		l.begin(live)
		if _, more := l.note(echo{took: time.Millisecond}); more != (use == 1) {
			t.Errorf("with %.1f of the speed in use, echoes go on: %t", use, more)
		}
	}
}

// writes records each write's length.
type writes []int

func (w *writes) Write(p []byte) (int, error) {
	*w = append(*w, len(p))
	return len(p), nil
}

func TestALongAnswerTakesTurnsOnAGuardedLink(t *testing.T) {
	var g Governor
	g.link.init()
	g.link.begin(terms{share: 1, wirePrice: 1, margin: leastMargin, peers: true})
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	var sent writes
	g.link.queue.spend(time.Hour)
	must.Equal(t, "a short one, with no room", g.Trickle(ended, "a", &sent, make([]byte, narrowBytes)), nil)
	must.Equal(t, "a long one, with no room", g.Trickle(ended, "a", &sent, make([]byte, narrowBytes+1)), context.Canceled)

	g.link.queue.credit = 0
	go g.link.queue.run(t.Context())
	must.Do(g.Trickle(t.Context(), "a", &sent, make([]byte, 2*narrowBytes+5)))
	must.Equal(t, "the writes", fmt.Sprint(sent), fmt.Sprint([]int{narrowBytes, narrowBytes, narrowBytes, 5}))
}
