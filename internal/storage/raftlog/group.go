package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

const (
	// defaultCacheLimit bounds the unapplied entries that all groups together keep in memory.
	defaultCacheLimit = 128 << 20
	entryOverhead     = 48 // the size of a raftpb.Entry
	// keptCache is the most entries that a group keeps room for while it has none.
	keptCache = 32

	// Entries that lie this close together are fetched with one read, up to maxRead bytes.
	maxReadGap = 4 << 10
	maxRead    = 1 << 20
)

// Shrink gives the cache of entries its share of a node's memory. It must come before the first append.
func (l *Log) Shrink(scale memory.Scale) { l.cacheLimit = scale.Bytes(defaultCacheLimit) }

// Group is one Raft group's part of the log. It has the methods of [raft.Storage] that concern
// entries, and is safe for concurrent use.
type Group struct {
	log *Log
	id  base.RangeID

	// mu is never held during I/O. Only the appender changes anything but the cache, so it reads without mu.
	mu        sync.Mutex
	stored    bool
	replica   base.ReplicaID
	hardState raftpb.HardState
	applied   uint64         // by this process, since the entries were last emptied
	compacted Position       // the entry before index[0]
	index     []location     // of every entry
	cache     []raftpb.Entry // a suffix of the entries
}

// Replica returns the replica that the group's state belongs to: zero if it is empty or dropped.
func (g *Group) Replica() base.ReplicaID {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.replica
}

// HardState returns the hard state that was last written. Its Commit is only as recent as that
// write, so it may lie below what has been applied, or even compacted.
func (g *Group) HardState() raftpb.HardState {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.hardState
}

// FirstIndex implements [raft.Storage].
func (g *Group) FirstIndex() (uint64, error) { return g.bounds().compacted + 1, nil }

// LastIndex implements [raft.Storage].
func (g *Group) LastIndex() (uint64, error) { return g.bounds().last, nil }

// Term implements [raft.Storage]. It reads no file.
func (g *Group) Term(index uint64) (uint64, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case index < g.compacted.Index:
		return 0, raft.ErrCompacted
	case index == g.compacted.Index:
		return g.compacted.Term, nil
	case index > g.last():
		return 0, raft.ErrUnavailable
	}
	return g.index[g.slot(index)].term, nil
}

// Entries implements [raft.Storage]. An entry that fails its checksum is [ErrCorrupt].
func (g *Group) Entries(lo, hi, maxSize uint64) ([]raftpb.Entry, error) {
	for {
		entries, onDisk, err := g.lookUp(lo, hi, maxSize)
		if err != nil {
			return nil, err
		}
		switch err := g.log.readEntries(onDisk, func(i int, b []byte) error { return entries[i].Unmarshal(b) }); {
		case err == nil:
			return entries, nil
		case !errors.Is(err, errSegmentGone): // otherwise Trim has just moved or compacted them
			return nil, fmt.Errorf("range %d, entries from %d: %w", g.id, lo, err)
		}
	}
}

// lookUp returns the entries asked for. The first of them may be blank
// because they are not in the cache, and onDisk says where those lie.
func (g *Group) lookUp(lo, hi, maxSize uint64) (entries []raftpb.Entry, onDisk []location, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case lo <= g.compacted.Index:
		return nil, nil, raft.ErrCompacted
	case hi > g.last()+1 || lo > hi:
		return nil, nil, raft.ErrUnavailable
	}
	wanted := g.index[g.slot(lo):g.slot(hi)]
	var size uint64
	for i, loc := range wanted {
		size += uint64(loc.size)
		if size > maxSize && i > 0 {
			wanted = wanted[:i]
			break
		}
	}
	entries = make([]raftpb.Entry, len(wanted))
	firstCached := g.firstCached()
	uncached := min(uint64(len(wanted)), max(firstCached, lo)-lo)
	copy(entries[uncached:], g.cache[max(firstCached, lo)-firstCached:])
	return entries, slices.Clone(wanted[:uncached]), nil
}

// readEntries calls visit with each entry's encoded form, which is valid during the call.
func (l *Log) readEntries(locs []location, visit func(i int, encoded []byte) error) error {
	var buf []byte
	for i := 0; i < len(locs); {
		first := locs[i]
		end, j := first.offset+first.size, i+1
		for ; j < len(locs) && end-first.offset < maxRead; j++ {
			if locs[j].segment != first.segment || locs[j].offset < end || locs[j].offset-end > maxReadGap {
				break
			}
			end = locs[j].offset + locs[j].size
		}
		size := int(end - first.offset)
		buf = slices.Grow(buf[:0], size)[:size]
		if err := l.files.readAt(first.segment, buf, int64(first.offset)); err != nil {
			return err
		}
		for ; i < j; i++ {
			loc := locs[i]
			encoded := buf[loc.offset-first.offset:][:loc.size]
			if checksum(encoded) != loc.checksum {
				return fmt.Errorf("%w: segment %d is damaged at offset %d", ErrCorrupt, loc.segment, loc.offset)
			}
			if err := visit(i, encoded); err != nil {
				return err
			}
		}
	}
	return nil
}

// EntryBytes returns the size of an entry, or zero if the log does not have it. It reads no file.
func (g *Group) EntryBytes(index uint64) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	if index <= g.compacted.Index || index > g.last() {
		return 0
	}
	return int(g.index[g.slot(index)].size)
}

// BytesAfter returns the size of the entries that follow an index.
func (g *Group) BytesAfter(index uint64) (bytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, loc := range g.index[g.slot(min(max(index, g.compacted.Index), g.last())+1):] {
		bytes += int64(loc.size)
	}
	return bytes
}

// Applied says that the entries up to index have committed, and lets the cache drop them. They can still be read, from disk.
func (g *Group) Applied(index uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.applied = index
	g.uncacheThrough(index)
}

func (g *Group) bounds() bounds {
	g.mu.Lock()
	defer g.mu.Unlock()
	return bounds{g.compacted.Index, g.last()}
}

func (g *Group) isStored() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.stored
}

func (g *Group) last() uint64          { return g.compacted.Index + uint64(len(g.index)) }
func (g *Group) slot(index uint64) int { return int(index - g.compacted.Index - 1) }
func (g *Group) firstCached() uint64   { return g.last() + 1 - uint64(len(g.cache)) }

// apply takes in a change that was written or is being replayed. fresh is its entries, or nil.
//
// Replay starts at the floor, in the middle of a group's history. Until it comes to the checkpoint
// that raised the floor, it knows only a suffix of the entries, and the other state may be wrong.
func (g *Group) apply(c *change, fresh []raftpb.Entry) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if c.flags&flagDrop != 0 {
		g.restart(Position{})
		g.stored, g.replica, g.hardState = false, 0, raftpb.HardState{}
	}
	if c.flags&^flagDrop == 0 && len(c.entries) == 0 {
		return
	}
	g.stored = true
	if g.replica == 0 || c.flags&(flagReset|flagCheckpoint) != 0 {
		g.replica = c.replica
	}
	if c.flags&flagHardState != 0 {
		g.hardState = c.hardState
	}
	if c.flags&flagReset != 0 {
		g.restart(c.compacted)
	}
	if c.flags&flagCheckpoint != 0 {
		g.restate(c)
	} else if len(c.entries) > 0 {
		g.append(c.entries, fresh)
	}
}

func (g *Group) restart(after Position) {
	g.uncacheThrough(g.last())
	g.compacted, g.index, g.applied = after, nil, 0
}

func (g *Group) append(entries []indexed, fresh []raftpb.Entry) {
	first := entries[0].index
	if first <= g.compacted.Index || first > g.last()+1 { // only in replay
		g.restart(Position{Index: first - 1})
	}
	kept := max(first, g.firstCached()) - g.firstCached()
	g.release(g.cache[kept:])
	g.cache, g.index = g.cache[:kept], g.index[:g.slot(first)]
	for _, e := range entries {
		g.index = append(g.index, e.location)
	}
	g.cache = append(g.cache, fresh...)
	if g.log.cachedBytes.Add(footprint(fresh)) > g.log.cacheLimit {
		g.uncacheThrough(g.last())
	} else if first <= g.applied { // a leader may be ahead of its log
		g.uncacheThrough(g.applied)
	}
}

// restate applies a checkpoint.
func (g *Group) restate(c *change) {
	g.uncacheThrough(c.compacted.Index)
	kept := c.last - c.compacted.Index
	if c.last == g.last() && c.compacted.Index >= g.compacted.Index && 2*kept >= uint64(cap(g.index)) {
		g.index = g.index[g.slot(c.compacted.Index+1):] // copying would hold up appends, and free little
	} else {
		// A new array, so that the memory of compacted entries is freed.
		index := make([]location, kept)
		if from := max(c.compacted.Index, g.compacted.Index); from < min(c.last, g.last()) {
			copy(index[from-c.compacted.Index:], g.index[from-g.compacted.Index:])
		}
		g.index = index
	}
	g.compacted = c.compacted
	for _, e := range c.entries {
		g.index[g.slot(e.index)] = e.location
	}
}

// checkWhole verifies that replay has found every entry.
func (g *Group) checkWhole(floor segmentID) error {
	if i := slices.IndexFunc(g.index, func(loc location) bool { return loc.segment < floor }); i >= 0 {
		return fmt.Errorf("%w: entry %d of range %d is missing", ErrCorrupt, g.compacted.Index+1+uint64(i), g.id)
	}
	return nil
}

func (g *Group) uncacheThrough(index uint64) {
	if len(g.cache) == 0 || index < g.firstCached() {
		return
	}
	n := min(index, g.last()) + 1 - g.firstCached()
	g.release(g.cache[:n])
	if cap(g.cache) <= keptCache {
		g.cache = slices.Delete(g.cache, 0, int(n))
	} else {
		g.cache = g.cache[n:]
		if cap(g.cache) <= keptCache || len(g.cache) == 0 {
			g.cache = append([]raftpb.Entry(nil), g.cache...)
		}
	}
}

// release lets go of entries that are leaving the cache.
func (g *Group) release(entries []raftpb.Entry) {
	g.log.cachedBytes.Add(-footprint(entries))
	clear(entries)
}

func footprint(entries []raftpb.Entry) (bytes int64) {
	for i := range entries {
		bytes += int64(entryOverhead + len(entries[i].Data))
	}
	return bytes
}
