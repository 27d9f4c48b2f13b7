package control

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// settleTime is how long a new leader waits for a second node to report the time.
const settleTime = 2 * time.Second

// clock is the cluster's time during one term, kept as an offset from the clock of the leader's host.
//
// It starts at the last time in the log, which leaves out the gap between the two leaders. Every node has gone
// on counting through that gap, and uses its wall clock to count across its own restart. The leader moves
// forward to the second highest time that the nodes report, so that no single wrong clock can end a lease.
type clock struct {
	offset   base.Time
	settled  bool
	opinions map[base.NodeID]base.Time // the time that each node last reported, as an offset
}

// hear records the time that a node reports, at some point in the term.
func (c *clock) hear(node base.NodeID, reckoning base.Time, elapsed time.Duration, members int) {
	if c.settled {
		return
	}
	if c.opinions == nil {
		c.opinions = map[base.NodeID]base.Time{}
	}
	c.opinions[node] = reckoning.Add(-elapsed)
	if need := min(2, members); len(c.opinions) >= need {
		offsets := slices.Sorted(maps.Values(c.opinions))
		c.offset, c.settled = max(c.offset, offsets[len(offsets)-need]), true
	}
	c.settled = c.settled || elapsed > settleTime
}

// at returns the cluster's time when the term has lasted for elapsed, or zero if the clock is not settled yet.
func (c *clock) at(elapsed time.Duration) base.Time {
	if !c.settled {
		return 0
	}
	return c.offset.Add(elapsed)
}

func (l *Leader) now() base.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.clock.at(l.elapsed())
}

// elapsed returns how long the term has lasted, with any time for which this machine was suspended.
func (l *Leader) elapsed() time.Duration { return l.Host.Clock() - l.beganOnHost }
