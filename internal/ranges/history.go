package ranges

import (
	"cmp"
	"slices"
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/machine"
)

//msgp:vartuple Bucket

// Bucket holds the replaced versions that are seen by just the pins from Oldest to Newest.
// They all become useless at once, when the last of those pins ends, so releasing
// them costs one range deletion however many there are.
type Bucket struct {
	Oldest, Newest base.Timestamp
	// Bytes is the size of the versions as NDJSON. A split leaves the count with the left
	// half: every pin in the bucket has both halves in one section, so they go together.
	Bytes int64
}

func (b Bucket) prefix() string {
	key := make([]byte, 0, len(machine.HistorySpace)+2*timestampLen)
	return string(appendTimestamp(appendTimestamp(append(key, machine.HistorySpace...), b.Newest), b.Oldest))
}

func (b Bucket) seenAt(ts base.Timestamp) bool { return b.Oldest <= ts && ts <= b.Newest }

func compareBuckets(a, b Bucket) int {
	return cmp.Or(cmp.Compare(a.Newest, b.Newest), cmp.Compare(a.Oldest, b.Oldest))
}

// firstPinFrom returns the index of the first pin at or above ts.
func (r *Range) firstPinFrom(ts base.Timestamp) int {
	return sort.Search(len(r.state.Pins), func(i int) bool { return r.state.Pins[i].TS >= ts })
}

// keep copies a version that is replaced at ts to history, if any pin can see it.
func (r *Range) keep(key base.Key, old Version, ts base.Timestamp, bytes int64) {
	seers := r.state.Pins[r.firstPinFrom(old.TS):r.firstPinFrom(ts)]
	if len(seers) == 0 {
		return
	}
	bucket := Bucket{Oldest: seers[0].TS, Newest: seers[len(seers)-1].TS}
	i, found := slices.BinarySearchFunc(r.state.Buckets, bucket, compareBuckets)
	if !found {
		r.state.Buckets = slices.Insert(r.state.Buckets, i, bucket)
	}
	r.state.Buckets[i].Bytes += bytes
	r.store.Set(bucket.prefix()+string(key), old.encode())
}

func (r *Range) dropUnseenBuckets() {
	r.state.Buckets = slices.DeleteFunc(r.state.Buckets, func(b Bucket) bool {
		if i := r.firstPinFrom(b.Oldest); i < len(r.state.Pins) && b.seenAt(r.state.Pins[i].TS) {
			return false
		}
		r.drop(b.prefix())
		return true
	})
}
