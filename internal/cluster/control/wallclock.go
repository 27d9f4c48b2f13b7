package control

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// wallClock returns a time of day that most voters' clocks have reached, or false if too few have been heard.
// No transaction depends on it: it sets off schedules.
func (l *Leader) wallClock() (time.Time, bool) {
	passed := l.voterClocks().Passed()
	return passed, !passed.IsZero()
}

// dating pairs a node's time of day with a moment of the cluster's time that is no later than its reading. It is zero if none is known.
type dating struct {
	wall time.Time
	at   base.Time
}

// recordDating takes that pair from a heartbeat. A node's count of the cluster's time lags if anything, once a leader has told it the time. The caller holds l.mu.
func (l *Leader) recordDating(hb *Heartbeat, losses uint32) {
	if hb.Clock.Running && hb.Clock.Losses == losses && l.clock.settled {
		l.nodes[hb.Node].dating = dating{hb.Wall.Round(0), min(hb.Clock.Time, l.clock.at(l.elapsed()))}
	}
}

// dateOf returns the earliest time of day that most voters' clocks had not passed at some moment of the cluster's time, or false if too few have been heard.
// An instant that was dated too early would pass for one that was on time, or give a restore writes from after the time that it asks for.
// So it goes by when each clock was read, and not by when the heartbeat came.
func (l *Leader) dateOf(moment base.Time, voters []base.NodeID) (time.Time, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var readings []time.Time
	for _, id := range voters {
		if r := l.nodes[id]; r != nil && r.dating.at != 0 {
			readings = append(readings, r.dating.wall.Add(moment.Sub(r.dating.at)))
		}
	}
	most := len(voters)/2 + 1
	if len(readings) < most {
		return time.Time{}, false
	}
	slices.SortFunc(readings, time.Time.Compare)
	return readings[most-1], true
}

// timekeepers counts the storage nodes that could still tell the time.
func timekeepers(members []meta.Node) (count int) {
	for _, n := range members {
		if n.Role == meta.StorageNode && !n.Lost {
			count++
		}
	}
	return count
}

// dateClaim sets the time of day from which a lease counts, since the asking node's own clock may be wrong. That is what most voters' clocks show,
// or else the median of the members'. A member that has gone down in this term still has a say, so that it can outvote a wrong clock of two.
func (l *Leader) dateClaim(c *meta.Claim) {
	if now, agreed := l.voterClocks().Agreed(); agreed && len(l.voters()) > 1 {
		c.WallTime = now
		return
	}
	members := l.members()
	ids := make([]base.NodeID, len(members))
	for i, n := range members {
		ids[i] = n.ID
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	readings := l.clocksOf(ids).Readings
	if now, agreed := agreedTime(readings, timekeepers(members)); agreed {
		c.WallTime, c.Leeway = now, readings[len(readings)/2].Sub(now)
		if c.Leeway <= meta.Agreement {
			c.Leeway = 0
		}
	}
}

// agreedTime returns the median of some clocks, or the earlier of the middle two. It needs at least two
// clocks unless the cluster has only one node, so that no single wrong clock lengthens a lease.
func agreedTime(readings []time.Time, members int) (time.Time, bool) {
	if len(readings) == 0 || len(readings) < min(2, members) {
		return time.Time{}, false
	}
	slices.SortFunc(readings, time.Time.Compare)
	return readings[(len(readings)-1)/2], true
}

// voters returns the nodes that vote in the meta group.
func (l *Leader) voters() (nodes []base.NodeID) {
	for _, r := range l.replica.Descriptor().Replicas {
		if !r.Learner && !slices.Contains(nodes, r.ID.Node()) {
			nodes = append(nodes, r.ID.Node())
		}
	}
	return nodes
}

// voterClocks returns the wall clocks by which leases go once they have crossed a gap.
func (l *Leader) voterClocks() meta.WallClocks {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.clocksOf(l.voters())
}

// clocksOf returns the present time of day by each of some nodes that has been heard in this term. The caller holds l.mu.
func (l *Leader) clocksOf(voters []base.NodeID) meta.WallClocks {
	walls := meta.WallClocks{Voters: len(voters)}
	for _, id := range voters {
		if r := l.nodes[id]; r != nil && !r.wall.IsZero() {
			reading := l.wallOf(r)
			i, _ := slices.BinarySearchFunc(walls.Readings, reading, time.Time.Compare)
			walls.Readings, walls.Nodes = slices.Insert(walls.Readings, i, reading), slices.Insert(walls.Nodes, i, id)
		}
	}
	if walls.Nodes != nil && l.Book.Transport.Version() < meta.ExpiriesSince {
		walls.Nodes = nil
	}
	return walls
}

// wallOf brings the time of day that a node reported up to the present. It has no monotonic reading, by which it would be compared instead.
func (l *Leader) wallOf(r *nodeReport) time.Time {
	return r.wall.Round(0).Add(l.elapsed() - r.wallAt)
}
