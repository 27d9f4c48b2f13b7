package replica

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/confchange"
	"github.com/quarrytide/tidemark/internal/storage/replica/observer"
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

// StartFeed starts the feed of the host's observers, which runs until the host closes.
func (h *Host) StartFeed(directory observer.Directory) *observer.Feed {
	feed := observer.StartFeed(feedHost{services{h}}, directory, h.Logger)
	h.feed.Store(feed)
	return feed
}

// feedHost implements [observer.Host].
type feedHost struct{ services }

func (f feedHost) NewFrame() []byte { return f.host.sender.NewFrame(nil) }

func (f feedHost) Ask(to base.NodeID, frame []byte, timeout time.Duration) ([]wire.Message, error) {
	return f.host.ask(to, frame, timeout)
}

func (f feedHost) Replicas() (all []observer.Replica) {
	for _, r := range f.host.Replicas() {
		all = append(all, feedReplica{r})
	}
	return all
}

func (f feedHost) Holding(key base.Key) observer.Replica {
	if r := f.host.Holding(key); r != nil {
		return feedReplica{r}
	}
	return nil
}

// Lacks is false for a range that overlaps an observer, since it will split off from that.
func (f feedHost) Lacks(d base.Descriptor) bool {
	return !f.host.isArriving(d.ID) && f.host.Replica(d.ID) == nil && !f.host.overlapsOther(d)
}

// feedReplica implements [observer.Replica].
type feedReplica struct{ *Replica }

func (r feedReplica) Remove() { r.host.Remove(r.Replica) }

func (r feedReplica) Applied() raftlog.Position {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.applied
}

func (r feedReplica) Follow(entries []raftpb.Entry) {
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

// SetObservers names the nodes that should keep an observer of the range.
// This only records the choice, and each node then seeds its observer by itself.
func (r *Replica) SetObservers(ctx context.Context, observers base.Observers) error {
	for {
		d := r.Descriptor()
		switch {
		case !r.Leads():
			return ErrNotLeader
		case d.Observers() == observers:
			return nil
		}
		// Raft sees this change as the removal of a member that does not exist.
		err := r.propose(ctx, raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode, Context: confchange.Context(d, observers)})
		if err != nil && !errors.Is(err, errChanged) {
			return err
		}
	}
}
