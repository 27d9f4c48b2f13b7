package ranges

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/machine"
)

//msgp:vartuple Bucket

// Shelf is the part of the history space where one range files its new buckets, until it splits.
// No other range has records there, so one deletion can take many neighbouring buckets.
// After a split the buckets stay where they are, and each half has its own keys in them.
type Shelf string

func (s *State) shelf() Shelf {
	return Shelf(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(s.Descriptor.ID)), s.Splits))
}

func (s Shelf) whole() machine.Interval {
	const never = ^base.Timestamp(0)
	return machine.Interval{Start: Bucket{Shelf: s}.prefix(), End: Bucket{Shelf: s, Newest: never}.prefix()}
}

// Bucket holds the replaced versions that no pin after Newest can see. There is one for each pin,
// and it outlasts that pin while an older one is left. A reader filters it by timestamp.
type Bucket struct {
	Newest base.Timestamp
	// Bytes is the size of the versions as NDJSON. Opens is that of the versions, in any bucket,
	// that were written after the bucket before this one. A split leaves both with the left half.
	Bytes, Opens int64
	Shelf        Shelf
	// Unswept is the first key at which it may hold versions that no pin sees; empty if there is none.
	Unswept base.Key
}

// sweepRecords bounds what one command reads, since the range's writes wait behind it.
const sweepRecords = 1000

func (b Bucket) prefix() string {
	key := append(append(make([]byte, 0, 32), machine.HistorySpace...), b.Shelf...)
	return string(appendTimestamp(key, b.Newest))
}

func (b Bucket) seenAt(ts base.Timestamp) bool {
	return ts <= b.Newest
}

// firstPinFrom returns the index of the first pin at or above ts.
func (r *Range) firstPinFrom(ts base.Timestamp) int {
	return sort.Search(len(r.state.Pins), func(i int) bool { return r.state.Pins[i].TS >= ts })
}

func (r *Range) firstBucketFrom(ts base.Timestamp) int {
	return sort.Search(len(r.state.Buckets), func(i int) bool { return r.state.Buckets[i].Newest >= ts })
}

// keep copies a version that is replaced at ts to history, if any pin can see it.
func (r *Range) keep(key base.Key, old Version, ts base.Timestamp, bytes int64) {
	seers := r.state.Pins[r.firstPinFrom(old.TS):r.firstPinFrom(ts)]
	if len(seers) == 0 {
		return
	}
	b := &r.state.Buckets[r.firstBucketFrom(seers[len(seers)-1].TS)]
	b.Bytes += bytes
	r.state.Buckets[r.firstBucketFrom(old.TS)].Opens += bytes
	r.store.Set(b.prefix()+string(key), old.encode())
}

// markUnswept marks the buckets whose versions the pin at ts may be the last to see.
func (r *Range) markUnswept(ts base.Timestamp) {
	for i := r.firstBucketFrom(ts); i < len(r.state.Buckets); i++ {
		b := &r.state.Buckets[i]
		if b.Newest > ts && r.pin(b.Newest) != nil {
			return
		}
		b.Unswept = r.span().Start
	}
}

// dropUnseenBuckets drops the buckets that are older than every pin.
func (r *Range) dropUnseenBuckets() {
	n := len(r.state.Buckets)
	if len(r.state.Pins) > 0 {
		n = r.firstBucketFrom(r.state.Pins[0].TS)
	}
	var open int64
	for _, b := range r.state.Buckets[:n] {
		open += b.Opens - b.Bytes
		r.drop(b.prefix())
	}
	if r.state.Buckets = r.state.Buckets[n:]; len(r.state.Buckets) > 0 {
		r.state.Buckets[0].Opens += open
	}
}

func unswept(b Bucket) bool { return b.Unswept != "" }

// sweep deletes some of the versions that no pin sees, one by one.
func (r *Range) sweep() {
	for budget := sweepRecords; budget > 0; budget-- {
		i := slices.IndexFunc(r.state.Buckets, unswept)
		if i < 0 {
			return
		}
		b := &r.state.Buckets[i]
		prefix, seer := b.prefix(), r.state.Pins[r.firstPinFrom(b.Newest+1)-1].TS
		rest := within(prefix, base.Span{Start: max(b.Unswept, r.span().Start), End: r.span().End})
		if b.Unswept = ""; rest.Start >= rest.End {
			continue
		}
		var unseen []string
		r.store.Scan(rest.Start, rest.End, func(key, value []byte) bool {
			if budget--; budget < 0 {
				b.Unswept = base.Key(key[len(prefix):])
			} else if v := decodeVersion(value); v.TS > seer {
				bytes := r.table.Measure(v.Row).In[base.NDJSON].Bytes
				b.Bytes -= bytes
				r.state.Buckets[r.firstBucketFrom(v.TS)].Opens -= bytes
				unseen = append(unseen, string(key))
			}
			return budget >= 0
		})
		for _, key := range unseen {
			r.store.Delete(key)
		}
	}
}

// historyIntervals returns the parts of the store that hold this range's history.
func (r *Range) historyIntervals() []machine.Interval {
	own := r.state.shelf()
	all := []machine.Interval{own.whole()}
	for _, b := range r.state.Buckets {
		if b.Shelf != own {
			all = append(all, within(b.prefix(), r.span()))
		}
	}
	return all
}
