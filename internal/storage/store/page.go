package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/quarrytide/tidemark/internal/storage/recordsum"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Pebble stops a scan at a bad block, and so hides every key between that block's first and last, also those that only other
// files have. A recovery wants all that is left. So on a damaged store it reads each file by itself, and merges them here.

// Page is the first records of an interval, in key order.
type Page struct {
	Keys   []string
	Values [][]byte
	// Tainted has the intervals in which a bad block may have had other records, later versions, or deletions. They may overlap.
	Tainted []statemachine.Interval
	Next    string // the key at which to go on
	// Deleted has, in order, the keys in those intervals whose latest readable version is a deletion.
	Deleted []string
	// Shadowed is not set by [Buffer.Page]; see [Buffer.Shadowed].
	Shadowed []string

	// Patches has some for each row whose base cannot be read. Each makes its last version from a suitable earlier one: see [TryPatch].
	Patches map[string][][]byte

	seqs map[string]pebble.SeqNum // of the records and deletions that were read from the files
}

// Deletions returns a page whose keys are this one's Deleted, for [Buffer.Shadowed].
func (page Page) Deletions() Page {
	return Page{Keys: page.Deleted, Tainted: page.Tainted, seqs: page.seqs}
}

// Page returns about so many bytes of what can be read of an interval, as the buffered writes leave it.
func (b *Buffer) Page(in statemachine.Interval, bytes int) Page {
	read := b.store.soundRecords
	if b.store.cfg.Damaged {
		read = b.store.readEachFile
	}
	records, page := read(in, bytes)
	maps.DeleteFunc(records, func(key string, _ []byte) bool { return covers(b.cleared, key) })
	for _, w := range b.sorted(func(key string) bool { return in.Start <= key && key < page.Next }) {
		records[w.key] = w.value
	}
	return page.with(records)
}

func (page Page) with(records map[string][]byte) Page {
	for _, key := range slices.Sorted(maps.Keys(records)) {
		if records[key] != nil {
			page.Keys, page.Values = append(page.Keys, key), append(page.Values, records[key])
		} else if covers(page.Tainted, key) {
			page.Deleted = append(page.Deleted, key)
		}
	}
	return page
}

func (s *Store) soundRecords(in statemachine.Interval, room int) (map[string][]byte, Page) {
	records, page, view := map[string][]byte{}, Page{Next: in.End}, s.View()
	defer view.Close()
	view.Scan(in.Start, in.End, func(key, value []byte) bool {
		if room <= 0 {
			page.Next = string(key)
			return false
		}
		records[string(key)], room = bytes.Clone(value), room-len(key)-len(value)
		return true
	})
	return records, page
}

// readEachFile reads only the files, so the interval must not have changed since the last flush.
func (s *Store) readEachFile(in statemachine.Interval, room int) (map[string][]byte, Page) {
	return s.mergeFiles(in, room).result()
}

func (s *Store) mergeFiles(in statemachine.Interval, room int) *merger {
	return s.mergeFilesLike(merger{in: in}, room)
}

// FindInFiles looks up a record that has not changed since the last flush, and reports whether it is certain.
// For a key that is absent from the end of a block, Pebble reads the next block too, and fails if that is bad. This does not.
func (s *Store) FindInFiles(key string) (value []byte, certain bool) {
	records, page := s.mergeFilesLike(merger{in: statemachine.Interval{Start: key, End: key + "\x00"}, oneKey: true}, math.MaxInt).result()
	return records[key], len(page.Tainted) == 0
}

// endsBlock reports whether a key would be in a sound block, after all of its records, and the next block is bad.
func endsBlock(reader *sstable.Reader, key string) bool {
	iter, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return false
	}
	defer iter.Close()
	return iter.SeekLT([]byte(key), 0) != nil && iter.Next() == nil && iter.Error() != nil // SeekLT reads the key's own block first
}

func (s *Store) mergeFilesLike(empty merger, room int) *merger {
	reader := s.runs.NewReader()
	defer reader.Close()
	for in := empty.in; ; {
		levels, err := s.db.SSTables()
		s.check(err)
		tables := slices.DeleteFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool { return !boundsOf(t).Overlaps(in) })
		m := new(empty)
		m.versions = map[string][]version{}
		if !slices.ContainsFunc(tables, func(t pebble.SSTableInfo) bool { return !s.addTable(m, t, room/len(tables)) }) {
			s.followPointers(m, reader)
			return m
		}
	}
}

func boundsOf(t pebble.SSTableInfo) statemachine.Interval {
	in := statemachine.Interval{Start: string(t.Smallest.UserKey), End: string(t.Largest.UserKey)}
	if !t.Largest.IsExclusiveSentinel() {
		in.End += "\x00"
	}
	return in
}

func clip(a, b statemachine.Interval) statemachine.Interval {
	return statemachine.Interval{Start: max(a.Start, b.Start), End: min(a.End, b.End)}
}

// merger finds the newest version of each key in some files. Its interval shrinks to what it has read of all of them.
type merger struct {
	in               statemachine.Interval
	versions         map[string][]version
	deleted, tainted []dated
	oneKey           bool          // the interval has room for no other
	before           pebble.SeqNum // unless it is zero, all from this one on is left out
	keepsAll         bool          // the versions that it reads, in the next
	all              []recordsum.Candidate
}

func (m *merger) leavesOut(seq pebble.SeqNum) bool { return m.before != 0 && seq >= m.before }

type version struct {
	seq    pebble.SeqNum
	value  []byte // nil for a deletion
	patch  bool
	values chain // from which it was merged
}

type dated struct {
	statemachine.Interval
	seq pebble.SeqNum
}

// addTable reads about so many bytes of a file. It reports false if a compaction has replaced that.
func (s *Store) addTable(m *merger, t pebble.SSTableInfo, room int) bool {
	in := clip(boundsOf(t), m.in)
	if in.Start >= in.End || m.leavesOut(t.SmallestSeqNum) {
		return true
	}
	reader, err := s.openTable(context.Background(), s.rereading(), tableName(t))
	if errors.Is(err, errCompacted) && !slices.Contains(s.TableFiles(), TableFile(t.BackingSSTNum)) {
		return false
	}
	taint := func(in statemachine.Interval, err error) {
		if isRefusal(err) {
			s.cfg.Fail(err)
		}
		s.cfg.suspects.note(s.cfg.FS.PathJoin(s.cfg.Dir, tableName(t)), err)
		m.tainted = append(m.tainted, dated{in, t.LargestSeqNum})
	}
	if err != nil {
		taint(in, err)
		return true
	}
	defer reader.Close()
	// An imported file has no sequence numbers of its own, and the manifest gives one for all of it.
	seqOf := func(stored pebble.SeqNum) pebble.SeqNum { return max(stored, t.SmallestSeqNum) }
	err = eachDeletion(context.Background(), reader, m.before, func(deleted statemachine.Interval, seq pebble.SeqNum) {
		m.deleted = append(m.deleted, dated{clip(deleted, in), seqOf(seq)})
	})
	if err != nil {
		taint(in, err)
	}
	for in.Start < in.End {
		if in.Start, room, err = m.addPoints(reader, in, room, seqOf); err == nil || m.oneKey && endsBlock(reader, in.Start) {
			break
		}
		next := nextBlock(reader, in)
		taint(statemachine.Interval{Start: in.Start, End: next}, err)
		in.Start = next
	}
	return true
}

// addPoints reads an interval of a file until it has no room or meets a bad block. It returns the first key that it may have missed.
func (m *merger) addPoints(reader *sstable.Reader, in statemachine.Interval, room int, seqOf func(pebble.SeqNum) pebble.SeqNum) (string, int, error) {
	err := eachPoint(reader, in, func(stored pebble.InternalKey, value []byte) bool {
		key, found := string(stored.UserKey), version{seq: seqOf(stored.SeqNum())}
		if room < 0 && key >= in.Start { // and so not between two versions of one key
			m.in.End = key
			return false
		}
		found.patch = stored.Kind() == pebble.InternalKeyKindMerge
		if kind := stored.Kind(); kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete || found.patch {
			found.value = bytes.Clone(value)
		}
		if m.leavesOut(found.seq) { // the version that counts may be in the next block
			in.Start = key
			return true
		}
		if m.keepsAll {
			m.all = append(m.all, recordsum.Candidate{Key: key, Value: found.value})
		}
		m.versions[key] = append(m.versions[key], found)
		in.Start, room = key+"\x00", room-len(key)-lengthOf(stored.UserKey, value)
		return true
	})
	return in.Start, room, err
}

// eachPoint yields every version and deletion of each key in an interval of a file, the latest first.
func eachPoint(reader *sstable.Reader, in statemachine.Interval, yield func(key pebble.InternalKey, value []byte) bool) error {
	iter, err := reader.NewIter(sstable.NoTransforms, []byte(in.Start), []byte(in.End), sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	defer iter.Close()
	for kv := iter.SeekGE([]byte(in.Start), 0); kv != nil; kv = iter.Next() {
		if value, _, err := kv.Value(nil); err != nil || !yield(kv.K, value) {
			return err
		}
	}
	return iter.Error()
}

// nextBlock returns the first key that a file's index puts in a later block than an interval's start, or else the interval's end.
// Pebble shows the index only through its estimates, so this searches for the last key of the block, a byte at a time.
func nextBlock(reader *sstable.Reader, in statemachine.Interval) string {
	size := func(upTo string) uint64 {
		size, _ := reader.EstimateDiskUsage([]byte(in.Start), []byte(upTo), sstable.NoReadEnv) // zero if the index is bad
		return size
	}
	first := size(in.Start)
	if first == 0 || size(in.End) == first {
		return in.End
	}
	beyond := func(key []byte) bool {
		return string(key) >= in.End || string(key) > in.Start && size(string(key)) != first
	}
	for last := []byte{}; ; {
		n := sort.Search(256, func(b int) bool { return beyond(append(last, byte(b))) })
		if n == 0 {
			return string(append(last, 0))
		}
		last = append(last, byte(n-1))
	}
}

// latest returns a key's last version with its patches applied, unless a range deletion has come after that.
func (m *merger) latest(key string) (_ version, found bool) {
	live := slices.DeleteFunc(m.versions[key], func(v version) bool {
		return slices.ContainsFunc(m.deleted, func(d dated) bool { return d.seq > v.seq && d.Contains(key) })
	})
	if len(live) == 0 || key >= m.in.End {
		return version{}, false
	}
	slices.SortFunc(live, func(a, b version) int { return cmp.Compare(b.seq, a.seq) })
	if !live[0].patch {
		return live[0], true
	}
	var values chain
	for _, v := range live {
		if v.value != nil {
			values = append(values, v.value)
		}
		if !v.patch {
			break
		}
	}
	_, merged := values.appendMerged(nil, true)
	return version{seq: live[0].seq, value: merged, values: values}, true
}

// result may be called only once.
func (m *merger) result() (map[string][]byte, Page) {
	records, page := map[string][]byte{}, Page{Next: m.in.End, Patches: map[string][][]byte{}, seqs: map[string]pebble.SeqNum{}}
	for key := range m.versions {
		v, found := m.latest(key)
		switch {
		case !found:
		case checkRow([]byte(key), v.value) == nil:
			records[key], page.seqs[key] = v.value, v.seq
		default: // it has no sequence number, so it counts as shadowed
			m.tainted = append(m.tainted, dated{statemachine.Only(key), v.seq})
			page.Patches[key] = v.values.toLatest()
			if earlier := v.value[len(brokenMark):]; len(earlier) > 0 {
				records[key] = earlier
			}
		}
	}
	for _, bad := range m.tainted {
		var since []statemachine.Interval
		for _, d := range m.deleted {
			if d.seq > bad.seq {
				since = append(since, d.Interval)
			}
		}
		page.Tainted = append(page.Tainted, statemachine.Without([]statemachine.Interval{clip(bad.Interval, m.in)}, since)...)
	}
	return records, page
}
