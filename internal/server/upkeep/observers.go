package upkeep

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/replica/observer"
)

// shedEvery gives the disk time to show what dropping an observer has freed.
const shedEvery = 2 * time.Second

// directory implements [observer.Directory] with an export node's cached range map.
type directory struct{ *Keeper }

func (d directory) Voters(key base.Key) (voters []base.NodeID) {
	r, _ := d.Ranges.Find(key)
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

func (d directory) Assigned() []base.Descriptor {
	return firstsFirst(d.Ranges.ObservedBy(d.Host.Node), d.Host.Node)
}

// firstsFirst puts a node's second observers last. So nodes that lack the time or the room for all of theirs begin with different ranges.
func firstsFirst(assigned []base.Descriptor, self base.NodeID) []base.Descriptor {
	var firsts, seconds []base.Descriptor
	for _, d := range assigned {
		if d.Observer == self {
			firsts = append(firsts, d)
		} else {
			seconds = append(seconds, d)
		}
	}
	return append(firsts, seconds...)
}

func (d directory) Room() observer.Room {
	budget := d.diskBudget.budget()
	switch pressure := control.PressureOf(d.diskLoad()); {
	case pressure == control.Roomy && budget.History <= budget.Limit/2: // otherwise an observer that was dropped for its history would come straight back
		return observer.RoomForSeeds
	case pressure < control.NoPins:
		return observer.RoomForEntries
	}
	return observer.NoRoom
}

// PartnersWait leaves out the building of standing copies, which nobody waits for.
func (d directory) PartnersWait() bool {
	if !d.Governor.FillsCores() {
		return false
	}
	view, err := d.View()
	return err == nil && view.FindServed(func(*meta.Export) bool { return true }) != nil
}

// shedObserver drops the largest observer of an export node that is short of room, unless one was dropped within a pause.
// It is seeded again once there is room.
func (k *Keeper) shedObserver(pause time.Duration, sizeOf func(ranges.Report) int64) {
	var observers []*replica.Replica
	for r := range k.replicas {
		if r.Descriptor().Generation != 0 {
			observers = append(observers, r)
		}
	}
	if len(observers) == 0 || k.uptime()-k.shedAt < pause {
		return
	}
	size := func(r *replica.Replica) int64 {
		return sizeToShed(r.Descriptor(), k.Host.Node, sizeOf(k.replicas[r].report))
	}
	largest := slices.MaxFunc(observers, func(a, b *replica.Replica) int { return cmp.Compare(size(a), size(b)) })
	k.shedAt = k.uptime()
	k.startTask("shed", func(context.Context) {
		k.Logger.Warn("dropping an observer to free disk space", "range", largest.Descriptor().ID)
		k.Host.Remove(largest)
	})
}

// sizeToShed makes a second observer count as four times its size. Otherwise two nodes that fill together would drop the same range.
func sizeToShed(d base.Descriptor, self base.NodeID, size int64) int64 {
	if d.SecondObserver == self {
		return 4 * size
	}
	return size
}
