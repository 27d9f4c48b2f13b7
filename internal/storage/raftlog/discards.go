package raftlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
)

// Raft replaces only entries that never committed, unless disks have gone back, which no node can always tell. So the record that
// discards an entry which is not known to have committed also holds a copy of it. That takes no sync and no file of its own.

// discardsGroup holds the copies until [Log.ReleaseDiscards]. It has no replica, so release 0.5 takes it for a removed range's, and drops it.
const discardsGroup base.RangeID = math.MaxUint64

// Discard is an entry that has left a log, and may have been the only copy of an acknowledged write.
type Discard struct {
	Range base.RangeID
	Entry raftpb.Entry
}

func (d Discard) encode() []byte {
	encoded, _ := d.Entry.Marshal() // has no error path
	return append(binary.AppendUvarint(nil, uint64(d.Range)), encoded...)
}

func decodeDiscard(data []byte) (Discard, error) {
	id, n := binary.Uvarint(data)
	d := Discard{Range: base.RangeID(id)}
	if n <= 0 || d.Entry.Unmarshal(data[n:]) != nil {
		return Discard{}, fmt.Errorf("%w: the copy of a discarded entry is malformed", ErrCorrupt)
	}
	return d, nil
}

// Discards returns about maxBytes of the copies that follow a place, and the place after them. The first place is zero.
// It leaves out those that are damaged.
func (l *Log) Discards(after uint64, maxBytes int) (discards []Discard, next uint64, _ error) {
	g := l.Group(discardsGroup)
	for next = after; next < g.bounds().last && maxBytes > 0; next++ {
		copies, err := g.readable(next+1, next+1)
		if err != nil {
			return nil, after, err
		}
		for _, c := range copies {
			if d, err := decodeDiscard(c.Data); err == nil {
				discards = append(discards, d)
			}
			maxBytes -= len(c.Data)
		}
	}
	return discards, next, nil
}

// ReleaseDiscards forgets the copies, and begins their places anew, unless any follows a place. It takes turns with Append.
func (l *Log) ReleaseDiscards(through uint64) (released bool, _ error) {
	if l.Group(discardsGroup).bounds().last > through {
		return false, nil
	}
	err := l.Append([]Write{{Range: discardsGroup, Drop: true}}, true)
	return err == nil, err
}

// readable returns those of the entries from first to last that are not damaged.
func (g *Group) readable(first, last uint64) (entries []raftpb.Entry, _ error) {
	for index := first; index <= last; index++ {
		one, err := g.Entries(index, index+1, 0)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return nil, err
		}
		entries = append(entries, one...)
	}
	return entries, nil
}

func (w *Write) empties() bool { return w.Drop || w.Reset != nil }

// discardsFrom reports whether the write takes any entry from a group that has some bounds.
func (w *Write) discardsFrom(b bounds) bool {
	return w.Range != discardsGroup && b.last > b.compacted && (w.empties() || len(w.Entries) > 0 && w.Entries[0].Index <= b.last)
}

// copyDiscards returns the write that keeps what some writes discard from some groups. It may have no entries.
func (l *Log) copyDiscards(writes []Write, groups []base.RangeID) (Write, error) {
	copies, last := Write{Range: discardsGroup}, l.Group(discardsGroup).bounds().last
	slices.Sort(groups)
	for _, id := range slices.Compact(groups) {
		lost, err := l.Group(id).discardedBy(slices.DeleteFunc(slices.Clone(writes), func(w Write) bool { return w.Range != id }))
		if err != nil {
			return copies, err
		}
		for _, e := range lost {
			if len(e.Data) > 0 {
				last++
				copies.Entries = append(copies.Entries, raftpb.Entry{Index: last, Term: 1, Data: Discard{id, e}.encode()})
			}
		}
	}
	return copies, nil
}

// discardedBy returns the entries that some writes to the group discard, its own or each other's, but for those known to have committed.
func (g *Group) discardedBy(writes []Write) (lost []raftpb.Entry, _ error) {
	g.mu.Lock()
	committed, applied, last := max(g.hardState.Commit, g.compacted.Index), g.applied, g.last()
	g.mu.Unlock()
	// A replica may apply an entry before the one that it replaces has left the log, so only an emptying goes by what is applied.
	firstLost := func(w Write) uint64 {
		switch {
		case w.empties():
			return max(committed, applied) + 1
		case len(w.Entries) > 0:
			return max(committed+1, w.Entries[0].Index)
		}
		return math.MaxUint64
	}
	first := last + 1
	for _, w := range writes {
		first = min(first, firstLost(w))
	}
	tail, err := g.readable(first, last)
	if err != nil {
		return nil, err
	}
	for _, w := range writes {
		from := firstLost(w)
		for _, e := range tail {
			if e.Index >= from && !w.holds(e) {
				lost = append(lost, e)
			}
		}
		tail = append(slices.DeleteFunc(tail, func(e raftpb.Entry) bool { return w.empties() || e.Index >= from }), w.Entries...)
		if w.empties() {
			committed, applied = 0, 0
		}
	}
	return lost, nil
}

// holds reports whether the write brings that very entry.
func (w *Write) holds(e raftpb.Entry) bool {
	if len(w.Entries) == 0 || e.Index < w.Entries[0].Index {
		return false
	}
	slot := e.Index - w.Entries[0].Index
	return slot < uint64(len(w.Entries)) && w.Entries[slot].Term == e.Term
}

// ReadDiscards returns what the deletion of a log that is not open would discard: its copies, and the entries that it does not
// know to have committed. It reads every intact record, whatever lies between them, and changes nothing.
func ReadDiscards(fs vfs.FS, dir string) (discards []Discard) {
	l := newLog(fs, dir, maxRecordSize)
	defer l.files.close()    //nolint:errcheck // nothing was written
	names, _ := fs.List(dir) // a log that cannot be listed has no remains
	tails := map[base.RangeID]*tail{}
	var img image
	for _, id := range segmentsAmong(names) {
		for payload := range l.intactRecords(id, &img) {
			for i := range l.record.changes {
				c := &l.record.changes[i]
				if tails[c.group] == nil {
					tails[c.group] = &tail{}
				}
				tails[c.group].take(c, payload)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(tails)) {
		for _, e := range tails[id].entries {
			if id != discardsGroup && len(e.Data) > 0 {
				discards = append(discards, Discard{id, e})
			} else if d, err := decodeDiscard(e.Data); err == nil {
				discards = append(discards, d)
			}
		}
	}
	return discards
}

// tail is a group's entries after its commit index. Those that a change replaces have their copies in the same record.
type tail struct {
	committed uint64
	entries   []raftpb.Entry
}

func (t *tail) take(c *change, payload []byte) {
	restates := c.flags&flagCheckpoint != 0
	if c.flags&(flagDrop|flagReset) != 0 {
		*t = tail{}
	}
	t.committed = max(t.committed, c.hardState.Commit, c.compacted.Index)
	t.entries = slices.DeleteFunc(t.entries, func(e raftpb.Entry) bool {
		return e.Index <= t.committed || !restates && len(c.entries) > 0 && e.Index >= c.entries[0].index
	})
	for _, at := range c.entries {
		slot, has := slices.BinarySearchFunc(t.entries, at.index, func(e raftpb.Entry, index uint64) int { return cmp.Compare(e.Index, index) })
		var e raftpb.Entry
		if !has && at.index > t.committed && e.Unmarshal(payload[at.offset:][:at.size]) == nil {
			t.entries = slices.Insert(t.entries, slot, e)
		}
	}
}
