// Package recovery decides which ranges are lost, and how each is rebuilt from what is left of it.
//
// A lost range is never revived. A new range of a later era takes its place, in three steps:
//  1. The catalog records it. Each node that hears of that stops the old replicas, but keeps their data, and accepts no answer from them.
//  2. One node reads those replicas, and installs the new range's only replica in one atomic step.
//  3. Once every node that serves has heard of the first step, the catalog records the end, and the old replicas are deleted.
//
// The meta leader repeats the second and third until they succeed. The reasons are in journal/recovering-ranges.md.
package recovery

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// compare puts the better of two replicas first. That is one with a state, then the one of the later era, then of the later founding, then the one that
// has split off from the other, and within one Raft group the one that Raft would elect.
func compare(a, b Replica) int {
	return cmp.Or(
		oneIf(a.Stateless)-oneIf(b.Stateless),
		cmp.Compare(b.Descriptor.Era(), a.Descriptor.Era()), cmp.Compare(b.Descriptor.Founding, a.Descriptor.Founding),
		cmp.Compare(b.Descriptor.Span.Start, a.Descriptor.Span.Start),
		cmp.Compare(b.Term, a.Term), cmp.Compare(b.Index, a.Index),
	)
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// Stretch is some keys that have the same replicas, and are equally readable in each.
type Stretch struct {
	base.Span
	// Replicas has all that hold it, the best first. Of two that have come equally far, one that can read it is the better.
	Replicas []*Replica
	// Ahead has the stateless ones among those that have come further than the best, which then has a state. The furthest is first.
	Ahead []*Replica
}

func (c *Replica) isTainted(key base.Key) bool {
	return slices.ContainsFunc(c.Doubtful, func(s base.Span) bool { return s.Contains(key) })
}

// Whole reports whether the best replica can read all of the stretch, and none has come further.
func (s Stretch) Whole() bool {
	return len(s.Replicas) > 0 && !s.Replicas[0].isTainted(s.Start) && len(s.Ahead) == 0
}

// Sources returns the replicas that its rows come from: all down to the first that can read all of it, and then those that are ahead.
func (s Stretch) Sources() []*Replica {
	return s.downTo(func(c *Replica) bool { return !c.isTainted(s.Start) })
}

// downTo returns the replicas down to the first that is enough, and then those that are ahead.
func (s Stretch) downTo(enough func(*Replica) bool) []*Replica {
	all := s.Replicas
	if i := slices.IndexFunc(all, enough); i >= 0 {
		all = all[:i+1]
	}
	return slices.Concat(slices.DeleteFunc(slices.Clone(all), func(c *Replica) bool { return slices.Contains(s.Ahead, c) }), s.Ahead)
}

// Stretches tiles a span.
func Stretches(span base.Span, replicas []Replica) (all []Stretch) {
	cuts := []base.Key{span.Start, span.End}
	for _, c := range replicas {
		for _, s := range append(slices.Clone(c.Doubtful), c.Descriptor.Span) {
			cuts = append(cuts, s.Start, s.End)
		}
	}
	slices.Sort(cuts)
	cuts = slices.DeleteFunc(slices.Compact(cuts), func(k base.Key) bool { return k < span.Start || k > span.End })
	for i, start := range cuts[:len(cuts)-1] {
		s := Stretch{Span: base.Span{Start: start, End: cuts[i+1]}}
		for j := range replicas {
			if replicas[j].Descriptor.Span.Contains(start) {
				s.Replicas = append(s.Replicas, &replicas[j])
			}
		}
		slices.SortFunc(s.Replicas, func(a, b *Replica) int {
			return cmp.Or(compare(*a, *b), compareEnds(b.marksOf(b.Of), a.marksOf(a.Of)), oneIf(a.isTainted(start))-oneIf(b.isTainted(start)), cmp.Compare(a.Node, b.Node))
		})
		s.Ahead = aheadAmong(s.Replicas)
		all = append(all, s)
	}
	return all
}

// mostSpans bounds each list of a loss, which the catalog keeps. The last span then covers all the rest.
const mostSpans = 64

// LossOf says what a range lacks that is made of some stretches, besides the writes that no replica has.
func LossOf(stretches []Stretch) (loss meta.Loss) {
	add := func(spans []base.Span, s base.Span) []base.Span {
		if last := len(spans) - 1; last >= 0 && (spans[last].End == s.Start || len(spans) == mostSpans) {
			spans[last].End = s.End
			return spans
		}
		return append(spans, s)
	}
	for _, s := range stretches {
		if len(s.Replicas) == 0 {
			loss.Empty = add(loss.Empty, s.Span)
		} else if !s.Whole() {
			loss.Unreadable = add(loss.Unreadable, s.Span)
		}
	}
	return loss
}
