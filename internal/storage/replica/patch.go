package replica

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

var errBehind = errors.New("its replica has not come as far")

// patch turns a stalled replica's records into a peer's. It holds only what differs, and is committed as one batch.
// An ordinary snapshot would first erase the replica, which may have the only readable copy of some rows, or the only vote.
//
// If the range has split since, the patch brings all of its parts. Where the peer has a bad block too,
// the replica's own records stay, except that any which may have changed since is looked up on the peer.
type patch struct {
	*Replica
	peer     base.NodeID
	own      *store.View
	ownIndex uint64 // the entry that own is as of; zero if it lacks some records of that
	changes  *store.Buffer
}

// patchFrom replaces a stalled replica with the ranges that hold its keys on a peer.
func (r *Replica) patchFrom(peer base.NodeID) error {
	p := &patch{Replica: r, peer: peer, changes: r.host.Store.NewBuffer()}
	defer p.changes.Discard()
	var span base.Span
	var old []statemachine.Interval
	r.Inspect(func(m statemachine.Machine) {
		r.save()
		p.own, span, old = r.host.Store.View(), m.Descriptor().Span, m.Intervals()
		if r.whole() {
			p.ownIndex = r.applied.Index
		}
	})
	if p.own == nil {
		return errChanged
	}
	defer p.own.Close()

	var parts []snapshot.Snapshot
	for key := span.Start; parts == nil || key < span.End; key = parts[len(parts)-1].Descriptor.Span.End {
		part, err := p.takePart(key, parts == nil)
		if err != nil {
			return err
		}
		parts, old = append(parts, part), statemachine.Without(old, part.Intervals)
	}
	for _, in := range old {
		p.changes.DeleteRange(in.Start, in.End)
	}
	return p.commit(slices.DeleteFunc(parts, func(part snapshot.Snapshot) bool { return !r.isIn(part.Descriptor) }))
}

func (r *Replica) isIn(d base.Descriptor) bool {
	member, _ := d.On(r.host.Node)
	return member.ID == r.id
}

// lendStill answers a stalled member, whose question has a key as its context, or else names the range. The answer's entries
// are the descriptor, the record, and the two ends of each interval.
func (h *Host) lendStill(id base.RangeID, q *raftpb.Message) (answer raftpb.Message, _ error) {
	r := h.Replica(id)
	if len(q.Context) > 0 {
		r = h.Holding(base.Key(q.Context))
	}
	var s *still
	if r != nil && !r.Observes() {
		r.Inspect(func(statemachine.Machine) { s = r.keepStill(base.NodeID(q.From)) })
	}
	if s == nil {
		return answer, errNoStill
	}
	answer.Entries = []raftpb.Entry{{Data: statemachine.Encode(nil, &s.Descriptor)}, {Data: s.Record.Encode()}}
	for _, in := range s.Intervals {
		answer.Entries = append(answer.Entries, raftpb.Entry{Data: []byte(in.Start)}, raftpb.Entry{Data: []byte(in.End)})
	}
	return answer, nil
}

// borrow has the peer keep a still of the range that holds a key, or of this range if that is empty, and returns its description.
func (p *patch) borrow(key base.Key) (s snapshot.Snapshot, _ error) {
	h := p.host
	q := &raftpb.Message{From: uint64(h.Node), Context: []byte(key)}
	answers, err := h.ask(p.peer, wire.Append(h.sender.NewFrame(nil), p.rangeID, wire.OpenView, q), tileTime)
	if err != nil {
		return s, err
	}
	if len(answers) != 1 || len(answers[0].Entries) < 2 {
		return s, errNoStill
	}
	fields := answers[0].Entries
	for ends := range slices.Chunk(fields[2:], 2) {
		s.Intervals = append(s.Intervals, statemachine.Interval{Start: string(ends[0].Data), End: string(ends[1].Data)})
	}
	s.Record = record.Decode(fields[1].Data)
	s.Record.ID = p.id
	_, err = s.Descriptor.UnmarshalMsg(fields[0].Data)
	return s, err
}

func (p *patch) mosaicOf(borrowed snapshot.Snapshot) *mosaic {
	return &mosaic{host: p.host, rangeID: borrowed.Descriptor.ID, owner: p.host.Node, index: borrowed.Record.Applied.Index, sources: []base.NodeID{p.peer}}
}

// takePart adds the records of the peer's range that starts at a key. It adds none, and returns no intervals, if that has left this node.
func (p *patch) takePart(key base.Key, first bool) (snapshot.Snapshot, error) {
	part, err := p.borrow(key)
	if err != nil {
		return part, err
	}
	d, at := part.Descriptor, part.Record.Applied
	m := p.mosaicOf(part)
	defer m.hold(p.peer)()
	switch {
	case d.Span.Start != key || first != (d.ID == p.rangeID) || first && at.Index < p.Progress():
		return part, errBehind
	case !p.isIn(d) && first:
		return part, errChanged
	case !p.isIn(d):
		return snapshot.Snapshot{Descriptor: d}, nil
	}
	for _, in := range part.Intervals {
		for in.Start < in.End {
			if in.Start, err = p.copy(m, in); errors.Is(err, errUnreadable) {
				in.Start, err = p.keep(m, in, at)
			}
			if err != nil {
				return part, err
			}
		}
	}
	return part, nil
}

// copy takes the peer's records of an interval until it cannot read on, and returns the key at which it stopped.
func (p *patch) copy(m *mosaic, in statemachine.Interval) (string, error) {
	// What cannot be read here is covered by one deletion, since a scan would go into the bad block between two.
	var overBadBlock []raftpb.Entry
	badFrom, at := in.Start, in.Start
	cover := func() {
		if badFrom < at {
			p.changes.DeleteRange(badFrom, at)
		}
		p.setAll(overBadBlock)
	}
	defer cover()
	for at < in.End {
		t, err := m.next(at, in.End)
		if err != nil {
			return at, err
		}
		if next := string(t.Context); p.compare(t.Entries, at, next, in.End) {
			cover()
			overBadBlock, badFrom, at = nil, next, next
		} else {
			overBadBlock, at = append(overBadBlock, t.Entries...), next
		}
	}
	return at, nil
}

// setAll adds the records of a tile.
func (p *patch) setAll(keysAndValues []raftpb.Entry) {
	for pair := range slices.Chunk(keysAndValues, 2) {
		p.changes.Set(string(pair[0].Data), pair[1].Data)
	}
}

// compare adds the differences from the peer's records between start and next. It reports false if it met a bad block, up to the record after those.
func (p *patch) compare(theirs []raftpb.Entry, start, next, end string) bool {
	take := func() {
		p.changes.Set(string(theirs[0].Data), theirs[1].Data)
		theirs = theirs[2:]
	}
	err := p.own.TryScan(start, end, func(key, value []byte) bool {
		if string(key) >= next {
			return false
		}
		for len(theirs) > 0 && bytes.Compare(theirs[0].Data, key) < 0 {
			take()
		}
		switch {
		case len(theirs) == 0 || !bytes.Equal(theirs[0].Data, key):
			p.changes.Delete(string(key))
		case bytes.Equal(theirs[1].Data, value):
			theirs = theirs[2:]
		default:
			take()
		}
		return true
	})
	for err == nil && len(theirs) > 0 {
		take()
	}
	return err == nil
}

// keep passes over the peer's bad block at the start of an interval, by the keys that the replica has there. It returns the key at which to go on.
func (p *patch) keep(m *mosaic, in statemachine.Interval, theirs raftlog.Position) (string, error) {
	kept := statemachine.Interval{Start: in.Start, End: in.Start}
	// The steps double, since a bad block can hide thousands of keys, and Pebble searches it for a flipped bit at every read.
	for blocked, step := true, 1; blocked && kept.End < in.End; step *= 2 {
		passed := 0
		err := p.own.ScanAsFarAsItCan(kept.End, in.End, func(key, _ []byte) bool {
			kept.End, passed = string(key)+"\x00", passed+1
			return passed < step
		})
		switch {
		case err != nil && passed == 0:
			return "", errUnreadable
		case err == nil && passed < step:
			kept.End = in.End
		}
		_, err = m.next(kept.End, in.End)
		if blocked = errors.Is(err, errUnreadable); !blocked && err != nil {
			return "", err
		}
	}
	changed, err := p.takeDeletions(m, kept)
	if known := false; err != nil { // the peer may have started at a later entry, but the log tells of some records
		if m.rangeID == p.rangeID {
			changed, known = p.mayChangeUntil(theirs, kept)
		}
		if !known {
			return "", err
		}
		changed = slices.DeleteFunc(changed, p.hasHistory)
	}
	slices.Sort(changed)
	for _, key := range slices.Compact(changed) {
		found, err := m.tileFrom(p.peer, &raftpb.Message{From: uint64(m.owner), Index: m.index, Entries: []raftpb.Entry{{Data: []byte(key)}}})
		switch {
		case err != nil:
			return "", err
		case len(found.Context) == 0:
			p.changes.Delete(key)
		default:
			p.changes.Set(key, found.Context)
		}
	}
	return kept.End, nil
}

// hasHistory reports whether a key is that of an old version which the replica has, and which therefore cannot have been written since.
func (p *patch) hasHistory(key string) (has bool) {
	if strings.HasPrefix(key, statemachine.HistorySpace) {
		_ = p.own.TryScan(key, key+"\x00", func(_, _ []byte) bool { has = true; return false }) // if it fails, the peer is asked
	}
	return has
}

// mayChangeUntil returns the keys of an interval whose records the entries up to a committed one could change, if that is known.
func (r *Replica) mayChangeUntil(last raftlog.Position, in statemachine.Interval) (keys []string, known bool) {
	r.Inspect(func(m statemachine.Machine) {
		next := r.applied.Index + 1
		forecaster, can := m.(statemachine.Forecaster)
		if term, err := r.log.Term(last.Index); err != nil || term != last.Term || !r.whole() || next <= last.Index && !can {
			return
		}
		commands := func(yield func([]byte) bool) {
			for next <= last.Index {
				entries, _ := r.entries(r.log, next, min(next+sliceEntries, last.Index+1), sliceBytes)
				if len(entries) == 0 {
					return
				}
				for _, e := range entries {
					if next++; e.Type == raftpb.EntryNormal && len(e.Data) > proposalIDLen && !yield(e.Data[proposalIDLen:]) {
						return
					}
				}
			}
		}
		if known = next > last.Index; !known {
			keys, known = forecaster.MayChange(in, commands)
			known = known && next > last.Index
		}
	})
	return keys, known
}

// commit puts the parts in the replica's place.
func (p *patch) commit(parts []snapshot.Snapshot) error {
	h := p.host
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	if h.Replica(p.rangeID) != p.Replica {
		return errChanged
	}
	if err := p.halt(); err != nil {
		return err
	}
	p.withdraw()
	p.deleteRecord(p.changes)
	for _, part := range parts {
		record.Set(p.changes, part.Descriptor.ID, part.Record)
	}
	p.changes.Commit()
	h.Store.Flush() // before a log is made to go on from there
	var replicas []*Replica
	for _, part := range parts { // all before any runs, and may split
		replicas = append(replicas, h.add(part.Descriptor.ID, part.Record))
	}
	for _, r := range replicas {
		r.start(0)
	}
	return nil
}
