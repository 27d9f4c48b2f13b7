package node

import (
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// linksSince is the version from which nodes report their links.
const linksSince base.Version = 5

// linkWindow is long enough that some ping meets no queue, even in an overload.
const linkWindow = 3 * time.Second

// luckyPings are left out of each window, since a link whose delay varies lets one through quickly now and then.
const luckyPings = 2

// nearest finds the least round trip to any peer. That is long only if the node's own link is slow, or it is far from every other node.
type nearest struct {
	mu       sync.Mutex
	began    time.Duration
	pings    int
	quickest []time.Duration // of this window, in order
	last     time.Duration   // the figure of the one before
}

func (n *nearest) observe(roundTrip time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	roundTrip = max(roundTrip, 1) // since zero stands for none
	place, _ := slices.BinarySearch(n.quickest, roundTrip)
	n.pings++
	n.quickest = slices.Insert(n.quickest, place, roundTrip)[:min(n.pings, luckyPings+1)]
}

// at returns the least of the last whole window, or zero if that had too few pings. Those few may all have waited out one pause.
func (n *nearest) at(now time.Duration) time.Duration {
	const fewestPings = 10
	n.mu.Lock()
	defer n.mu.Unlock()
	if now-n.began >= linkWindow {
		n.last = 0
		if n.pings >= fewestPings {
			n.last = n.quickest[luckyPings]
		}
		n.began, n.pings, n.quickest = now, 0, n.quickest[:0]
	}
	return n.last
}
