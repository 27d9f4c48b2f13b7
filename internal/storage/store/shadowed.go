package store

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Shadowed returns, in order, those of a [Buffer.Page]'s rows that a bad block may have replaced or deleted. A block's bounds can span
// a whole range, so it asks the filter of the block's file, which passes about one key in a hundred that the file never had.
func (b *Buffer) Shadowed(page Page) []string {
	if len(page.Tainted) == 0 {
		return nil
	}
	written := map[string]bool{}
	for _, w := range b.sorted(func(key string) bool { return covers(page.Tainted, key) }) {
		written[w.key] = true
	}
	return b.store.shadowed(slices.DeleteFunc(slices.Clone(page.Keys), func(key string) bool { return written[key] }), page)
}

// shadowed returns the keys for which some file has, or may have, a later version than a page. That may be in a sound block,
// since a page passes over the rest of a file whose index it cannot read. It reuses keys, which are in order.
func (s *Store) shadowed(keys []string, page Page) []string {
	keys = slices.DeleteFunc(keys, func(key string) bool { return key[:1] != statemachine.RowSpace || !covers(page.Tainted, key) })
	levels, err := s.db.SSTables()
	s.check(err)
	latest := map[string]pebble.SeqNum{}
	for _, t := range slices.Concat(levels...) {
		bounds := boundsOf(t)
		first, _ := slices.BinarySearch(keys, bounds.Start)
		end, _ := slices.BinarySearch(keys, bounds.End)
		s.probe(t, keys[first:end], latest)
	}
	return slices.DeleteFunc(keys, func(key string) bool {
		seq, read := page.seqs[key]
		return read && latest[key] <= seq
	})
}

// probe raises the sequence numbers of some keys: to that of the version which a file has, or to the highest that it may have in a bad block.
func (s *Store) probe(t pebble.SSTableInfo, keys []string, latest map[string]pebble.SeqNum) {
	if len(keys) == 0 {
		return
	}
	var iter sstable.Iterator
	if reader, err := s.openTable(context.Background(), s.rereading(), tableName(t)); err == nil {
		defer reader.Close()
		if opened, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles); err == nil {
			defer opened.Close()
			if eachDeletion(context.Background(), reader, 0, func(statemachine.Interval, pebble.SeqNum) {}) == nil { // no filter says what those had cleared
				iter = opened
			}
		}
	}
	for _, key := range keys {
		if iter != nil {
			if kv := iter.SeekPrefixGE([]byte(key), []byte(key), 0); kv != nil && string(kv.K.UserKey) == key {
				latest[key] = max(latest[key], kv.SeqNum(), t.SmallestSeqNum)
			}
		}
		if iter == nil || iter.Error() != nil {
			latest[key] = max(latest[key], t.LargestSeqNum)
		}
	}
}
