package ranges

import (
	"cmp"
	"slices"
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Settled is the part of a range's [State] that no write changes: the pins that are ready, and the buckets that cannot grow.
// Forty instants make up to 820 buckets, of which 40 can grow, so this is most of the state.
type Settled struct {
	Pins    []Pin
	Buckets []Bucket
}

// Layers implements [statemachine.Layered].
func (r *Range) Layers() (changing, settled []byte) {
	s := r.gather()
	first, end := r.growingBuckets()
	if !r.settled {
		ready := filter(s.Pins, func(p Pin) bool { return p.Ready })
		settled, r.settled = statemachine.Encode(nil, &Settled{ready, slices.Concat(s.Buckets[:first], s.Buckets[end:])}), true
	}
	s.Pins, s.Buckets, s.Layered = filter(s.Pins, func(p Pin) bool { return !p.Ready }), s.Buckets[first:end], true
	return statemachine.Encode(nil, &s), settled
}

// growingBuckets returns the indexes between which writes can add to buckets, or add buckets. A write is later than
// every ready pin, so the newest pin that sees the version that it replaces is the last ready one, or one after that.
func (r *Range) growingBuckets() (first, end int) {
	var lastReady, last base.Timestamp
	for _, p := range r.state.Pins {
		last = p.TS
		if p.Ready {
			lastReady = p.TS
		}
	}
	buckets := r.state.Buckets
	return sort.Search(len(buckets), func(i int) bool { return buckets[i].Newest >= lastReady }),
		sort.Search(len(buckets), func(i int) bool { return buckets[i].Newest > last })
}

// pinsChanged must follow the arming, readying or ending of a pin, and a split.
func (r *Range) pinsChanged() { r.settled, r.bucketSums = false, nil }

func decodeState(encoded []byte) (s State, err error) {
	rest, err := s.UnmarshalMsg(encoded)
	if err != nil || !s.Layered {
		return s, err
	}
	var settled Settled
	if _, err := settled.UnmarshalMsg(rest); err != nil {
		return s, err
	}
	s.Pins, s.Buckets, s.Layered = append(s.Pins, settled.Pins...), append(s.Buckets, settled.Buckets...), false
	slices.SortFunc(s.Pins, func(a, b Pin) int { return cmp.Compare(a.TS, b.TS) })
	slices.SortFunc(s.Buckets, compareBuckets)
	return s, nil
}
