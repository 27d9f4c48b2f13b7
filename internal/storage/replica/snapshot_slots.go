package replica

import (
	"context"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
)

// A snapshot that is on its way keeps a view of the store, so there are few at a time.
// No addressee has all the slots, so that a node on a slow link leaves one for the others.
const (
	snapshotSlots = 4
	slotsPerNode  = snapshotSlots - 1
)

// slots lets one kind of snapshot take turns.
type slots struct {
	all    chan struct{}
	byNode sync.Map // a chan struct{} for each base.NodeID
}

func newSlots() *slots { return &slots{all: make(chan struct{}, snapshotSlots)} }

// take waits for a slot for a snapshot to a node.
func (s *slots) take(ctx context.Context, to base.NodeID) (release func(), err error) {
	entry, _ := s.byNode.LoadOrStore(to, make(chan struct{}, slotsPerNode))
	share := entry.(chan struct{})
	select {
	case share <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case s.all <- struct{}{}:
		return func() { <-s.all; <-share }, nil
	case <-ctx.Done():
		<-share
		return nil, ctx.Err()
	}
}

// takeSlot waits for a snapshot's turn. Once patience has ended, it waits only for other snapshots that writes wait for.
func (g *group) takeSlot(patience context.Context, to base.NodeID) (release func(), err error) {
	h := g.host
	if g.rangeID == base.MetaRange {
		return h.metaSlots.take(h.ctx, to)
	}
	if release, err = h.sendSlots.take(patience, to); err != nil {
		return h.urgentSlots.take(h.ctx, to)
	}
	return release, nil
}

// hurrySnapshots ends the patience of the snapshots that the range's writes have come to wait for.
func (g *group) hurrySnapshots() {
	for to, s := range g.snapshots {
		if s.hurry == nil {
			continue
		}
		if member, _ := g.Descriptor().On(to.Node()); member.ID == to && (g.survives() || !member.Learner && g.lacksMajorityWithout(to)) {
			s.hurry()
			s.hurry = nil
		}
	}
}
