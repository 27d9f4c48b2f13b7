package snapshot

import (
	"context"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
)

// A snapshot that is on its way keeps a view of the store, so there are few at a time.
// No addressee has all the slots, so that a node on a slow link leaves one for the others.
const (
	MaxSlots        = 4
	MaxSlotsPerNode = MaxSlots - 1
)

// Slots lets one kind of snapshot take turns.
type Slots struct {
	all    chan struct{}
	byNode sync.Map // a chan struct{} for each base.NodeID
}

// NewSlots returns slots that are all free.
func NewSlots() *Slots { return &Slots{all: make(chan struct{}, MaxSlots)} }

// Take waits for a slot for a snapshot to a node.
func (s *Slots) Take(ctx context.Context, to base.NodeID) (release func(), err error) {
	entry, _ := s.byNode.LoadOrStore(to, make(chan struct{}, MaxSlotsPerNode))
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

// InUse counts the slots that are taken.
func (s *Slots) InUse() int { return len(s.all) }
