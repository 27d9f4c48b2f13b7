package store

import (
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A bucket has files of its own from a 64th of the store's unit, which is 1 MiB. Forty instants then have at most
// 820 MiB in buckets that share files, and that bounds what any release makes the store rewrite.
const largeBucketPart = 64

// bucketSizes knows which buckets of the common shelf are large enough for files of their own, which are unlinked unread when the bucket ends.
// It affects only where files end, so it need not be exact.
type bucketSizes struct {
	least int64 // bytes of a large bucket

	mu      sync.Mutex
	written map[string]int64 // by prefix
	large   []string         // in order
	checked int              // how many were left when the empty ones were last forgotten
}

func (b *bucketSizes) add(prefix string, bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	prefix = strings.Clone(prefix) // it is part of a longer key
	before := b.written[prefix]
	b.written[prefix] += bytes
	if before < b.least && before+bytes >= b.least {
		i, _ := slices.BinarySearch(b.large, prefix)
		b.large = slices.Insert(b.large, i, prefix)
	}
}

// addWrites counts a batch, whose keys are in order.
func (b *bucketSizes) addWrites(writes []keyedWrite) {
	for i := 0; i < len(writes); {
		prefix, shelved := statemachine.BucketOf(writes[i].key)
		if !shelved {
			i++
			continue
		}
		bytes := 0
		for ; i < len(writes) && strings.HasPrefix(writes[i].key, prefix); i++ {
			bytes += len(writes[i].value)
		}
		b.add(prefix, int64(bytes))
	}
}

func (b *bucketSizes) forget(prefix string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.written, prefix)
	if i, found := slices.BinarySearch(b.large, prefix); found {
		b.large = slices.Delete(b.large, i, i+1)
	}
}

// fileEnd returns the key before which a file that begins at start must end. No file mixes kinds of record,
// or a large bucket with another, so that history goes by deleting files, and not by rewriting them.
func (b *bucketSizes) fileEnd(start string) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	end := spaceOf(start[0]).End
	switch i := sort.Search(len(b.large), func(i int) bool { return start < statemachine.WholeBucket(b.large[i]).End }); {
	case i == len(b.large):
		return end
	case start < b.large[i]:
		return min(end, b.large[i])
	default:
		return statemachine.WholeBucket(b.large[i]).End
	}
}

// measureBuckets counts the buckets that an earlier process wrote. Each large one begins a file.
func (s *Store) measureBuckets() {
	levels, err := s.db.SSTables()
	s.check(err)
	for _, table := range slices.Concat(levels...) {
		if prefix, shelved := statemachine.BucketOf(string(table.Smallest.UserKey)); shelved {
			s.buckets.add(prefix, int64(table.Size))
		}
	}
}

// forgetEmptyBuckets looks at all the buckets whenever their number has doubled.
func (s *Store) forgetEmptyBuckets() {
	const few = 64
	b := &s.buckets
	var all []string
	b.mu.Lock()
	if len(b.written) > 2*b.checked+few {
		all = slices.Sorted(maps.Keys(b.written))
	}
	b.mu.Unlock()
	if all == nil {
		return
	}
	view := s.View()
	defer view.Close()
	for _, prefix := range all {
		if in := statemachine.WholeBucket(prefix); view.firstKey(in) == in.End {
			b.forget(prefix)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.checked = len(b.written)
}
