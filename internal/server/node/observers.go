package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
)

const (
	// catchUpTime is how long a scan waits for an observer that has yet to apply a pin, before a voter is asked instead.
	catchUpTime = time.Second
	// shedEvery gives the disk time to show what dropping an observer has freed.
	shedEvery = 2 * time.Second
)

// directory implements [replica.Directory] with an export node's copy of the range map.
type directory struct{ *member }

func (d directory) Voters(key base.Key) (voters []base.NodeID) {
	r, _ := d.node.ranges.Find(key)
	for _, member := range r.Descriptor.Replicas {
		switch node := member.ID.Node(); {
		case key == "" || member.Learner: // an observer that is being removed has no key
		case node == r.Leader:
			voters = slices.Insert(voters, 0, node)
		default:
			voters = append(voters, node)
		}
	}
	return voters
}

func (d directory) Assigned() []base.Descriptor { return d.node.ranges.ObservedBy(d.host.Node) }

func (d directory) Room() replica.Room {
	budget := d.diskBudget.budget()
	switch pressure := control.PressureOf(d.node.diskLoad(d.member)); {
	case pressure == control.Roomy && budget.History <= budget.Limit/2: // or an observer dropped for its history would come straight back
		return replica.RoomForSeeds
	case pressure < control.NoPins:
		return replica.RoomForEntries
	}
	return replica.NoRoom
}

// catchUp tries to bring this node's observer of a key up to date, and reports whether it is worth another look.
func (m *member) catchUp(key base.Key) (fetched bool) {
	if m.feed != nil {
		within(catchUpTime, func(ctx context.Context) { fetched = m.feed.CatchUp(ctx, key) })
	}
	return fetched
}

// shedObserver drops the largest observer of an export node that is short of room, unless one was dropped within a pause.
// It is seeded again once there is room.
func (k *keeper) shedObserver(pause time.Duration, sizeOf func(ranges.Report) int64) {
	var observers []*replica.Replica
	for r := range k.replicas {
		if r.Descriptor().Generation != 0 {
			observers = append(observers, r)
		}
	}
	if len(observers) == 0 || uptime()-k.shedAt < pause {
		return
	}
	size := func(r *replica.Replica) int64 { return sizeOf(k.replicas[r].report) }
	largest := slices.MaxFunc(observers, func(a, b *replica.Replica) int { return cmp.Compare(size(a), size(b)) })
	k.shedAt = uptime()
	k.startTask("shed", func(context.Context) {
		k.node.Logger.Warn("dropping an observer to free disk space", "range", largest.Descriptor().ID)
		k.host.Remove(largest)
	})
}
