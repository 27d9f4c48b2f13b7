package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// settleTime is how long after the first voter's word a new leader waits for the others', unless it can do without.
const settleTime = 2 * time.Second

// clock is the cluster's time during one term, kept as an offset from the clock of the leader's host.
//
// It goes on from the time that most voters have counted to, or else from the last time in the log. No wall clock moves it.
// Any majority has a voter that worked with the last leader, so the time never leaps over a stretch in which the cluster ran.
type clock struct {
	offset  base.Time
	settled bool
	gap     meta.Gap // every command of the term carries it

	opinions map[base.NodeID]*opinion
	since    time.Duration // when in the term the first opinion was whole
}

// opinion is what one voter has said of the time.
type opinion struct {
	first  Reckoning
	offset base.Time // the highest that it has implied, since a report that is delayed implies too little
	// whole says that it has reported twice. A node's first report has waited while the node searched for the leader.
	whole bool
}

// hear notes a node's report, and sets the clock if it can.
func (c *clock) hear(node base.NodeID, r Reckoning, elapsed time.Duration, voters []base.NodeID, losses uint32) {
	if c.settled {
		return
	}
	if r.Losses != losses {
		r = Reckoning{}
	}
	if slices.Contains(voters, node) {
		c.note(node, r, elapsed)
	}
	if c.since != 0 {
		c.settle(len(voters), elapsed-c.since > settleTime)
	}
}

func (c *clock) note(node base.NodeID, r Reckoning, elapsed time.Duration) {
	if c.opinions == nil {
		c.opinions = map[base.NodeID]*opinion{}
	}
	o := c.opinions[node]
	if o == nil {
		c.opinions[node] = &opinion{first: r, offset: r.Time.Add(-elapsed)}
		return
	}
	o.offset = max(o.offset, r.Time.Add(-elapsed))
	if r != o.first || r.Time == 0 {
		o.whole, c.since = true, cmp.Or(c.since, elapsed)
	}
}

// settle sets the clock, if enough is known or it is too late to wait for more.
func (c *clock) settle(voters int, late bool) {
	heard, most := 0, voters/2+1
	var counts []*opinion
	for _, o := range c.opinions {
		if o.whole {
			heard++
			if o.first.Time != 0 {
				counts = append(counts, o)
			}
		}
	}
	slices.SortFunc(counts, func(a, b *opinion) int { return cmp.Compare(b.offset, a.offset) })
	running := 0 // the voters that have kept running, and agree with the highest count
	for _, o := range counts {
		if o.first.Running && counts[0].offset.Sub(o.offset) <= meta.Agreement {
			running++
		}
	}
	switch {
	case running >= most:
		c.offset = max(c.offset, counts[0].offset)
	case heard < voters && !late:
		return
	case len(counts) >= most:
		c.offset, c.gap = max(c.offset, counts[most-1].offset), meta.PartlyCounted
		if counts[0].offset.Sub(c.offset) > meta.Agreement {
			c.gap = meta.Uncounted
		}
	case c.offset != 0: // or the cluster is new
		c.gap = meta.Uncounted
	}
	c.settled = true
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

// stamp puts the time on a command, and marks it as one of this release.
func (l *Leader) stamp(c *meta.Command) {
	walls := l.voterClocks()
	l.mu.Lock()
	defer l.mu.Unlock()
	elapsed := l.elapsed()
	c.Now, c.Gap, c.Passed = l.clock.at(elapsed), l.clock.gap, walls.Passed()
	if l.clock.settled {
		c.Timers = l.timers.Read(elapsed)
	}
	if len(walls.Nodes) > 0 {
		c.Walls = &walls
	}
	c.KeepTables, c.Format = true, l.Book.Transport.Version()
}

// elapsed returns how long the term has lasted, at least.
func (l *Leader) elapsed() time.Duration {
	reading, _ := l.hostClock()
	return reading - l.beganOnHost
}

// tellTime takes in a node's opinion, and puts the time in its briefing, unless it must wait.
// logged is the last time in the log. The caller holds l.mu.
func (l *Leader) tellTime(hb *Heartbeat, b *Briefing, losses uint32, logged base.Time) {
	voters := l.voters()
	if !l.clock.settled {
		l.clock.hear(hb.Node, hb.Clock, l.elapsed(), voters, losses)
		if l.clock.gap != meta.NoGap {
			l.Logger.Info("the meta group may have been down for longer than it has counted, so the leases that run now also go by its voters' wall clocks")
		}
	}
	b.Clock, b.Losses, b.Walls = l.timeToServe(logged), losses, l.clocksOf(voters)
	l.lastWalls = b.Walls
}

// timeToServe returns the time, once the log has caught up with it. The caller holds l.mu.
//
// Leases may have run out since the last term, or while this process was paused or its machine suspended. A node
// starts to serve once it is given the time, so it is given none until the catalog has caught up with that time.
func (l *Leader) timeToServe(logged base.Time) base.Time {
	if _, leapt := l.hostClock(); leapt {
		return 0
	}
	now := l.clock.at(l.elapsed())
	woke := now > l.lastTime.Add(downAfter)
	l.lastTime = now
	if now != 0 && (l.firstTime == 0 || woke) {
		l.firstTime = now
		go func() { _, _ = l.propose(l.ctx, &meta.Command{}) }() // if this fails, the next round of supervise does it
	}
	if logged < l.firstTime {
		return 0
	}
	return now
}
