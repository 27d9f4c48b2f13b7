package replica

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
)

// waitingRange is a range that has no leader and cannot elect one, as one of its voters sees it.
type waitingRange struct {
	Descriptor  base.Descriptor
	Unconfirmed []base.NodeID // the voters that answer, and are not confirmed
	For         []base.NodeID // the voters that do not answer
	Vouching    bool          // the wait would end if the unconfirmed ones were vouched for
}

// waits returns the ranges here that are waiting for some node. It needs no leader. A range that has just lost its leader may be among them for a second.
func (h *Host) waits() []waitingRange {
	found := make(chan []waitingRange, 1)
	h.steps.Push(func() {
		var waits []waitingRange
		for _, g := range h.raft.groups {
			if w, waiting := g.wait(); waiting {
				waits = append(waits, w)
			}
		}
		found <- waits
	})
	select {
	case waits := <-found:
		return waits
	case <-h.ctx.Done():
		return nil
	}
}

func (g *group) wait() (w waitingRange, waiting bool) {
	w.Descriptor = g.Descriptor()
	if self, member := w.Descriptor.On(g.host.Node); !member || self.Learner || g.Leadership().Node != 0 || g.isQuorum(g.heardWithin(heardTime)) {
		return w, false
	}
	for _, member := range w.Descriptor.Replicas {
		switch p := g.peer(member.ID); {
		case member.Learner:
		case !g.hasHeard(p, heardTime):
			w.For = append(w.For, member.ID.Node())
		case !g.isConfirmed(p):
			w.Unconfirmed = append(w.Unconfirmed, member.ID.Node())
		}
	}
	w.Vouching = g.isQuorum(func(p *peer) quorum.State {
		if g.hasHeard(p, heardTime) {
			return quorum.Confirmed
		}
		return quorum.Silent
	})
	return w, true
}
