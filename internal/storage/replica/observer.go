package replica

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// An observer is a replica that is no member of its range's Raft group. It begins as a snapshot from a voter, its seed,
// and then applies the committed entries that it fetches from one. It has no log: after a crash it goes on from what
// its store had flushed, and if no voter's log reaches that far back, it is deleted and seeded again.

// observerID returns the id of every observer on a node. No member has generation zero.
func observerID(node base.NodeID) base.ReplicaID { return base.NewReplicaID(0, node) }

func isObserver(id base.ReplicaID) bool { return id.Generation() == 0 }

// Observes reports whether the replica is an observer.
func (r *Replica) Observes() bool { return isObserver(r.id) }

// question asks for the entries that follow those applied.
func (r *Replica) question() raftpb.Message {
	r.mu.Lock()
	defer r.mu.Unlock()
	return raftpb.Message{Index: r.applied.Index, LogTerm: r.applied.Term}
}

// follow applies committed entries to an observer, if they are its next ones.
func (r *Replica) follow(entries []raftpb.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped || len(entries) == 0 || entries[0].Index != r.applied.Index+1 {
		return
	}
	for i := range entries {
		r.applyEntry(&entries[i], func() {})
	}
	r.saveIfLarge()
	r.progress.Store(r.applied.Index)
}

// ask sends a voter's node a frame of questions, and returns its answers.
func (h *Host) ask(node base.NodeID, frame []byte, timeout time.Duration) ([]wire.Message, error) {
	ctx, cancel := context.WithTimeout(h.ctx, timeout)
	defer cancel()
	answer, err := h.Network.Ask(ctx, node, frame)
	if err != nil || len(answer) == 0 {
		return nil, err
	}
	_, _, answers, err := wire.Decode(nil, answer)
	return answers, err
}

// SetObserver names the node that should keep an observer of the range, or none.
// This only records the choice, and that node then seeds the observer by itself.
func (r *Replica) SetObserver(ctx context.Context, node base.NodeID) error {
	for {
		d := r.Descriptor()
		switch {
		case !r.Leads():
			return ErrNotLeader
		case d.Observer == node:
			return nil
		}
		// Raft sees this change as the removal of a member that does not exist.
		err := r.propose(ctx, raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode, Context: changeContext(d, node)})
		if err != nil && !errors.Is(err, errChanged) {
			return err
		}
	}
}
