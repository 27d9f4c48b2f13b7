// Package peerview lets one member of a range read another's records as they were at one entry.
//
// So a range can be copied although every voter has a bad block, as long as each key can be read on one of them.
// The leader logs an empty command, at which every member keeps a [View] of its store. Members that have applied
// the same entries have the same records, so a [Reader] can take each page from any of those views.
package peerview

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// Host is the node that keeps or reads a view.
type Host interface {
	// Context ends when the host closes, which then waits for whatever Go has started.
	Context() context.Context
	Go(func())
	// Query puts a question about a range to a node, which may be this one. It fails unless there is an answer within [QueryTime].
	Query(to base.NodeID, id base.RangeID, kind wire.Kind, question *raftpb.Message) (raftpb.Message, error)
}

const (
	// QueryTime bounds the wait for one answer.
	QueryTime = snapshot.StallTime / 2
	// Lifetime is how long a view lasts unless its reader renews it, since it keeps the store from deleting any of its files.
	// That reader may have gone, its word may be lost, and a replica that replays its log makes views that nobody wants.
	Lifetime   = 2 * snapshot.StallTime
	renewEvery = 3 * time.Second
)

// ErrNoView means that a question has named a view that is not kept.
var ErrNoView = errors.New("the replica has no view at that index")

// Contents is what a view keeps.
type Contents struct {
	snapshot.Snapshot
	Records *store.View        // which the snapshot reads
	Frozen  *store.FrozenFiles // only for one that a stalled member has opened on a damaged node
}

// View is a replica's state at an empty command, or at the moment when a stalled member asked for it.
type View struct {
	contents Contents
	drop     context.CancelFunc
	expiry   *time.Timer

	mu     sync.Mutex // held while scanning
	closed bool
}

// Views has a replica's latest view for each node that has opened one. That of an empty command belongs to node zero.
// The zero value has none. It is safe for concurrent use.
type Views struct{ byOwner sync.Map }

// Keep replaces a node's view. The new one closes its contents when it ends.
func (all *Views) Keep(host Host, owner base.NodeID, contents Contents) *View {
	life, drop := context.WithCancel(host.Context())
	v := &View{contents: contents, drop: drop, expiry: time.AfterFunc(Lifetime, drop)}
	if old, had := all.byOwner.Swap(owner, v); had {
		old.(*View).drop()
	}
	host.Go(func() {
		<-life.Done()
		v.expiry.Stop()
		all.byOwner.CompareAndDelete(owner, v)
		v.mu.Lock()
		defer v.mu.Unlock()
		v.closed = true
		contents.Records.Close()
		if contents.Frozen != nil {
			contents.Frozen.Close()
		}
	})
	return v
}

// Of returns a node's view, or nil.
func (all *Views) Of(owner base.NodeID) *View {
	kept, _ := all.byOwner.Load(owner)
	v, _ := kept.(*View)
	return v
}

// Renew renews and returns the view that a question names, by its owner and its index. It returns nil if there is none.
func (all *Views) Renew(q *raftpb.Message) *View {
	v := all.Of(base.NodeID(q.From))
	if v == nil || v.contents.Record.Applied.Index != q.Index {
		return nil
	}
	v.expiry.Reset(Lifetime)
	return v
}

// Drop ends the view.
func (v *View) Drop() { v.drop() }

// Snapshot returns what the view shows.
func (v *View) Snapshot() snapshot.Snapshot { return v.contents.Snapshot }

// Describe answers [Open]. The entries are the descriptor, the record, and the two ends of each interval.
func (v *View) Describe() (answer raftpb.Message) {
	s := v.Snapshot()
	answer.Entries = []raftpb.Entry{{Data: statemachine.Encode(nil, &s.Descriptor)}, {Data: s.Record.Encode()}}
	for _, in := range s.Intervals {
		answer.Entries = append(answer.Entries, raftpb.Entry{Data: []byte(in.Start)}, raftpb.Entry{Data: []byte(in.End)})
	}
	return answer
}

// Page answers a question, whose two entries are the keys to start at and to end before. The answer's entries are keys
// and values in turn, and its context is the key at which to go on. That is the start if a bad block is in the way.
// A question with one entry asks for just that key's value, which is then the answer's context. For a question that is marked as a rejection, see [Reader.PageAround].
func (v *View) Page(q *raftpb.Message) (answer raftpb.Message, _ error) {
	if len(q.Entries) == 0 {
		return answer, ErrNoView
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.closed {
		return answer, ErrNoView
	}
	switch {
	case len(q.Entries) == 1:
		return v.lookUp(string(q.Entries[0].Data), q.Reject)
	case q.Reject:
		return v.pageAround(q.Entries[0].Data, q.Entries[1].Data), nil
	}
	return v.page(q.Entries[0].Data, q.Entries[1].Data), nil
}

func (v *View) page(start, end []byte) (answer raftpb.Message) {
	size := 0
	err := v.contents.Scan(string(start), string(end), func(key, value []byte) bool {
		answer.Entries = append(answer.Entries, raftpb.Entry{Data: bytes.Clone(key)}, raftpb.Entry{Data: bytes.Clone(value)})
		size += len(key) + len(value) + 2*wire.EntryOverhead
		return size < wire.PageBytes
	})
	switch {
	case err == nil && size < wire.PageBytes:
		answer.Context = end
	case size == 0:
		answer.Context = start
	default:
		answer.Context = slices.Concat(answer.Entries[len(answer.Entries)-2].Data, []byte{0})
	}
	return answer
}
