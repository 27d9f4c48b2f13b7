package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

const (
	// settleTime is how long after the first opinion a new leader waits for one that it can trust.
	settleTime = 2 * time.Second
	agreement  = meta.Agreement
	// Wall clocks may share a wrong source. So if they make the outage longer than longOutage, an absent node, which may have counted through it, is waited for.
	longOutage = time.Minute
)

// clock is the cluster's time during one term, kept as an offset from the clock of the leader's host.
//
// It starts at the last time in the log, which leaves out the gap between the two leaders. The nodes fill that gap in. One
// that has kept running has counted through it, and is followed. One that has restarted can only guess, and is followed if another
// agrees and none has counted. A higher guess that is not outvoted leaves a doubt. So no single wrong clock ends a lease, or hides an outage.
type clock struct {
	offset  base.Time
	settled bool
	// doubt is set if the gap may have been longer than the clock allows for. Every command of the term carries it.
	doubt *meta.Doubt
	// standing is the doubt that earlier terms have left, if any.
	standing *meta.Doubt

	opinions map[base.NodeID]*opinion
	since    time.Duration // when in the term the first opinion was whole
}

// opinion is what one node has said of the time.
type opinion struct {
	first   Reckoning
	offset  base.Time // the highest that it has implied, since a report that is delayed implies too little
	counted bool
	// whole says that it has reported twice. A node's first report has waited while the node searched for the leader.
	whole bool
}

// note records the time that a node reports, at some point in the term.
func (c *clock) note(node base.NodeID, r Reckoning, elapsed time.Duration) *opinion {
	if c.opinions == nil {
		c.opinions = map[base.NodeID]*opinion{}
	}
	o := c.opinions[node]
	if o == nil {
		c.opinions[node] = &opinion{first: r, offset: r.Time.Add(-elapsed), counted: r.Counted}
		return c.opinions[node]
	}
	o.offset, o.whole = max(o.offset, r.Time.Add(-elapsed)), o.whole || r != o.first || r.Time == 0
	return o
}

// hear notes a node's report, and sets the clock if it can. voters is the size of the meta group.
func (c *clock) hear(node base.NodeID, r Reckoning, elapsed time.Duration, members []meta.Node, voters int) {
	if c.settled || !c.note(node, r, elapsed).whole {
		return
	}
	c.since = cmp.Or(c.since, elapsed)
	var absent []base.NodeID
	for _, n := range members {
		if o := c.opinions[n.ID]; !n.Lost && (o == nil || !o.whole) {
			absent = append(absent, n.ID)
		}
	}
	c.settle(voters, absent, elapsed-c.since > settleTime)
}

// settle sets the clock, if enough is known or it is too late to wait for more.
func (c *clock) settle(voters int, absent []base.NodeID, late bool) {
	heard := slices.DeleteFunc(slices.Collect(maps.Values(c.opinions)), func(o *opinion) bool { return !o.whole })
	if len(heard) < min(2, voters) && !late {
		return
	}
	slices.SortFunc(heard, func(a, b *opinion) int { return cmp.Compare(b.offset, a.offset) })
	if i := slices.IndexFunc(heard, func(o *opinion) bool { return o.counted }); i >= 0 {
		// A count is never too high. It is too low if its machine was frozen with its clocks, so by itself it disproves no higher guess.
		c.set(heard[i].offset)
		if !slices.ContainsFunc(heard, func(o *opinion) bool { return o != heard[i] && o.offset.Sub(c.offset).Abs() <= agreement }) {
			c.raise(meta.Doubt{By: c.unexplained(), Absent: absent, Counted: true})
		}
		return
	}
	waiting := len(absent) > 0 && !late
	for i, o := range heard {
		seconded := i+1 < len(heard) && o.offset.Sub(heard[i+1].offset) <= agreement && c.offset.Sub(o.offset) <= agreement
		if seconded && waiting && o.offset.Sub(c.offset) > longOutage {
			return
		}
		if seconded {
			c.set(o.offset)
			return
		}
	}
	switch highest := heard[0]; {
	case waiting:
	case highest.first.Time != 0 && c.offset.Sub(highest.offset) > meta.GoneBack:
		// Every clock has gone back, as after the loss of its battery, so none says how long the outage was.
		c.set(c.offset)
		c.raise(meta.Doubt{By: meta.MostDoubt, Absent: absent})
	case len(heard) == 1 && len(absent) == 0:
		c.set(highest.offset)
	default:
		// No two clocks agree. The highest is not followed, since it may be wrong. It is not dismissed either, unless all have spoken and two are lower.
		// A clock that is behind the log is known to be wrong, and outvotes nothing.
		lone := len(heard) == 1 || c.offset.Sub(heard[1].offset) > agreement
		if c.set(c.offset); len(heard) > 1 {
			c.set(heard[1].offset)
		}
		if len(absent) > 0 || len(heard) == 2 || lone {
			c.raise(meta.Doubt{By: c.unexplained(), Absent: absent, Lone: lone})
		}
	}
}

// set settles the clock. It never goes back.
func (c *clock) set(offset base.Time) { c.offset, c.settled = max(c.offset, offset), true }

// unexplained returns how far the highest opinion is ahead of the clock. A witness may be ahead by the standing doubt without raising another.
func (c *clock) unexplained() (most time.Duration) {
	for node, o := range c.opinions {
		ahead := o.offset.Sub(c.offset)
		if c.standing.Awaits(node) {
			ahead = max(ahead, 0) - c.standing.By
		}
		if o.whole {
			most = max(most, ahead)
		}
	}
	return most
}

func (c *clock) raise(d meta.Doubt) {
	if d.By > agreement {
		c.doubt = &d
	}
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
	l.mu.Lock()
	defer l.mu.Unlock()
	c.Now, c.Doubt, c.KeepTables = l.clock.at(l.elapsed()), l.clock.doubt, true
	c.Format = meta.CurrentFormat
}

// elapsed returns how long the term has lasted, with any time for which this machine was suspended.
func (l *Leader) elapsed() time.Duration { return l.Host.Clock() - l.beganOnHost }

// timeFor takes in a node's opinion, and returns the time to put in its briefing, or zero if it must wait.
// logged is the last time in the log. The caller holds l.mu.
func (l *Leader) timeFor(hb *Heartbeat, catalog *meta.Catalog, logged base.Time) base.Time {
	if !l.clock.settled {
		l.clock.standing = catalog.Doubt
		voters := l.replica.Descriptor().Voters()
		if l.clock.hear(hb.Node, hb.Clock, l.elapsed(), catalog.Nodes, voters); l.clock.doubt != nil {
			l.Logger.Warn("the clocks do not show how long the cluster was down: exports whose leases may have run out get 503, until the clocks are set right or an absent node returns",
				"by", l.clock.doubt.By, "absent", l.clock.doubt.Absent)
		}
	}
	now := l.timeToServe(logged)
	if now == 0 || !catalog.Doubt.Awaits(hb.Node) {
		return now
	}
	// The node would forget its own reckoning if it were given the time, so its word is logged first.
	if o := l.clock.note(hb.Node, hb.Clock, l.elapsed()); o.whole {
		word := &meta.Witness{Node: hb.Node, Ahead: o.offset.Sub(l.clock.offset)}
		go func() { _, _ = l.propose(l.ctx, &meta.Command{Witness: word}) }() // if this fails, its next heartbeat does it
	}
	return 0
}

// timeToServe returns the time, once the log has caught up with it. The caller holds l.mu.
//
// Leases may have run out since the last term, or while this process was paused or its machine suspended. A node
// starts to serve once it is given the time, so it is given none until the catalog has caught up with that time.
func (l *Leader) timeToServe(logged base.Time) base.Time {
	now := l.clock.at(l.elapsed())
	woke := now > l.lastTime.Add(downAfter)
	if l.lastTime = now; now != 0 && (l.firstTime == 0 || woke) {
		l.firstTime = now
		go func() { _, _ = l.propose(l.ctx, &meta.Command{}) }() // if this fails, the next round of supervise does it
	}
	if logged < l.firstTime {
		return 0
	}
	return now
}
