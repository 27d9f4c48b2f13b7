package meta

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func entry(id base.RangeID, start, end base.Key, generation uint32) Range {
	return Range{Descriptor: base.Descriptor{ID: id, Span: base.Span{Start: start, End: end}, Generation: generation}}
}

func TestHalfASplitLeavesARemnant(t *testing.T) {
	m := RangeMap{entry(2, "a", "z", 1)}
	m.Update(entry(3, "m", "z", 2))
	m.Update(entry(2, "a", "z", 1))
	remnant := entry(2, "a", "m", 1)
	remnant.Remnant = true
	must.Equal(t, "map", m, RangeMap{remnant, entry(3, "m", "z", 2)})

	for key, want := range map[base.Key]base.RangeID{"": 0, "a": 2, "l": 2, "m": 3, "z": 0} {
		got, _ := m.Find(key)
		must.Equal(t, "the range of "+string(key), got.Descriptor.ID, want)
	}
}

func TestTheMapEndsUpRightWhateverOrderNewsComesIn(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		truth := RangeMap{entry(2, "a", "z", 1)}
		m := slices.Clone(truth)
		var news []Range
		for step := range base.RangeID(30) {
			at := base.Key(rune('a' + random.IntN(25)))
			i := truth.firstEndingAfter(at)
			r := &truth[i]
			r.Leader = base.NodeID(1 + random.IntN(5))
			r.Term++
			if random.IntN(2) == 0 && at != r.Descriptor.Span.Start {
				r.Descriptor.Generation++
				right := *r
				right.Descriptor.ID, right.Descriptor.Span.Start, r.Descriptor.Span.End = step+3, at, at
				truth, news = slices.Insert(truth, i+1, right), append(news, right)
			}
			news = append(news, truth[i])
		}
		news = append(news, news...)
		random.Shuffle(len(news), func(i, j int) { news[i], news[j] = news[j], news[i] })

		for _, r := range news {
			m.Update(r)
			// A coordinator relies on this: each range must lie within one entry.
			for _, actual := range truth {
				if known, _ := m.Find(actual.Descriptor.Span.Start); known.Descriptor.Span.End < actual.Descriptor.Span.End {
					t.Fatalf("seed %d: %+v does not cover %+v", seed, known, actual)
				}
			}
		}
		must.Equal(t, "map", m, truth)
	}
}

func TestACachedMapCatchesUpPageByPageWhileTheMapChanges(t *testing.T) {
	const page, mostPerVersion = 4, 3
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		truth, version := RangeMap{entry(2, "a", "z", 1)}, MapVersion(1)
		truth[0].Version = version
		split := func() { // the halves come in one version, or the left one in the next
			version++
			at := base.Key(rune('a' + random.IntN(25)))
			left, _ := truth.Find(at)
			left.Descriptor.Generation++
			left.Version = version
			right := left
			right.Descriptor.ID, right.Descriptor.Span.Start, left.Descriptor.Span.End = base.RangeID(version+1), at, at
			truth.Update(right)
			if left.Descriptor.Span.Start != at {
				version += MapVersion(random.Uint64N(2))
				left.Version = version
				truth.Update(left)
			}
		}
		for range 30 {
			split()
		}

		var copied RangeMap
		for seen, more := MapVersion(0), true; more; {
			if random.IntN(3) == 0 {
				split()
			}
			var news []Range
			news, seen = truth.Since(seen, version, page)
			more = len(news) >= page
			if len(news) >= page+mostPerVersion || !more && seen != version {
				t.Fatalf("seed %d: %d entries reach version %d of %d", seed, len(news), seen, version)
			}
			for _, r := range news {
				copied.Update(r)
			}
		}
		must.Equal(t, "copy", copied, truth)
	}
}
