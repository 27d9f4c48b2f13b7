package upkeep

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// holdings is a node's history, divided by which live pins need it. All of its sizes are estimates of disk: see [weigh].
type holdings struct {
	shares  map[shareKey]*share
	live    int64 // in the shares
	leaving int64 // needed only by pins that have been released, but that a range has yet to drop
}

// shareKey names a run within a list of pins. Most ranges of a table have the same list.
type shareKey struct {
	list       string
	first, end int
}

// share is history that goes once all of its pins have ended, and no sooner.
type share struct {
	pins  []base.Timestamp
	bytes int64
}

// add counts a range's buckets, given those of its pins that are live, oldest first.
func (h *holdings) add(buckets []ranges.Bucket, live []base.Timestamp) {
	if h.shares == nil {
		h.shares = map[shareKey]*share{}
	}
	list := fmt.Sprint(live)
	for _, b := range buckets {
		first := sort.Search(len(live), func(i int) bool { return live[i] >= b.Oldest })
		end := sort.Search(len(live), func(i int) bool { return live[i] > b.Newest })
		switch key := (shareKey{list, first, end}); {
		case first == end:
			h.leaving += b.Bytes
		case b.Bytes > 0:
			if h.shares[key] == nil {
				h.shares[key] = &share{pins: live[first:end]}
			}
			h.shares[key].bytes += b.Bytes
			h.live += b.Bytes
		}
	}
}

// toFree returns pins whose end frees some bytes, or all that there are. None of them could be spared.
//
// Pins that are close together share nearly all of their history, so what each holds alone says little.
// The search starts by ending every pin, and spares one after another for as long as the rest free enough.
// It tries first the pin with the least claim on what would be freed, where a share is divided equally among its pins.
func (h *holdings) toFree(bytes int64) (ending []base.Timestamp) {
	claims, sharesOf := map[base.Timestamp]int64{}, map[base.Timestamp][]*share{}
	for _, s := range h.shares {
		for _, ts := range s.pins {
			claims[ts], sharesOf[ts] = claims[ts]+s.bytes/int64(len(s.pins)), append(sharesOf[ts], s)
		}
	}
	surplus, kept := max(h.live-bytes, 0), map[*share]bool{}
	for untried := slices.Collect(maps.Keys(claims)); len(untried) > 0; {
		ts := slices.MinFunc(untried, func(a, b base.Timestamp) int { return cmp.Or(cmp.Compare(claims[a], claims[b]), cmp.Compare(b, a)) })
		untried = slices.DeleteFunc(untried, func(other base.Timestamp) bool { return other == ts })
		atStake, cost := slices.DeleteFunc(sharesOf[ts], func(s *share) bool { return kept[s] }), int64(0)
		for _, s := range atStake {
			cost += s.bytes
		}
		if cost > surplus {
			ending = append(ending, ts)
			continue
		}
		surplus -= cost
		for _, s := range atStake {
			kept[s] = true
			for _, other := range s.pins {
				claims[other] -= s.bytes / int64(len(s.pins))
			}
		}
	}
	slices.Sort(ending)
	return ending
}
