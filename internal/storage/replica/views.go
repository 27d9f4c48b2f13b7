package replica

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/recordsum"
	"github.com/quarrytide/tidemark/internal/storage/replica/peerview"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// viewWait is how long a member that is asked for a page waits to apply the command that makes its view.
const viewWait = 2 * time.Second

// takeView applies an empty command. The caller holds r.mu.
func (r *Replica) takeView(proposal uint64) {
	if r.Observes() {
		return
	}
	outcome := errChanged
	if r.keepView(0) != nil {
		outcome = nil
	}
	if done := r.claim(proposal); done != nil {
		done(nil, outcome)
	}
}

// keepView replaces the view that is kept for a node. It returns nil unless the replica is whole. The caller holds r.mu.
func (r *Replica) keepView(owner base.NodeID) *peerview.View {
	var c peerview.Contents
	c.Snapshot, c.Records = r.capture()
	if c.Records == nil {
		return nil
	}
	if _, restores := r.machine.(recordsum.Machine); owner != 0 && r.host.Damaged && !restores { // which would empty what is frozen
		c.Frozen = r.host.Store.FreezeFiles()
	}
	return r.views.Keep(services{r.host}, owner, c)
}

// openView answers a stalled member, whose question has a key as its context, or else names the range.
func (h *Host) openView(id base.RangeID, q *raftpb.Message) (raftpb.Message, error) {
	r := h.Replica(id)
	if len(q.Context) > 0 {
		r = h.Holding(base.Key(q.Context))
	}
	var v *peerview.View
	if r != nil && !r.Observes() {
		r.Inspect(func(statemachine.Machine) { v = r.keepView(base.NodeID(q.From)) })
	}
	if v == nil {
		return raftpb.Message{}, peerview.ErrNoView
	}
	return v.Describe(), nil
}

// renewView renews and returns the view that a question names, or nil.
func (h *Host) renewView(id base.RangeID, q *raftpb.Message) *peerview.View {
	if r := h.Replica(id); r != nil {
		return r.views.Renew(q)
	}
	return nil
}

func (h *Host) pageOfView(id base.RangeID, q *raftpb.Message) (raftpb.Message, error) {
	v := h.renewView(id, q)
	for waited := time.Duration(0); v == nil && waited < viewWait && wait.For(h.ctx, pollEvery) == nil; waited += pollEvery {
		v = h.renewView(id, q)
	}
	if v == nil {
		return raftpb.Message{}, peerview.ErrNoView
	}
	return v.Page(q)
}

// readFromViews gives use a snapshot that is read from all members that have a copy, but one. The replica must lead.
func (r *Replica) readFromViews(ctx context.Context, without base.NodeID, use func(snapshot.Snapshot) error) error {
	if !r.assembling.TryLock() {
		return errBusy
	}
	defer r.assembling.Unlock()
	taken := make(chan error, 1)
	r.Propose(nil, true, func(_ []byte, err error) { taken <- err })
	select {
	case err := <-taken:
		if err != nil {
			return err
		}
	case <-ctx.Done():
		return ctx.Err()
	}
	own := r.views.Of(0)
	if own == nil {
		return peerview.ErrNoView
	}
	h, s := r.host, own.Snapshot()
	var sources []base.NodeID
	for _, member := range s.Descriptor.Replicas {
		switch node := member.ID.Node(); {
		case node == without || member.Learner && !slices.Contains(r.CaughtUp(), member.ID):
		case node == h.Node:
			sources = slices.Insert(sources, 0, node)
		case h.Network.Alive(node):
			sources = append(sources, node)
		}
	}
	reader := peerview.NewReader(services{h}, r.rangeID, s.Record.Applied.Index, sources)
	for _, member := range s.Descriptor.Replicas {
		defer reader.Hold(member.ID.Node())()
	}
	s.Scan = reader.Scan
	return use(s)
}
