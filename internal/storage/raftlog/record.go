package raftlog

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
)

// This file holds the payload of a record, and segment.go its frame. Both are described in
// format.go. The payload is encoded by hand because the index needs the file
// offset of each entry.

const maxKeptBuffer = 4 << 20

// markHasRun is added to the node's id in a mark that names its run.
const markHasRun = 1 << 32

// changeFlags says which parts a change has.
type changeFlags uint64

const (
	flagDrop changeFlags = 1 << iota
	flagReset
	flagHardState
	// flagCheckpoint restates a whole group. Its entries are those moved out of trimmed segments:
	// they need not be consecutive, and replace no others.
	flagCheckpoint

	knownFlags = flagCheckpoint<<1 - 1
)

// A change is a Write, or a group's checkpoint, as a record holds it.
type change struct {
	group     base.RangeID
	replica   base.ReplicaID
	flags     changeFlags
	compacted Position // with flagReset or flagCheckpoint
	last      uint64   // with flagCheckpoint
	hardState raftpb.HardState
	entries   []indexed
}

// A location is all that memory keeps of an entry. It has no pointers, so that the garbage
// collector skips the index.
type location struct {
	term     uint64
	segment  segmentID // zero during recovery if the entry has not been found yet
	offset   uint32
	size     uint32
	checksum uint32
}

type indexed struct {
	index uint64
	location
}

// place is where a record's payload starts.
type place struct {
	segment segmentID
	offset  uint32
}

type record struct {
	seq     uint64
	floor   segmentID // the oldest segment that is still needed
	marks   []mark
	changes []change
	entries []indexed // backs the changes' entries
}

// encoder builds a record, leaving room for its header.
type encoder struct{ buf []byte }

func (e *encoder) put(values ...uint64) {
	for _, v := range values {
		e.buf = binary.AppendUvarint(e.buf, v)
	}
}

func (e *encoder) begin(seq uint64, floor segmentID, marks []mark) {
	e.buf = append(e.buf[:0], make([]byte, recordHeaderSize)...)
	e.put(seq, uint64(floor), uint64(len(marks)))
	for _, m := range marks {
		if m.Run == 0 {
			e.put(uint64(m.node), m.Seq)
		} else {
			e.put(uint64(m.node)|markHasRun, m.Seq, m.Run)
		}
	}
}

// change adds all of c but its entries, of which the given number must follow.
func (e *encoder) change(c change, entries int) {
	e.put(uint64(c.group), uint64(c.replica), uint64(c.flags))
	if c.flags&(flagReset|flagCheckpoint) != 0 {
		e.put(c.compacted.Index, c.compacted.Term)
	}
	if c.flags&flagCheckpoint != 0 {
		e.put(c.last)
	}
	if c.flags&flagHardState != 0 {
		e.put(c.hardState.Term, c.hardState.Vote, c.hardState.Commit)
	}
	e.put(uint64(entries))
}

// entry adds an entry, and returns the room for its encoded form.
func (e *encoder) entry(index, term uint64, size int) []byte {
	e.put(index, term, uint64(size))
	start := len(e.buf)
	e.buf = slices.Grow(e.buf, size)[:start+size]
	return e.buf[start:]
}

func (e *encoder) write(w Write) {
	c := change{group: w.Range, replica: w.Replica, hardState: w.HardState}
	if w.Drop {
		c.flags |= flagDrop
	}
	if w.Reset != nil {
		c.flags |= flagReset
		c.compacted = *w.Reset
	}
	if !raft.IsEmptyHardState(w.HardState) {
		c.flags |= flagHardState
	}
	e.change(c, len(w.Entries))
	for i := range w.Entries {
		entry := &w.Entries[i]
		_, _ = entry.MarshalToSizedBuffer(e.entry(entry.Index, entry.Term, entry.Size())) // has no error path
	}
}

// release lets go of an unusually large buffer.
func (e *encoder) release() {
	if cap(e.buf) > maxKeptBuffer {
		e.buf = nil
	}
}

// decoder reads a payload. After a failure it returns zeros.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) fail() { d.rest, d.failed = nil, true }

func (d *decoder) next() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.fail()
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

// count reads the length of something that takes at least a byte per element.
func (d *decoder) count() int {
	n := d.next()
	if n > uint64(len(d.rest)) {
		d.fail()
		return 0
	}
	return int(n)
}

// decode fills r, reusing its memory, from a payload that lies at the given place.
func (r *record) decode(payload []byte, at place) error {
	d := decoder{rest: payload}
	*r = record{d.next(), segmentID(d.next()), r.marks[:0], r.changes[:0], r.entries[:0]}
	for range d.count() {
		id, m := d.next(), base.Mark{Seq: d.next()}
		if id&markHasRun != 0 {
			m.Run = d.next()
		}
		r.marks = append(r.marks, mark{base.NodeID(id), m})
	}
	for len(d.rest) > 0 {
		c := change{group: base.RangeID(d.next()), replica: base.ReplicaID(d.next()), flags: changeFlags(d.next())}
		if c.flags&(flagReset|flagCheckpoint) != 0 {
			c.compacted = Position{d.next(), d.next()}
		}
		if c.flags&flagCheckpoint != 0 {
			c.last = d.next()
		}
		if c.flags&flagHardState != 0 {
			c.hardState = raftpb.HardState{Term: d.next(), Vote: d.next(), Commit: d.next()}
		}
		first := len(r.entries)
		for range d.count() {
			index, term, size := d.next(), d.next(), d.count()
			offset := at.offset + uint32(len(payload)-len(d.rest))
			r.entries = append(r.entries, indexed{index, location{term, at.segment, offset, uint32(size), checksum(d.rest[:size])}})
			d.rest = d.rest[size:]
		}
		c.entries = r.entries[first:]
		if !c.valid() {
			d.fail()
		}
		r.changes = append(r.changes, c)
	}
	if d.failed {
		return fmt.Errorf("%w: malformed record at offset %d of segment %d", ErrCorrupt, at.offset, at.segment)
	}
	return nil
}

func (c *change) valid() bool {
	if c.flags&^knownFlags != 0 {
		return false
	}
	if c.flags&flagCheckpoint != 0 {
		outside := func(e indexed) bool { return e.index <= c.compacted.Index || e.index > c.last }
		return c.last >= c.compacted.Index && !slices.ContainsFunc(c.entries, outside)
	}
	for i, e := range c.entries {
		if e.index == 0 || e.index != c.entries[0].index+uint64(i) {
			return false
		}
	}
	return true
}
