package route

import (
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// cutTime is how long a link must stay down before it counts as cut. A node that has died is known to be down well within that.
const cutTime = 4 * time.Second

// rangeLeader is the part of a replica that replaces members.
type rangeLeader interface {
	Descriptor() base.Descriptor
	AddVoter(ctx context.Context, node, leaver base.NodeID) error
	HandOver(ctx context.Context, to base.NodeID) error
}

// addVoter gives a range a replica on a node. Raft's messages go round no cut link, so a leader with such
// a link to a member may never be able to replace a leaver. It then hands over, and the planner asks its successor.
func (b *Book) addVoter(ctx context.Context, leader rangeLeader, node, leaver base.NodeID) error {
	err := leader.AddVoter(ctx, node, leaver)
	if err == nil || leaver == 0 && leader.Descriptor().Voters() != 2 { // a pair has a replica to make up too
		return err
	}
	isCutOff := func(m base.Replica) bool {
		id := m.ID.Node()
		return b.Addr(id) != "" && !slices.Contains(b.Down(), id) && !b.Alive(id)
	}
	for began := time.Now(); slices.ContainsFunc(leader.Descriptor().Replicas, isCutOff) && wait.For(ctx, watchEvery) == nil; {
		if time.Since(began) > cutTime {
			_ = leader.HandOver(ctx, 0) // if it cannot, the planner asks it again
			break
		}
	}
	return err
}
