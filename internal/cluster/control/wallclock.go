package control

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// wallClock returns the time of day on which the nodes agree, or false if too few have been heard lately.
// No transaction depends on it: it sets off schedules, and says when an instant was.
func (l *Leader) wallClock() (time.Time, bool) {
	members := l.members()
	l.mu.Lock()
	defer l.mu.Unlock()
	return agreedTime(l.wallClocks(members), timekeepers(members))
}

// dateOfInstant chooses between the agreed time of day at a cut and this node's own. The agreed time is behind by what the heartbeats took on their way,
// and an instant that is dated too early would give a restore writes from after the time that it asks for.
// So the later of the two counts, unless this node's clock may be wrong. A schedule's lateness goes by the agreed time alone, as its firing does.
func dateOfInstant(c meta.Claim, agreed, own time.Time) time.Time {
	if lag := own.Round(0).Sub(agreed); lag > 0 && lag <= meta.Agreement && (c.Snapshot == nil || c.Snapshot.Firing == nil) {
		return agreed.Add(lag)
	}
	return agreed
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

// wallClocks returns the present time of day by each member that is up. The caller holds l.mu.
func (l *Leader) wallClocks(members []meta.Node) (readings []time.Time) {
	for _, n := range members {
		if r := l.nodes[n.ID]; r != nil && l.up(n) && !r.wall.IsZero() {
			readings = append(readings, l.wallOf(r))
		}
	}
	return readings
}

// agreedTime returns the median of some clocks, or the earlier of the middle two. It needs at least two
// clocks unless the cluster has only one node, so that no single wrong clock sets off a schedule early.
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
