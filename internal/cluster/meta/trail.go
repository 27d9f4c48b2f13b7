package meta

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

//msgp:tuple Dropped
//msgp:ignore Traced Bounds

// TrailSince is the first version that keeps a [Trail].
const TrailSince base.Version = 5

// trailPageBytes is the size at which a page of the trail moves from the state to the store.
const trailPageBytes = 16 << 10

// Trail lists the latest commits with the ranges that took part, so that a recovery can name those that a range has lost.
type Trail struct {
	Open []byte // the page that is being filled
	// The store has the pages from First up to Next. Those before Sifted have only what concerns a range that was down.
	First, Sifted, Next uint64
	Untraced            base.Timestamp // of the last commit that named no ranges
	Dropped             []Dropped      // in the order of their marks
}

// Dropped is the last commit of a range that the trail no longer has.
type Dropped struct {
	Mark Mark
	TS   base.Timestamp
}

// Mark stands for a range's span in the trail. It has a checksum of each end, since keys can be long.
type Mark uint64

const markBytes = 8

func sumOfKey(k base.Key) uint32 { return crc32.ChecksumIEEE([]byte(k)) }

// AppendMark adds a range to a [VerdictRequest.Ranges].
func AppendMark(marks []byte, s base.Span) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(marks, sumOfKey(s.Start)), sumOfKey(s.End))
}

// Bounds finds the marks of some ranges, and of the halves that they may have split into.
type Bounds struct{ starts, ends map[uint32]bool }

// BoundsOf returns those of some spans.
func BoundsOf(spans ...base.Span) Bounds {
	b := Bounds{map[uint32]bool{}, map[uint32]bool{}}
	for _, s := range spans {
		b.starts[sumOfKey(s.Start)], b.ends[sumOfKey(s.End)] = true, true
	}
	return b
}

func (b Bounds) has(m Mark) bool { return b.starts[uint32(m>>32)] || b.ends[uint32(m&(1<<32-1))] }

func (b Bounds) reachedBy(t Traced) bool {
	for mark := range t.marks {
		if b.has(mark) {
			return true
		}
	}
	return false
}

// Traced is one commit of the trail.
type Traced struct {
	TS     base.Timestamp
	Serial uint64 // of its attempt. Each coordinator begins at a random one.
	ranges []byte
}

// Several reports whether it wrote to more than one range.
func (t Traced) Several() bool { return len(t.ranges) > markBytes }

func (t Traced) marks(yield func(Mark) bool) {
	for mark := range slices.Chunk(t.ranges, markBytes) {
		if !yield(Mark(binary.BigEndian.Uint64(mark))) {
			return
		}
	}
}

// appendTo adds it to a page: its timestamp, its serial, the length of its marks as a varint, and those.
func (t Traced) appendTo(page []byte) []byte {
	page = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(page, uint64(t.TS)), t.Serial)
	return append(binary.AppendUvarint(page, uint64(len(t.ranges))), t.ranges...)
}

func tracedIn(page []byte) iter.Seq[Traced] {
	return func(yield func(Traced) bool) {
		for rest := page; len(rest) > 0; {
			length, n := binary.Uvarint(rest[16:])
			marks := rest[16+n:]
			if !yield(Traced{base.Timestamp(binary.BigEndian.Uint64(rest)), binary.BigEndian.Uint64(rest[8:]), marks[:length]}) {
				return
			}
			rest = marks[length:]
		}
	}
}

func trailKey(page uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(trailSpace), page))
}

// trace notes a commit, before that is the [Verdicts.Highest].
func (m *Machine) trace(v ranges.Verdict, marks []byte) {
	switch {
	case len(marks) == 0 && m.Trail != nil:
		m.Trail.Untraced = v.TS
		return
	case len(marks) == 0:
		return
	case m.Trail == nil:
		m.Trail = &Trail{Untraced: m.Verdicts.Highest}
	}
	t := m.Trail
	t.Open = (Traced{v.TS, v.Txn.Serial, marks}).appendTo(t.Open)
	if len(t.Open) >= trailPageBytes {
		m.store.Set(trailKey(t.Next), t.Open)
		t.Open, t.Next = nil, t.Next+1
	}
}

// SiftTrail drops the commits in the pages before one, but for those of some ranges.
type SiftTrail struct {
	Before uint64
	Keep   []base.RangeID
}

func (m *Machine) siftTrail(s *SiftTrail) {
	t := m.Trail
	if t == nil {
		return
	}
	var all, kept []base.Span
	for _, r := range m.Ranges {
		all = append(all, r.Descriptor.Span)
		if slices.Contains(s.Keep, r.Descriptor.ID) {
			kept = append(kept, r.Descriptor.Span)
		}
	}
	from, keep, dropped := t.Sifted, BoundsOf(kept...), map[Mark]base.Timestamp{}
	t.Sifted = max(t.Sifted, min(s.Before, t.Next))
	if len(kept) == 0 {
		from, t.First = t.First, t.Sifted
	}
	for _, d := range t.Dropped {
		dropped[d.Mark] = d.TS
	}
	for page := from; page < t.Sifted; page++ {
		m.siftPage(trailKey(page), keep, dropped)
	}
	mapped, recovering := BoundsOf(all...), slices.ContainsFunc(m.Catalog.Recoveries, func(r Recovery) bool { return !r.Done })
	t.Dropped = nil
	for mark, ts := range dropped {
		if recovering || mapped.has(mark) { // a recovery may have joined some ranges in the map
			t.Dropped = append(t.Dropped, Dropped{mark, ts})
		}
	}
	slices.SortFunc(t.Dropped, func(a, b Dropped) int { return cmp.Compare(a.Mark, b.Mark) })
}

func (m *Machine) siftPage(key string, keep Bounds, dropped map[Mark]base.Timestamp) {
	var left []byte
	page := m.store.Get(key)
	for commit := range tracedIn(page) {
		if keep.reachedBy(commit) {
			left = commit.appendTo(left)
		} else if commit.Several() {
			for mark := range commit.marks {
				dropped[mark] = max(dropped[mark], commit.TS)
			}
		}
	}
	switch {
	case len(left) == len(page):
	case len(left) == 0:
		m.store.Delete(key)
	default:
		m.store.Set(key, left)
	}
}

// ReadTrail returns the commits of some ranges in the first page from one on, and the page at which to go on, or zero at the end.
func (m *Machine) ReadTrail(of Bounds, from uint64) (commits []Traced, next uint64) {
	t := m.Trail
	if t == nil {
		return nil, 0
	}
	page := t.Open
	from = max(from, t.First)
	if from < t.Next {
		page, next = m.store.Get(trailKey(from)), from+1
	}
	for commit := range tracedIn(page) {
		if of.reachedBy(commit) {
			commit.ranges = slices.Clone(commit.ranges)
			commits = append(commits, commit)
		}
	}
	return commits, next
}

// TrailLacks returns a timestamp above which the trail has every commit that some ranges shared with another.
func (m *Machine) TrailLacks(of Bounds) base.Timestamp {
	if m.Trail == nil {
		return m.Verdicts.Highest
	}
	last := m.Trail.Untraced
	for _, d := range m.Trail.Dropped {
		if of.has(d.Mark) {
			last = max(last, d.TS)
		}
	}
	return last
}
