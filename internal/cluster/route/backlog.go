package route

import (
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// A leader is swamped if it answers this slowly, with this many of one node's commands still to answer.
// A commit takes three rounds, so that leaves it well within a client's patience.
const (
	swampedAfter    = 500 * time.Millisecond
	swampedCommands = 64
)

// backlogs tracks the commands that each leader has yet to answer. Without it, one leader that cannot keep up would
// queue them until every transaction that touched it timed out, and then spend itself on their aborts.
//
// A node that is dead or paused gives no slow answers, so a failover is waited for, and not refused.
type backlogs struct {
	mu      sync.Mutex
	waiting map[base.NodeID]int
	swamped map[base.NodeID]bool
}

func (b *backlogs) sent(to base.NodeID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting == nil {
		b.waiting, b.swamped = map[base.NodeID]int{}, map[base.NodeID]bool{}
	}
	b.waiting[to]++
}

// ended notes the end of a command. took is zero unless it was answered.
func (b *backlogs) ended(at base.NodeID, took time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting[at]--; b.waiting[at] >= swampedCommands && took > swampedAfter {
		b.swamped[at] = true
	} else if b.waiting[at] < swampedCommands {
		delete(b.swamped, at)
	}
}

// counting counts a command until the returned function is called in place of done.
func (r *Router) counting(to base.NodeID, done func(response)) func(response) {
	began := time.Now()
	r.backlogs.sent(to)
	return func(resp response) {
		var took time.Duration
		if resp.Status == answered {
			took = time.Since(began)
		}
		r.backlogs.ended(to, took)
		done(resp)
	}
}

// Overloaded returns the leaders that should be given no new transaction until they have caught up.
func (r *Router) Overloaded() (nodes []base.NodeID) {
	r.backlogs.mu.Lock()
	defer r.backlogs.mu.Unlock()
	for node := range r.backlogs.swamped {
		nodes = append(nodes, node)
	}
	return nodes
}
