package load

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
)

// maxRuns bounds the quadratic work of [keyIndex.order].
const maxRuns = 1024

// keySpan is the least and the greatest of some keys. Its zero value is empty.
type keySpan struct{ first, last []byte }

// include widens s. It copies key, so that s keeps no chunk alive.
func (s *keySpan) include(key []byte) {
	if len(key) == 0 {
		return
	}
	if s.first == nil || bytes.Compare(key, s.first) < 0 {
		s.first = append(s.first[:0], key...)
	}
	if bytes.Compare(key, s.last) > 0 {
		s.last = append(s.last[:0], key...)
	}
}

func (s keySpan) overlaps(o keySpan) bool {
	return bytes.Compare(s.first, o.last) <= 0 && bytes.Compare(o.first, s.last) <= 0
}

// keyIndex is what checking a file learns about its keys.
type keyIndex struct {
	chunks []indexedChunk
}

type indexedChunk struct {
	extent
	keys keySpan
}

func (s *keyIndex) add(b block) {
	c := indexedChunk{extent: b.extent}
	for _, r := range b.rows {
		c.keys.include(r.key)
	}
	s.chunks = append(s.chunks, c)
}

// order returns the chunks in an order that keeps many ranges busy even if the file is sorted.
// Two chunks that could share a key keep their order.
//
// The file is cut into runs of chunks. A run goes in the first wave after those of all earlier
// runs that it overlaps, so a sorted file is one wave, and a shuffled one has a wave for each run.
// The runs of a wave take turns.
func (s *keyIndex) order() []extent {
	type run struct {
		keys keySpan
		wave int
	}
	type slot struct {
		extent
		wave, turn int
		scatter    uint16
	}
	var runs []run
	var slots []slot
	for members := range slices.Chunk(s.chunks, len(s.chunks)/maxRuns+1) {
		var r run
		for _, c := range members {
			r.keys.include(c.keys.first)
			r.keys.include(c.keys.last)
		}
		for _, earlier := range runs {
			if earlier.keys.overlaps(r.keys) {
				r.wave = max(r.wave, earlier.wave+1)
			}
		}
		for turn, c := range members {
			// Reversing the bits puts runs that are neighbours in the file far apart in time.
			slots = append(slots, slot{c.extent, r.wave, turn, bits.Reverse16(uint16(len(runs)))})
		}
		runs = append(runs, r)
	}
	slices.SortFunc(slots, func(a, b slot) int {
		return cmp.Or(a.wave-b.wave, a.turn-b.turn, cmp.Compare(a.scatter, b.scatter))
	})
	extents := make([]extent, len(slots))
	for i, s := range slots {
		extents[i] = s.extent
	}
	return extents
}
