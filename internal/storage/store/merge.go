package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Patches are Pebble's merge operands. A merge never fails, because a compaction may meet patches that have rightly lost their base:
// Pebble drops a file that a range deletion covers, and may compact the files between those two before the deletion has come down to them.
// A merge is not told whether it serves a compaction. So it gives a row that is marked as broken, and every read of a row must call [checkRow].

// patchMerger keeps the default's name, which the files of earlier releases have, and which Pebble compares.
var patchMerger = &pebble.Merger{
	Name: pebble.DefaultMerger.Name,
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		m := spareMerges.Get().(*merge)
		return m, m.MergeOlder(value)
	},
}

// merge gathers the values of one row. A scan makes one for each row that has a patch, so they are used again.
type merge struct {
	values chain
	memory []byte // of those, and of the result
}

var spareMerges = sync.Pool{New: func() any { return new(merge) }}

// mostSpareMergeBytes keeps a few long rows from holding memory for good.
const mostSpareMergeBytes = 64 << 10

func (m *merge) clone(value []byte) []byte {
	m.memory = append(m.memory, value...)
	return m.memory[len(m.memory)-len(value):]
}

// MergeNewer implements [pebble.ValueMerger].
func (m *merge) MergeNewer(value []byte) error {
	m.values = slices.Insert(m.values, 0, m.clone(value))
	return nil
}

// MergeOlder implements [pebble.ValueMerger].
func (m *merge) MergeOlder(value []byte) error {
	m.values = append(m.values, m.clone(value))
	return nil
}

// Finish implements [pebble.ValueMerger].
func (m *merge) Finish(includesBase bool) (merged []byte, _ io.Closer, _ error) {
	m.memory, merged = m.values.appendMerged(m.memory, includesBase)
	return merged, m, nil
}

// Close is called once the result is no longer used.
func (m *merge) Close() error {
	if cap(m.memory) <= mostSpareMergeBytes {
		m.values, m.memory = m.values[:0], m.memory[:0]
		spareMerges.Put(m)
	}
	return nil
}

var errBrokenRow = fmt.Errorf("%w: a row's patch does not fit its base", errBadBlock)

// checkRow takes a record of any kind that Pebble has returned. A broken row counts as one in a bad block.
func checkRow(key, value []byte) error {
	if isBroken(value) && key[0] == statemachine.RowSpace[0] {
		return fmt.Errorf("%w, at the key %q", errBrokenRow, key)
	}
	return nil
}

// valueAt returns the record at which an iterator stands.
func valueAt(iter *pebble.Iterator) ([]byte, error) {
	value, err := iter.ValueAndErr()
	if err != nil {
		return nil, err
	}
	return value, checkRow(iter.Key(), value)
}

// brokenStepBytes is how much one iterator reads, since that keeps files from being deleted.
const brokenStepBytes = 1 << 20

// BrokenRows returns those of an interval. No scrub finds them, since their blocks are sound. It calls pace after each step.
func (s *Store) BrokenRows(in statemachine.Interval, pace func(bytes int) error) (broken []statemachine.Interval, _ error) {
	for in = clip(in, spaceOf(statemachine.RowSpace[0])); in.Start < in.End; {
		iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte(in.Start), UpperBound: []byte(in.End)})
		s.check(err)
		read := 0
		for iter.First(); iter.Valid() && read < brokenStepBytes; iter.Next() {
			value, err := valueAt(iter)
			if errors.Is(err, errBrokenRow) {
				broken = append(broken, statemachine.Only(string(iter.Key())))
			}
			read += len(iter.Key()) + len(value)
		}
		in.Start = in.End
		if iter.Valid() {
			in.Start = string(iter.Key())
		}
		if err := errors.Join(iter.Close(), pace(read)); err != nil {
			return nil, err
		}
	}
	return broken, nil
}
