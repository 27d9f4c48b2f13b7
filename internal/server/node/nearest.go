package node

import (
	"cmp"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// linksSince is the version from which nodes report their links.
const linksSince base.Version = 5

// linkWindow is long enough that some ping meets no queue, even in an overload.
const linkWindow = 3 * time.Second

// nearest finds the least round trip to any peer. That is long only if the node's own link is slow, or it is far from every other node.
type nearest struct {
	mu          sync.Mutex
	began       time.Duration
	pings       int
	least, last time.Duration // in this window, and in the one before
}

func (n *nearest) observe(roundTrip time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	roundTrip = max(roundTrip, 1) // since zero stands for none
	n.least, n.pings = min(cmp.Or(n.least, roundTrip), roundTrip), n.pings+1
}

// at returns the least of the last whole window, or zero if that had too few pings. Those few may all have waited out one pause.
func (n *nearest) at(now time.Duration) time.Duration {
	const fewestPings = 10
	n.mu.Lock()
	defer n.mu.Unlock()
	if now-n.began >= linkWindow {
		n.last = n.least
		if n.pings < fewestPings {
			n.last = 0
		}
		n.began, n.pings, n.least = now, 0, 0
	}
	return n.last
}
