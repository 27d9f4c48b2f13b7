// Package replicatest has what the tests of the parts of a replica share.
package replicatest

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/peerview"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// Store returns an empty store in memory, which lasts as long as the test.
func Store(t *testing.T) *store.Store {
	db := must.Get(store.Open(store.Config{
		FS: vfs.NewMem(), Dir: "/store", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
	}))
	t.Cleanup(func() { must.Do(db.Close()) })
	return db
}

// Log returns an empty log in memory, which lasts as long as the test.
func Log(t *testing.T) *raftlog.Log {
	log := must.Get(raftlog.Open(vfs.NewMem(), "/log", 16<<10))
	t.Cleanup(func() { must.Do(log.Close()) })
	return log
}

// StoreWith returns a store that has flushed some records of one kind.
func StoreWith(t *testing.T, space string, records map[string]string) *store.Store {
	db := Store(t)
	buffer := db.NewBuffer()
	for key, value := range records {
		buffer.Set(space+key, []byte(value))
	}
	buffer.Commit()
	db.Flush()
	return db
}

// Records returns a store's records of one kind, without the start of their keys that says so.
func Records(db *store.Store, space string) map[string]string {
	all, view, in := map[string]string{}, db.View(), record.WholeSpace(space)
	defer view.Close()
	view.Scan(in.Start, in.End, func(key, value []byte) bool {
		all[string(key[len(space):])] = string(value)
		return true
	})
	return all
}

// Host is a node whose questions a test answers.
type Host struct {
	t       *testing.T
	running sync.WaitGroup
	answer  func(to base.NodeID, kind wire.Kind, q *raftpb.Message) (raftpb.Message, error)
}

// NewHost returns a host that closes with the test, ahead of the stores that were opened before it.
func NewHost(t *testing.T, answer func(to base.NodeID, kind wire.Kind, q *raftpb.Message) (raftpb.Message, error)) *Host {
	h := &Host{t: t, answer: answer}
	t.Cleanup(h.running.Wait)
	return h
}

// Context ends with the test.
func (h *Host) Context() context.Context { return h.t.Context() }

// Go starts a goroutine for which the test waits.
func (h *Host) Go(f func()) { h.running.Go(f) }

// Query has the test answer a question.
func (h *Host) Query(to base.NodeID, _ base.RangeID, kind wire.Kind, q *raftpb.Message) (raftpb.Message, error) {
	return h.answer(to, kind, q)
}

// Contents returns what a view keeps of a store's rows, as those of a range at some entry.
func Contents(db *store.Store, d base.Descriptor, index uint64) peerview.Contents {
	view := db.View()
	return peerview.Contents{Records: view, Snapshot: snapshot.Snapshot{
		Descriptor: d, Record: record.Record{Applied: raftlog.Position{Index: index, Term: 1}, State: []byte("state")},
		Intervals: []statemachine.Interval{record.WholeSpace(statemachine.RowSpace)}, Scan: view.ScanAsFarAsItCan,
	}}
}

// HostWithPeer returns a host whose peers all have one range, with some rows, as of an entry.
func HostWithPeer(t *testing.T, d base.Descriptor, index uint64, rows map[string]string) (h *Host) {
	var views peerview.Views
	db := StoreWith(t, statemachine.RowSpace, rows)
	return NewHost(t, func(_ base.NodeID, kind wire.Kind, q *raftpb.Message) (answer raftpb.Message, _ error) {
		switch kind {
		case wire.Memberships:
			answer.Entries = []raftpb.Entry{{Data: statemachine.Encode(nil, &d)}}
		case wire.OpenView:
			answer = views.Keep(h, base.NodeID(q.From), Contents(db, d, index)).Describe()
		case wire.Page:
			return views.Renew(q).Page(q)
		}
		return answer, nil
	})
}

// Pair returns a range with voters on nodes 1 and 2.
func Pair() base.Descriptor {
	return base.Descriptor{ID: 7, Generation: 1, Span: base.Span{Start: "a", End: "z"}, Replicas: []base.Replica{{ID: base.NewReplicaID(1, 1)}, {ID: base.NewReplicaID(1, 2)}}}
}
