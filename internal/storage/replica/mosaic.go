package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/recordsum"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A range can be copied although every voter has a bad block, as long as each key can be read on one of them.
// The leader logs an empty command, at which every member keeps a view of its store: a still. Members that have
// applied the same entries have the same records, so the leader can take each tile of a snapshot from any still.
const (
	tileBytes = 1 << 20
	// stillWait is how long a member that is asked for a tile waits to apply the command that makes its still.
	stillWait = 2 * time.Second
	tileTime  = snapshot.StallTime / 2
	// A still keeps the store from deleting any of its files, so it ends after stillLife unless its reader renews it.
	// That reader may have gone, its word may be lost, and a replica that replays its log makes stills that nobody wants.
	stillLife, renewEvery = 2 * snapshot.StallTime, 3 * time.Second
)

var (
	errUnreadable = errors.New("a part of the range is in a bad block on every voter")
	errNoStill    = errors.New("the replica has no view at that index")
)

// still is a replica's state at an empty command, or at the moment when a stalled member asked for it.
type still struct {
	snapshot.Snapshot
	drop   context.CancelFunc
	expiry *time.Timer
	// These are only for one that is lent by a damaged node. The last milestone is that of the still itself.
	frozen     *store.Frozen
	milestones []milestone

	mu     sync.Mutex // held while scanning
	closed bool
}

// takeStill applies an empty command. The caller holds r.mu.
func (r *Replica) takeStill(proposal uint64) {
	if r.Observes() {
		return
	}
	outcome := errChanged
	if r.keepStill(0) != nil {
		outcome = nil
	}
	if done := r.claim(proposal); done != nil {
		done(nil, outcome)
	}
}

// keepStill replaces the still that is kept for a node. It returns nil unless the replica is whole. The caller holds r.mu.
func (r *Replica) keepStill(owner base.NodeID) *still {
	state, view := r.capture()
	if view == nil {
		return nil
	}
	life, drop := context.WithCancel(r.host.ctx)
	s := &still{Snapshot: state, drop: drop, expiry: time.AfterFunc(stillLife, drop)}
	if _, restores := r.machine.(recordsum.Machine); owner != 0 && r.host.Damaged && !restores { // which would empty what is frozen
		s.frozen, s.milestones = r.host.Store.Freeze(), r.milestones
	}
	if old, had := r.stills.Swap(owner, s); had {
		old.(*still).drop()
	}
	r.host.running.Go(func() {
		<-life.Done()
		s.expiry.Stop()
		r.stills.CompareAndDelete(owner, s)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.closed = true
		view.Close()
		if s.frozen != nil {
			s.frozen.Close()
		}
	})
	return s
}

func (r *Replica) stillFor(owner base.NodeID) *still {
	kept, _ := r.stills.Load(owner)
	s, _ := kept.(*still)
	return s
}

// stillIn returns the still that a question names, by its owner and its index, and renews it.
func (h *Host) stillIn(id base.RangeID, q *raftpb.Message) *still {
	if r := h.Replica(id); r != nil {
		if s := r.stillFor(base.NodeID(q.From)); s != nil && s.Record.Applied.Index == q.Index {
			s.expiry.Reset(stillLife)
			return s
		}
	}
	return nil
}

// tendStill renews a still, or drops it.
func (h *Host) tendStill(id base.RangeID, k wire.Kind, q *raftpb.Message) {
	if s := h.stillIn(id, q); s != nil && k == wire.DropView {
		s.drop()
	}
}

// tile answers a question, whose two entries are the keys to start at and to end before. The answer's entries are keys
// and values in turn, and its context is the key at which to go on. That is the start if a bad block is in the way.
// A question with one entry asks for just that key's value, which is then the answer's context.
func (h *Host) tile(id base.RangeID, q *raftpb.Message) (answer raftpb.Message, _ error) {
	s := h.stillIn(id, q)
	for waited := time.Duration(0); s == nil && waited < stillWait && wait.For(h.ctx, pollEvery) == nil; waited += pollEvery {
		s = h.stillIn(id, q)
	}
	if s == nil || len(q.Entries) == 0 {
		return answer, errNoStill
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return answer, errNoStill
	}
	if len(q.Entries) == 1 {
		return s.lookUp(string(q.Entries[0].Data))
	}
	start, end, size := q.Entries[0].Data, q.Entries[1].Data, 0
	err := s.Scan(string(start), string(end), func(key, value []byte) bool {
		answer.Entries = append(answer.Entries, raftpb.Entry{Data: bytes.Clone(key)}, raftpb.Entry{Data: bytes.Clone(value)})
		size += len(key) + len(value) + 2*entryOverhead
		return size < tileBytes
	})
	switch {
	case err == nil && size < tileBytes:
		answer.Context = end
	case size == 0:
		answer.Context = start
	default:
		answer.Context = slices.Concat(answer.Entries[len(answer.Entries)-2].Data, []byte{0})
	}
	return answer, nil
}

func (s *still) lookUp(key string) (answer raftpb.Message, err error) {
	if s.frozen == nil {
		return answer, errNoStill
	}
	answer.Context, err = s.frozen.Get(key)
	return answer, err
}

// mosaic reads a range from the stills of some voters.
type mosaic struct {
	host    *Host
	rangeID base.RangeID
	owner   base.NodeID // of the stills
	index   uint64
	sources []base.NodeID // in the order in which to ask them
	lost    error         // why some are no longer among those
}

// readMosaic gives use a snapshot that is read from all members that have a copy, but one. The replica must lead.
func (r *Replica) readMosaic(ctx context.Context, without base.NodeID, use func(snapshot.Snapshot) error) error {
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
	own := r.stillFor(0)
	if own == nil {
		return errNoStill
	}

	h, m := r.host, &mosaic{host: r.host, rangeID: r.rangeID, index: own.Record.Applied.Index}
	for _, member := range own.Descriptor.Replicas {
		node := member.ID.Node()
		defer m.hold(node)()
		switch {
		case node == without || member.Learner && !slices.Contains(r.CaughtUp(), member.ID):
		case node == h.Node:
			m.sources = slices.Insert(m.sources, 0, node)
		case h.Network.Alive(node):
			m.sources = append(m.sources, node)
		}
	}
	s := own.Snapshot
	s.Scan = m.scan
	return use(s)
}

// hold keeps renewing a node's still, and drops it on release. A question that is lost needs no repeat.
func (m *mosaic) hold(node base.NodeID) (release func()) {
	ctx, release := context.WithCancel(m.host.ctx)
	tell := func(k wire.Kind) {
		q := &raftpb.Message{From: uint64(m.owner), Index: m.index}
		if node == m.host.Node {
			m.host.tendStill(m.rangeID, k, q)
		} else {
			_, _ = m.ask(node, k, q)
		}
	}
	m.host.running.Go(func() {
		for wait.For(ctx, renewEvery) == nil {
			tell(wire.RenewView)
		}
		tell(wire.DropView)
	})
	return release
}

func (m *mosaic) scan(start, end string, yield func(key, value []byte) bool) error {
	for start < end {
		t, err := m.next(start, end)
		if err != nil {
			return err
		}
		for pair := range slices.Chunk(t.Entries, 2) {
			if !yield(pair[0].Data, pair[1].Data) {
				return nil
			}
		}
		start = string(t.Context)
	}
	return nil
}

// next returns a tile from the first source that can read beyond start.
func (m *mosaic) next(start, end string) (raftpb.Message, error) {
	q := &raftpb.Message{From: uint64(m.owner), Index: m.index, Entries: []raftpb.Entry{{Data: []byte(start)}, {Data: []byte(end)}}}
	for _, node := range slices.Clone(m.sources) {
		switch t, err := m.tileFrom(node, q); {
		case err != nil:
			m.sources = slices.DeleteFunc(m.sources, func(other base.NodeID) bool { return other == node })
			m.lost = errors.Join(m.lost, fmt.Errorf("node %d: %w", node, err))
		case string(t.Context) > start:
			return t, nil
		}
	}
	return raftpb.Message{}, cmp.Or(m.lost, errUnreadable)
}

func (m *mosaic) tileFrom(node base.NodeID, q *raftpb.Message) (raftpb.Message, error) {
	if node == m.host.Node {
		return m.host.tile(m.rangeID, q)
	}
	answers, err := m.ask(node, wire.Page, q)
	if err != nil || len(answers) != 1 {
		return raftpb.Message{}, cmp.Or(err, errNoStill)
	}
	return answers[0].Message, nil
}

func (m *mosaic) ask(node base.NodeID, k wire.Kind, q *raftpb.Message) ([]wire.Message, error) {
	return m.host.ask(node, wire.Append(m.host.sender.NewFrame(nil), m.rangeID, k, q), tileTime)
}
