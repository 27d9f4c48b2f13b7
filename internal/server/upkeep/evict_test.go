package upkeep

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

type pins = []base.Timestamp

func seenBy(oldest, newest base.Timestamp, bytes int64) ranges.Bucket {
	return ranges.Bucket{Oldest: oldest, Newest: newest, Bytes: bytes}
}

func TestOnlyThePinsThatHoldTheExcessEnd(t *testing.T) {
	type rangeWith struct {
		live    pins
		buckets []ranges.Bucket
	}
	small := rangeWith{pins{7, 8}, []ranges.Bucket{seenBy(7, 7, 5), seenBy(8, 8, 5)}}
	apart := rangeWith{pins{1, 2, 3}, []ranges.Bucket{seenBy(1, 1, 20), seenBy(3, 3, 50), seenBy(1, 3, 40)}}
	stalled := rangeWith{pins{1, 2}, []ranges.Bucket{seenBy(1, 2, 6000)}}
	for name, c := range map[string]struct {
		ranges []rangeWith
		excess int64
		want   pins
	}{
		"no excess":                        {[]rangeWith{apart}, 0, nil},
		"one pin is enough":                {[]rangeWith{apart}, 50, pins{3}},
		"two are needed":                   {[]rangeWith{apart}, 51, pins{1, 3}},
		"all are needed":                   {[]rangeWith{apart}, 71, pins{1, 2, 3}},
		"even all are too few":             {[]rangeWith{apart}, 1000, pins{1, 2, 3}},
		"two share all that matters":       {[]rangeWith{stalled, small}, 100, pins{1, 2}},
		"the small ones would do, for now": {[]rangeWith{stalled, small}, 3, pins{1, 2}},
		"one holds more than each of two":  {[]rangeWith{stalled, {pins{9}, []ranges.Bucket{seenBy(9, 9, 4000)}}}, 100, pins{9}},
		"a pin between two has moved on": {[]rangeWith{
			{pins{1, 3}, []ranges.Bucket{seenBy(1, 3, 6000)}}, {pins{1, 2, 3}, []ranges.Bucket{seenBy(1, 3, 50)}},
		}, 100, pins{1, 3}},
	} {
		var h holdings
		for _, r := range c.ranges {
			h.add(r.buckets, r.live)
		}
		must.Equal(t, name, h.toFree(c.excess), c.want)
	}
}

// A node that has been away may replay one night's history before it replays the release of the night before.
func TestHistoryThatReleasedPinsShareEndsNoOtherPin(t *testing.T) {
	var h holdings
	h.add([]ranges.Bucket{seenBy(1, 2, 700)}, nil)
	h.add([]ranges.Bucket{seenBy(3, 4, 700)}, pins{3, 4})
	must.Equal(t, "with 70% of the limit live", h.toFree(h.excess(meta.Budget{Limit: 1000, History: 1400})), nil)
	must.Equal(t, "with 100%", h.toFree(h.excess(meta.Budget{Limit: 700, History: 1400})), pins{3, 4})
}

func TestThePinsThatEndFreeEnoughAndNoneCouldBeSpared(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var h holdings
		for range 1 + random.IntN(4) {
			live := slices.DeleteFunc(pins{1, 2, 3, 4, 5, 6, 7, 8}, func(base.Timestamp) bool { return random.IntN(3) == 0 })
			for range 1 + random.IntN(6) {
				oldest := base.Timestamp(1 + random.IntN(8))
				h.add([]ranges.Bucket{seenBy(oldest, oldest+base.Timestamp(random.IntN(4)), random.Int64N(1000))}, live)
			}
		}
		freedBy := func(ended pins) (bytes int64) {
			for _, s := range h.shares {
				if !slices.ContainsFunc(s.pins, func(ts base.Timestamp) bool { return !slices.Contains(ended, ts) }) {
					bytes += s.bytes
				}
			}
			return bytes
		}
		excess := random.Int64N(h.live + 1)
		ending := h.toFree(excess)
		must.Equal(t, "they free enough", freedBy(ending) >= excess, true)
		for i := range ending {
			must.Equal(t, "one fewer would", freedBy(slices.Delete(slices.Clone(ending), i, i+1)) >= excess, false)
		}
	}
}
