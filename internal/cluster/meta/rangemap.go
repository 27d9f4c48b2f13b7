package meta

import (
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
)

//msgp:vartuple Range TermStart

// MapVersion rises with every change to the range map.
type MapVersion uint64

// Range is an entry of the range map.
type Range struct {
	Descriptor base.Descriptor
	Leader     base.NodeID // zero if unknown
	Term       uint64      // in which Leader was elected
	Version    MapVersion  // of the map, when this entry last changed
	// Remnant marks what is left of an entry after part of it was replaced. The range has
	// split, and this half has not been heard of yet; its replicas are still a good guess.
	Remnant bool
	// Starts has those of the last few terms, in order. It is replaced, and never changed.
	Starts []TermStart `msg:",omitempty" since:"5"`
}

// TermStart is the first entry of a term, once that is committed. From there on, no entry of an earlier term ever is.
type TermStart struct{ Term, Index uint64 }

const keptStarts = 8

func (r Range) lastStarted() (term uint64) {
	if len(r.Starts) > 0 {
		term = r.Starts[len(r.Starts)-1].Term
	}
	return term
}

// startsAfter returns its starts together with those of an earlier entry of the same range.
func (r Range) startsAfter(old Range) []TermStart {
	all := slices.Clip(old.Starts)
	for _, s := range r.Starts {
		if s.Term > old.lastStarted() {
			all = append(all, s)
		}
	}
	return all[max(len(all)-keptStarts, 0):]
}

// RangeMap is a list of ranges in key order. Each range holds the true record of its own keys and members, and the map
// only collects their reports. So the map may lag, but it never goes back, and has gaps only in hidden tables.
type RangeMap []Range

func (m RangeMap) firstEndingAfter(key base.Key) int {
	return sort.Search(len(m), func(i int) bool { return m[i].Descriptor.Span.End > key })
}

func (m RangeMap) bounds(span base.Span) (first, end int) {
	first = m.firstEndingAfter(span.Start)
	rest := m[first:]
	if len(rest) > 0 && rest[0].Descriptor.Span == span {
		return first, first + 1 // as for nearly every report
	}
	return first, first + sort.Search(len(rest), func(i int) bool { return rest[i].Descriptor.Span.Start >= span.End })
}

// Find returns the entry that holds a key.
func (m RangeMap) Find(key base.Key) (Range, bool) {
	if i := m.firstEndingAfter(key); i < len(m) && m[i].Descriptor.Span.Contains(key) {
		return m[i], true
	}
	return Range{}, false
}

// Overlapping returns the part of the map that has keys in span.
func (m RangeMap) Overlapping(span base.Span) RangeMap {
	first, end := m.bounds(span)
	return m[first:end]
}

// weight is how many entries one counts as in a page. A key can be thousands of bytes long.
func (r *Range) weight() int {
	const usualBytes = 256
	return 1 + (len(r.Descriptor.Span.Start)+len(r.Descriptor.Span.End))/usualBytes
}

// FirstPage returns the first of some entries, up to the one that fills a page.
func FirstPage(entries []Range, page int) []Range {
	for i := range entries {
		page -= entries[i].weight()
		if page <= 0 {
			return entries[:i+1]
		}
	}
	return entries
}

// Pages divides some entries into pages.
func Pages(entries []Range, page int) iter.Seq[[]Range] {
	return func(yield func([]Range) bool) {
		for left := entries; len(left) > 0; {
			some := FirstPage(left, page)
			left = left[len(some):]
			if !yield(some) {
				return
			}
		}
	}
}

// Since returns the entries that changed after one version of the map and up to another, in key order.
// If more than a page changed, it stops short, at the first version that makes a full page.
func (m RangeMap) Since(after, upTo MapVersion, page int) (news []Range, reached MapVersion) {
	if after >= upTo {
		return nil, upTo
	}
	weights, all := map[MapVersion]int{}, 0
	for i := range m {
		if m[i].Version > after {
			weights[m[i].Version] += m[i].weight()
			all += m[i].weight()
		}
	}
	if all > page {
		for _, upTo = range slices.Sorted(maps.Keys(weights)) {
			page -= weights[upTo]
			if page <= 0 {
				break
			}
		}
	}
	for i := range m {
		if after < m[i].Version && m[i].Version <= upTo {
			news = append(news, m[i])
		}
	}
	return news, upTo
}

// NewsIn returns those of some tables' ranges that say anything that the map does not know.
func (m RangeMap) NewsIn(ranges []Range) (news []Range) {
	for _, r := range ranges {
		if m.IsNews(r) {
			news = append(news, r)
		}
	}
	return news
}

// IsNews reports whether r says anything that the map does not know.
func (m RangeMap) IsNews(r Range) bool {
	return !slices.ContainsFunc(m.Overlapping(r.Descriptor.Span), func(old Range) bool { return !r.Supersedes(old) })
}

// Supersedes reports whether r is newer information than old about the keys that they share.
func (r Range) Supersedes(old Range) bool {
	if r.Descriptor.Generation != old.Descriptor.Generation {
		return r.Descriptor.Generation > old.Descriptor.Generation
	}
	return r.Leader != 0 && (old.Leader == 0 || r.Term > old.Term || r.Term == old.Term && r.lastStarted() > old.lastStarted())
}

// Update enters r in the map, unless the map has the same or newer information.
func (m *RangeMap) Update(r Range) {
	if !m.IsNews(r) {
		return
	}
	span := r.Descriptor.Span
	first, end := m.bounds(span)
	remnant := func(old Range, span base.Span) Range {
		old.Descriptor.Span, old.Remnant, old.Version = span, true, r.Version
		return old
	}
	if first < end && (*m)[first].Descriptor.ID == r.Descriptor.ID {
		r.Starts = r.startsAfter((*m)[first])
	}
	entries := []Range{r}
	if first < end {
		if old := (*m)[first]; old.Descriptor.Span.Start < span.Start {
			entries = slices.Insert(entries, 0, remnant(old, base.Span{Start: old.Descriptor.Span.Start, End: span.Start}))
		}
		if old := (*m)[end-1]; old.Descriptor.Span.End > span.End {
			entries = append(entries, remnant(old, base.Span{Start: span.End, End: old.Descriptor.Span.End}))
		}
	}
	*m = slices.Replace(*m, first, end, entries...)
}

// Prune removes the ranges of tables that have been purged.
func (m *RangeMap) Prune(c *Catalog) {
	*m = slices.DeleteFunc(*m, func(r Range) bool { return c.Purged(r.Descriptor.Span.Start.Table()) })
}
