package replay

import (
	"iter"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// Unsure is a row of which a replica cannot tell what it has become.
type Unsure struct {
	Key string
	// Versions has records that it may have, in the order of the log. It may also be absent.
	Versions [][]byte
	// Last is the index of the last entry that asks to write it, or zero if the log has none.
	Last uint64
}

// certainty is what a replica has in common with its [Result.Parts].
type certainty struct {
	unsure map[string][][]byte
	taints []statemachine.Interval // which cover those
	beyond []string                // those that are written in the log of a range whose split was skipped
}

// history is what a log says of how a replica that lags differs from this one.
type history struct {
	marks []raftlog.Position // see [Result.Marks]
	last  map[string]uint64  // see [Unsure]
}

func historyOf(start raftlog.Position, entries iter.Seq[raftpb.Entry], guessing statemachine.Guessing) history {
	h := history{[]raftlog.Position{start, start}, map[string]uint64{}}
	for e := range entries {
		h.marks = Mark(h.marks, &e)
		for _, key := range guessing.Rows(wire.Command(&e)) {
			h.last[key] = e.Index
		}
	}
	return h
}

// Mark adds the next entry to the marks of a log.
func Mark(marks []raftlog.Position, e *raftpb.Entry) []raftlog.Position {
	if marks[len(marks)-1].Term != e.Term {
		marks = append(marks, raftlog.Position{Term: e.Term})
	}
	marks[len(marks)-1].Index = e.Index
	return marks
}

// Marks returns the entry after which the log begins, and then the last entry of each of its terms.
func (m *Result) Marks() []raftlog.Position { return m.history.marks }

// Guessed yields in order the rows that the log may have written, each with some versions that it may have.
func (m *Result) Guessed(yield func(key string, versions [][]byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(m.unsure)) {
		if !yield(key, m.unsure[key]) {
			return
		}
	}
}

// Sift is [Result.Page] for a recovery. The unsure rows come apart from the page, whose taints are only those of the bad blocks themselves.
// A row that a bad block may hide counts as unsure if the log names it.
func (m *Result) Sift(in statemachine.Interval) (page store.Page, unsure []Unsure) {
	all := m.unsaved.Page(in, wire.PageBytes)
	all.Shadowed = m.unsaved.Shadowed(all)
	keys, absent := m.unsureIn(in.Start, all)
	page = store.Page{Tainted: all.Tainted, Deleted: slices.Sorted(slices.Values(append(absent, all.Deleted...))), Next: all.Next}
	room := wire.PageBytes
	for _, key := range keys {
		if room <= 0 {
			page.Next = key
			break
		}
		u := Unsure{key, m.unsure[key], m.history.last[key]}
		if i, found := slices.BinarySearch(all.Keys, key); found && !slices.ContainsFunc(u.Versions, func(v []byte) bool { return slices.Equal(v, all.Values[i]) }) {
			u.Versions = slices.Concat(all.Values[i:i+1], u.Versions) // from beneath a bad block
		}
		unsure, room = append(unsure, u), room-len(key)
		for _, version := range u.Versions {
			room -= len(version)
		}
	}
	for i, key := range all.Keys {
		if key < page.Next && !has(keys, key) {
			page.Keys, page.Values = append(page.Keys, key), append(page.Values, all.Values[i])
			if has(all.Shadowed, key) {
				page.Shadowed = append(page.Shadowed, key)
			}
		}
	}
	return page, unsure
}

// unsureIn returns in order the keys of a page's unsure rows. It also returns those that the log names, and that no bad block's filter lets pass.
func (m *Result) unsureIn(start string, page store.Page) (keys, absent []string) {
	keys = m.unsaved.Shadowed(page.Deletions()) // a bad block may have written them again
	keys = slices.AppendSeq(keys, maps.Keys(m.unsure))
	for _, hidden := range statemachine.Union(slices.Clone(page.Tainted)) {
		for key := range m.history.last {
			if key < hidden.Start || key >= hidden.End || has(page.Deleted, key) || has(page.Keys, key) && !has(page.Shadowed, key) {
				continue
			}
			if value, err := m.unsaved.TryGet(key); value == nil && err == nil {
				absent = append(absent, key)
			} else {
				keys = append(keys, key)
			}
		}
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return key < start || key >= page.Next })
	slices.Sort(keys)
	return slices.Compact(keys), absent
}

func has(sorted []string, key string) bool {
	_, found := slices.BinarySearch(sorted, key)
	return found
}
