package governor

import (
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
