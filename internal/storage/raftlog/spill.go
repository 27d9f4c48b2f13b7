package raftlog

import (
	"errors"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
)

// A block has up to blockEntries entries, and up to blockBytes unless it has only one.
const blockEntries, blockBytes = 512, 1 << 20

// ErrSpillFull means that the spill would pass its budget.
var ErrSpillFull = errors.New("the entries that are kept would pass their budget")

// Spill keeps committed entries after the log has dropped them, for members that are away. It is sorted by group, so that
// it is read in few steps, and memory has only a label for each block. Nothing depends on it: what it has lost costs a snapshot.
//
// Calls of Extend take turns, and all else is safe for concurrent use.
type Spill struct {
	log    *Log
	serial uint64 // of the last file
	cost   atomic.Int64

	mu     sync.Mutex // guards the files' counts, and the changes of every group's blocks
	groups map[base.RangeID]*Spilled
}

// OpenSpill returns the spill that lies beside a log. It deletes any file that it cannot read.
func OpenSpill(l *Log) (*Spill, error) {
	names, err := l.files.fs.List(l.files.dir)
	if err != nil {
		return nil, err
	}
	s := &Spill{log: l, groups: map[base.RangeID]*Spilled{}}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if serial, ok := parseSpillName(name); ok {
			s.serial = serial
			_ = s.adopt(l.files.path(name)) // the groups that it had go on from the next file
		}
	}
	return s, nil
}

// RemoveSpill deletes the spill from the folder of a log that is not open.
func RemoveSpill(fs vfs.FS, dir string) {
	names, _ := fs.List(dir) // a folder that cannot be listed is for [Open] to create, or report
	for _, name := range names {
		if _, ok := parseSpillName(name); ok {
			_ = fs.Remove(fs.PathJoin(dir, name)) // a file that stays is found by [OpenSpill]
		}
	}
}

// Bytes returns what the files count for against the budget, which is at least their size.
func (s *Spill) Bytes() int64 { return s.cost.Load() }

// Group returns a range's entries. The result stays valid when the group is dropped or reset.
func (s *Spill) Group(id base.RangeID) *Spilled {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.group(id)
}

func (s *Spill) group(id base.RangeID) *Spilled {
	if s.groups[id] == nil {
		s.groups[id] = &Spilled{Group: s.log.Group(id), spill: s}
	}
	return s.groups[id]
}

// Extend copies what some groups would lose if the log were cut by so many bytes. through has a committed index for each of those groups.
func (s *Spill) Extend(cutBytes int64, through map[base.RangeID]uint64, budget int64) (err error) {
	f, floor := s.log.files, s.log.files.floorAfter(cutBytes)
	s.serial++
	w := spillWriter{fs: f.fs, path: f.path(spillName(s.serial)), room: budget - s.Bytes()}
	for id, index := range through {
		g := s.Group(id)
		if err = g.copyTo(&w, g.lastBelow(floor, index)); err != nil {
			break
		}
	}
	if w.file == nil {
		return err
	}
	if err = errors.Join(err, w.finish()); err != nil {
		return errors.Join(err, f.fs.Remove(w.path))
	}
	return s.adopt(w.path)
}

// floorAfter returns the oldest segment that stays if the log is cut by some bytes.
func (f *files) floorAfter(bytes int64) (floor segmentID) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for _, floor = range slices.Sorted(maps.Keys(f.segments)) {
		if floor == f.active.id || bytes <= 0 {
			break
		}
		bytes -= f.segments[floor].end
	}
	return floor
}

// lastBelow returns the last entry up to an index that lies below a floor.
func (g *Group) lastBelow(floor segmentID, index uint64) uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	for index = min(index, g.last()); index > g.compacted.Index && g.index[g.slot(index)].segment >= floor; {
		index--
	}
	return index
}

// adopt adds a file's blocks to their groups. One that does not follow on from a group's last replaces them all.
func (s *Spill) adopt(path string) error {
	file, labels, err := openSpillFile(s.log.files.fs, path)
	if err != nil {
		return errors.Join(err, s.log.files.fs.Remove(path))
	}
	file.used = len(labels)
	s.cost.Add(file.cost)
	var unused []*spillFile
	s.mu.Lock()
	for _, l := range labels {
		g := s.group(l.Range)
		if blocks := g.all(); len(blocks) > 0 && (blocks[len(blocks)-1].Last != l.After || blocks[0].Replica != l.Replica) {
			unused = append(unused, g.forget()...)
		}
		g.blocks.Store(new(append(g.all(), block{l, file})))
	}
	s.mu.Unlock()
	s.remove(unused)
	return nil
}

// Retain drops the entries of all groups but some.
func (s *Spill) Retain(keep func(base.RangeID) bool) { s.remove(s.forgetBut(keep)) }

// Clear drops all entries.
func (s *Spill) Clear() { s.Retain(noGroup) }

// Close closes the files, and leaves them for the next start.
func (s *Spill) Close() {
	for _, file := range s.forgetBut(noGroup) {
		_ = file.close() // it was only read
	}
}

func noGroup(base.RangeID) bool { return false }

func (s *Spill) forgetBut(keep func(base.RangeID) bool) (unused []*spillFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, g := range s.groups {
		if len(g.all()) > 0 && !keep(id) {
			unused = append(unused, g.forget()...)
		}
	}
	return unused
}

func (s *Spill) remove(files []*spillFile) {
	for _, file := range files {
		_, _ = file.close(), s.log.files.fs.Remove(file.path) // a file that stays is found at the next start
		s.cost.Add(-file.cost)
	}
}

// Spilled is a group whose log goes on backwards into the spill.
type Spilled struct {
	*Group
	spill  *Spill
	blocks atomic.Pointer[[]block] // consecutive
}

func (g *Spilled) all() []block {
	if blocks := g.blocks.Load(); blocks != nil {
		return *blocks
	}
	return nil
}

// joined returns the blocks if the log has their last entry, or goes on from it. Two logs that share an entry share all before it.
func (g *Spilled) joined() []block {
	blocks := g.all()
	if len(blocks) == 0 {
		return nil
	}
	last := blocks[len(blocks)-1]
	if term, err := g.Group.Term(last.Last.Index); err != nil || term != last.Last.Term || g.Replica() != last.Replica {
		return nil
	}
	return blocks
}

// from returns the blocks from the one that has an entry, or none.
func (g *Spilled) from(index uint64) []block {
	blocks := g.joined()
	if len(blocks) == 0 || index <= blocks[0].After.Index {
		return nil
	}
	return blocks[sort.Search(len(blocks), func(i int) bool { return blocks[i].Last.Index >= index }):]
}

// forget drops the blocks, and returns the files that are then unused. The caller holds the spill's mu.
func (g *Spilled) forget() (unused []*spillFile) {
	for _, b := range g.all() {
		b.file.used--
		if b.file.used == 0 {
			unused = append(unused, b.file)
		}
	}
	g.blocks.Store(nil)
	return unused
}

// copyTo writes the entries up to an index that the spill does not have yet.
func (g *Spilled) copyTo(w *spillWriter, through uint64) error {
	g.mu.Lock()
	l := label{Range: g.id, Replica: g.replica, After: g.compacted}
	g.mu.Unlock()
	if blocks := g.joined(); len(blocks) > 0 {
		l.After = blocks[len(blocks)-1].Last
	}
	for ; l.After.Index < through; l.After = l.Last {
		entries, err := g.Group.Entries(l.After.Index+1, min(l.After.Index+blockEntries, through)+1, blockBytes)
		if errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) {
			return nil // the group has just been dropped or reset
		} else if err != nil {
			return err
		}
		entries = entries[:sort.Search(len(entries), func(i int) bool { return entries[i].Term > entries[0].Term })]
		l.Last = Position{entries[len(entries)-1].Index, entries[0].Term}
		if err := w.add(l, entries); err != nil {
			return err
		}
	}
	return nil
}

// IsSpilled reports whether the spill has an entry.
func (g *Spilled) IsSpilled(index uint64) bool { return len(g.from(index)) > 0 }

// FirstIndex implements [raft.Storage].
func (g *Spilled) FirstIndex() (uint64, error) {
	if blocks := g.joined(); len(blocks) > 0 {
		return blocks[0].After.Index + 1, nil
	}
	return g.Group.FirstIndex()
}

// Term implements [raft.Storage]. It reads no file.
func (g *Spilled) Term(index uint64) (uint64, error) {
	term, err := g.Group.Term(index)
	if !errors.Is(err, raft.ErrCompacted) {
		return term, err
	}
	switch blocks := g.from(index + 1); {
	case len(blocks) == 0:
		return 0, err
	case blocks[0].After.Index == index:
		return blocks[0].After.Term, nil
	default:
		return blocks[0].Last.Term, nil
	}
}

// EntryBytes is like [Group.EntryBytes], but for an entry that is only in the spill it returns the mean of its block.
func (g *Spilled) EntryBytes(index uint64) int {
	size := g.Group.EntryBytes(index)
	if blocks := g.from(index); size == 0 && len(blocks) > 0 {
		return int(uint64(blocks[0].Size) / (blocks[0].Last.Index - blocks[0].After.Index))
	}
	return size
}

// Entries implements [raft.Storage]. From the spill it returns the rest of one block, and the next ones that fit whole.
// If a block cannot be read, the spill drops the group.
func (g *Spilled) Entries(lo, hi, maxSize uint64) (entries []raftpb.Entry, _ error) {
	blocks := g.from(lo)
	if len(blocks) == 0 || lo >= hi {
		return g.Group.Entries(lo, hi, maxSize)
	}
	var size uint64
	for i, b := range blocks {
		size += uint64(b.Size)
		if i > 0 && (size > maxSize || b.Last.Index >= hi) {
			break
		}
		some, err := b.read()
		if err != nil {
			g.spill.Retain(func(id base.RangeID) bool { return id != g.id })
			return nil, raft.ErrCompacted
		}
		entries = append(entries, some...)
	}
	entries = entries[lo-entries[0].Index:]
	return entries[:min(uint64(len(entries)), hi-lo)], nil
}
