package store

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store/runs"
)

// Frozen looks records up as they were at one moment. A [View] reads every file that may have a key, but
// this stops at the newest that does, so it finds what has been written over a bad block.
type Frozen struct {
	store    *Store
	snapshot *pebble.Snapshot
	runs     *runs.Reader
}

// Freeze keeps compactions from dropping what is replaced until the result is closed.
func (s *Store) Freeze() *Frozen {
	reader := s.runs.NewReader()
	snapshot := s.db.NewSnapshot()
	reader.Fix()
	return &Frozen{s, snapshot, reader}
}

// Get returns a record or nil. It fails only for a bad block of a store that is known to be damaged.
func (f *Frozen) Get(key string) ([]byte, error) { return f.store.tryLoadFrom(f.snapshot, key) }

// Close releases it.
func (f *Frozen) Close() {
	f.store.check(f.snapshot.Close())
	f.runs.Close()
}

// FrozenFiles is a [Frozen] that can also read on past a bad block. It is not safe for concurrent use.
type FrozenFiles struct {
	*Frozen
	before  pebble.SeqNum
	flushed bool
}

// FreezeFiles is [Store.Freeze] for a [FrozenFiles].
func (s *Store) FreezeFiles() *FrozenFiles {
	for { // Pebble does not tell a snapshot's sequence number
		before, frozen := s.nextSeqNum(), s.Freeze()
		if s.nextSeqNum() == before {
			return &FrozenFiles{Frozen: frozen, before: pebble.SeqNum(before)}
		}
		frozen.Close()
	}
}

// scanUpToHole yields some first records of an interval, none of which a bad block can hide. It returns the key at which to go on, or "" if it got no further.
func (f *FrozenFiles) scanUpToHole(in statemachine.Interval, yield func(key, value []byte) bool) (next string) {
	if in.Start >= in.End {
		return in.End
	}
	if space := in.Start[:1]; !strings.Contains(tableSpaces, space) { // see [Import.ReplaceSpace]
		return ""
	}
	if _, first := f.store.readEachFile(statemachine.Only(in.Start), 0); len(first.Tainted) > 0 { // which spares a flush
		return ""
	}
	page, _ := f.Page(in, 1<<20)
	for _, hole := range page.Tainted {
		page.Next = min(page.Next, hole.Start)
	}
	for i, key := range page.Keys {
		if key >= page.Next || !yield([]byte(key), page.Values[i]) {
			break
		}
	}
	if page.Next <= in.Start {
		return ""
	}
	return page.Next
}

const tableSpaces = statemachine.RowSpace + statemachine.HistorySpace + statemachine.RepeatSpace + statemachine.PieceSpace

// Page is like [Buffer.Page], but has only the records that are certain. It also returns those that a bad block may have replaced.
func (f *FrozenFiles) Page(in statemachine.Interval, bytes int) (_ Page, uncertain map[string][]byte) {
	if !f.flushed {
		f.store.Flush()
		f.flushed = true
	}
	return f.store.mergeFilesLike(merger{in: in, before: f.before}, bytes).certain()
}

// findPatched returns a row that a lookup has failed at, or nil unless it is certain. On its way from a patch to the base,
// Pebble may go into a bad block that has neither.
func (s *Store) findPatched(key string) []byte {
	if page, _ := s.mergeFiles(statemachine.Only(key), math.MaxInt).certain(); len(page.Keys) == 0 { // which spares a flush
		return nil
	}
	files := s.FreezeFiles()
	defer files.Close()
	if page, _ := files.Page(statemachine.Only(key), math.MaxInt); len(page.Keys) > 0 {
		return page.Values[0]
	}
	return nil
}

// certain divides the result as [FrozenFiles.Page] does.
func (m *merger) certain() (_ Page, uncertain map[string][]byte) {
	records, page := m.result()
	uncertain = map[string][]byte{}
	maps.DeleteFunc(records, func(key string, value []byte) bool {
		if !covers(page.Tainted, key) || !slices.ContainsFunc(m.tainted, func(bad dated) bool { return bad.Contains(key) && bad.seq >= page.seqs[key] }) {
			return false
		}
		uncertain[key] = value
		return true
	})
	return page.with(records), uncertain
}
