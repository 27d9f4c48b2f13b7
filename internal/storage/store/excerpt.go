package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Excerpt fixes some rows as they are now, without the disk. Any goroutine may then read them, and one must, exactly once.
func (b *Buffer) Excerpt(of statemachine.Selection) statemachine.Records {
	if of.Keys != nil {
		return b.excerptOfKeys(of.Keys)
	}
	s, cleared := b.store, b.cleared
	s.pacer.noteRequest()
	iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte(of.Start), UpperBound: []byte(of.End)})
	s.check(err)
	first, next := iter.First, iter.Next
	if of.Descending {
		first, next = iter.Last, iter.Prev
	}
	return statemachine.Records(func(yield func(key, value []byte) bool) (err error) {
		defer func() { err = s.onlyBadBlock(errors.Join(err, iter.Close())) }()
		yield = skipping(cleared, yield)
		for ok := first(); ok; ok = next() {
			if value, err := valueAt(iter); err != nil || !yield(iter.Key(), value) {
				return err
			}
		}
		return nil
	}).Under(b.changesIn(of), of.Descending)
}

// changesIn returns as many of the buffered rows as a reader of the selection can reach, in its order.
func (b *Buffer) changesIn(of statemachine.Selection) (changes []statemachine.Record) {
	all := b.rowOrder.sorted(b.writes)
	first, _ := slices.BinarySearch(all, of.Start)
	end, _ := slices.BinarySearch(all, of.End)
	keys, rows := slices.All(all[first:end]), 0
	if of.Descending {
		keys = slices.Backward(all[first:end])
	}
	for _, key := range keys {
		w := b.writes[key]
		if covers(b.cleared[w.after:], key) {
			continue
		}
		changes = append(changes, statemachine.Record{Key: key, Value: w.value})
		if w.value != nil {
			rows++
		}
		if rows == of.Most {
			break
		}
	}
	return changes
}

func (b *Buffer) excerptOfKeys(keys []string) statemachine.Records {
	values, known := make([][]byte, len(keys)), make([]bool, len(keys))
	var frozen *Frozen
	for i, key := range keys {
		values[i], known[i] = b.Cached(key)
		if !known[i] && frozen == nil {
			frozen = b.store.Freeze()
		}
	}
	return func(yield func(key, value []byte) bool) (err error) {
		if frozen != nil {
			defer frozen.Close()
		}
		for i, key := range keys {
			if !known[i] {
				values[i], err = frozen.Get(key)
			}
			if err != nil || values[i] != nil && !yield([]byte(key), values[i]) {
				break
			}
		}
		return err
	}
}

// rowOrder lists a buffer's rows from its first excerpt on. It leaves the sorting to the next excerpt, so that writes do not pay for it.
type rowOrder struct {
	kept    bool
	keys    []string
	inOrder int // how many of the first keys
}

func (o *rowOrder) add(key string) {
	if o.kept && key[:1] == statemachine.RowSpace {
		o.keys = append(o.keys, key)
	}
}

func (o *rowOrder) sorted(writes map[string]write) []string {
	if !o.kept {
		o.kept = true
		for key := range writes {
			o.add(key)
		}
	}
	end := o.inOrder
	for before, key := range slices.Backward(slices.Sorted(slices.Values(o.keys[end:]))) {
		at, _ := slices.BinarySearch(o.keys[:end], key)
		copy(o.keys[at+before+1:], o.keys[at:end])
		o.keys[at+before], end = key, at
	}
	o.inOrder = len(o.keys)
	return o.keys
}
