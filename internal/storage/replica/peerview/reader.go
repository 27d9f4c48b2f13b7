package peerview

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// ErrUnreadable means that no source of a [Reader] can go on.
var ErrUnreadable = errors.New("a part of the range is in a bad block on every voter")

// Reader reads a range from the views that some members keep of one entry.
type Reader struct {
	host    Host
	rangeID base.RangeID
	owner   base.NodeID // of the views
	index   uint64
	sources []base.NodeID // in the order in which to ask them
	lost    error         // why some are no longer among those
}

// NewReader reads the views that an empty command has made. It asks the sources in their order.
func NewReader(host Host, id base.RangeID, index uint64, sources []base.NodeID) *Reader {
	return &Reader{host: host, rangeID: id, index: index, sources: sources}
}

// Open has a peer keep a view for a replica, of the range that holds a key or, if that is empty, of the one that is named.
// The snapshot is addressed to that replica, and scans through the reader.
func Open(host Host, peer base.NodeID, id base.RangeID, key base.Key, replica base.ReplicaID) (s snapshot.Snapshot, _ *Reader, _ error) {
	answer, err := host.Query(peer, id, wire.OpenView, &raftpb.Message{From: uint64(replica.Node()), Context: []byte(key)})
	fields := answer.Entries
	if err != nil || len(fields) < 2 {
		return s, nil, cmp.Or(err, ErrNoView)
	}
	for ends := range slices.Chunk(fields[2:], 2) {
		s.Intervals = append(s.Intervals, statemachine.Interval{Start: string(ends[0].Data), End: string(ends[1].Data)})
	}
	s.Record = record.Decode(fields[1].Data)
	s.Record.ID = replica
	if _, err := s.Descriptor.UnmarshalMsg(fields[0].Data); err != nil {
		return s, nil, err
	}
	r := &Reader{host: host, rangeID: s.Descriptor.ID, owner: replica.Node(), index: s.Record.Applied.Index, sources: []base.NodeID{peer}}
	s.Scan = r.Scan
	return s, r, nil
}

// ask names the view in a question, and sends it.
func (r *Reader) ask(node base.NodeID, kind wire.Kind, q raftpb.Message) (raftpb.Message, error) {
	q.From, q.Index = uint64(r.owner), r.index
	return r.host.Query(node, r.rangeID, kind, &q)
}

// Hold keeps renewing a node's view, and drops it on release. A question that is lost needs no repeat.
func (r *Reader) Hold(node base.NodeID) (release func()) {
	ctx, release := context.WithCancel(r.host.Context())
	r.host.Go(func() {
		for wait.For(ctx, renewEvery) == nil {
			_, _ = r.ask(node, wire.RenewView, raftpb.Message{})
		}
		_, _ = r.ask(node, wire.DropView, raftpb.Message{})
	})
	return release
}

// Scan yields the records from start until end, in order.
func (r *Reader) Scan(start, end string, yield func(key, value []byte) bool) error {
	for start < end {
		page, err := r.Page(start, end)
		if err != nil {
			return err
		}
		for pair := range slices.Chunk(page.Entries, 2) {
			if !yield(pair[0].Data, pair[1].Data) {
				return nil
			}
		}
		start = string(page.Context)
	}
	return nil
}

// Page returns the [View.Page] of the first source that can read beyond start.
func (r *Reader) Page(start, end string) (raftpb.Message, error) {
	q := raftpb.Message{Entries: []raftpb.Entry{{Data: []byte(start)}, {Data: []byte(end)}}}
	for _, node := range slices.Clone(r.sources) {
		switch page, err := r.ask(node, wire.Page, q); {
		case err != nil:
			r.sources = slices.DeleteFunc(r.sources, func(other base.NodeID) bool { return other == node })
			r.lost = errors.Join(r.lost, fmt.Errorf("node %d: %w", node, err))
		case string(page.Context) > start:
			return page, nil
		}
	}
	return raftpb.Message{}, cmp.Or(r.lost, ErrUnreadable)
}
