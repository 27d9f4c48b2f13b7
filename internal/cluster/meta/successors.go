package meta

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// Successor is a range that takes the place of some frozen neighbours. The catalog has it until it has begun, so that its nodes can make its replicas.
type Successor struct {
	Range    base.Descriptor
	Revision base.Revision // of its table
	Remains  ranges.Remains
}

// Retirement asks for a successor.
type Retirement struct {
	Frozen    []base.Descriptor // neighbours, in key order
	Remains   ranges.Remains
	Range     base.RangeID
	Replicas  []base.Replica
	Observers [2]base.NodeID
}

// Retiring is what the leader has to say of retirements.
type Retiring struct {
	Retire []Retirement
	Begun  []base.RangeID // successors that no longer need the catalog
}

func (m *Machine) retireRanges(c *Retiring) {
	m.Catalog.Successors = slices.DeleteFunc(m.Catalog.Successors, func(s Successor) bool { return slices.Contains(c.Begun, s.Range.ID) })
	for _, r := range c.Retire {
		span := base.Span{Start: r.Frozen[0].Span.Start, End: r.Frozen[len(r.Frozen)-1].Span.End}
		table := m.pinnedTable(span.Start.Table())
		if table == nil || slices.ContainsFunc(r.Frozen, m.Ranges.hasPassed) {
			continue
		}
		m.Catalog.LastFounding++
		d := base.Descriptor{ID: r.Range, Span: span, Founding: base.Founding(m.Catalog.LastFounding)}
		d.SetMembers(r.Replicas, base.Observers{First: r.Observers[0], Second: r.Observers[1]})
		for _, old := range r.Frozen {
			d.Generation = max(d.Generation, old.Generation+1)
		}
		m.Catalog.Successors = append(m.Catalog.Successors, Successor{d, table.Revision(), r.Remains})
		m.updateRanges(Range{Descriptor: d})
	}
	m.changed()
}

// hasPassed reports whether a frozen range has a successor already, or has been recovered.
func (m RangeMap) hasPassed(frozen base.Descriptor) bool {
	return slices.ContainsFunc(m.Overlapping(frozen.Span), func(r Range) bool { return r.Descriptor.Generation > frozen.Generation })
}

// isOvertaken reports whether a range that a recovery was planned for has been retired since.
func (m RangeMap) isOvertaken(r Recovery) bool {
	return slices.ContainsFunc(m.Overlapping(r.Range.Span), func(now Range) bool {
		return now.Descriptor.Founding != 0 && !slices.Contains(r.Replaces, now.Descriptor.ID)
	})
}

// takeSuccessors enters those of a recovered group's catalogs in its map, since their nodes may make them at any time. It returns the ones that it has entered.
func (m *Machine) takeSuccessors(e Evidence) (entered []Range) {
	all := slices.Clone(m.Catalog.Successors)
	for _, c := range e.Catalogs {
		all, m.Catalog.LastFounding = append(all, c.Successors...), max(m.Catalog.LastFounding, c.LastFounding)
	}
	m.Catalog.Successors = nil
	for _, s := range all {
		r, table := Range{Descriptor: s.Range}, m.pinnedTable(s.Range.Span.Start.Table())
		m.updateRanges(r)
		now, _ := m.Ranges.Find(s.Range.Span.Start)
		if now.Descriptor.ID == s.Range.ID && table != nil && table.Revision() >= s.Revision && find(entered, func(r Range) bool { return r.Descriptor.ID == s.Range.ID }) == nil {
			m.Catalog.Successors, entered = append(m.Catalog.Successors, s), append(entered, r)
		}
	}
	for _, r := range m.Ranges {
		m.Catalog.LastFounding = max(m.Catalog.LastFounding, uint64(r.Descriptor.Founding))
	}
	if m.Catalog.ClusterVersion >= ranges.RetiringSince {
		m.Catalog.LastFounding += versionLeap
	}
	return entered
}
