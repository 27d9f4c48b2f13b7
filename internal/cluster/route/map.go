package route

import (
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// Map is a node's cached range map, improved by what ranges tell it directly.
type Map struct {
	mu     sync.RWMutex
	ranges meta.RangeMap
	meta   meta.Range
	tables *meta.Catalog // as of the last Prune
}

// Find returns the range that holds a key. The empty key stands for the meta group.
func (m *Map) Find(key base.Key) (meta.Range, bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if key == "" {
		return m.meta, m.meta.Descriptor.ID != 0
	}
	return m.ranges.Find(key)
}

// Table returns a table's ranges, in key order.
func (m *Map) Table(id base.TableID) []meta.Range { return m.Overlapping(base.TableSpan(id)) }

// Overlapping returns the ranges that have keys in a span, in key order.
func (m *Map) Overlapping(span base.Span) []meta.Range {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Clone(m.ranges.Overlapping(span))
}

// All returns the ranges of all tables, in key order.
func (m *Map) All() []meta.Range {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Clone(m.ranges)
}

// Count returns how many ranges a table has.
func (m *Map) Count(id base.TableID) int {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return len(m.ranges.Overlapping(base.TableSpan(id)))
}

// Len returns how many ranges all tables have.
func (m *Map) Len() int {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return len(m.ranges)
}

// ObservedBy returns the ranges that name a node as an observer.
func (m *Map) ObservedBy(node base.NodeID) (observed []base.Descriptor) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, r := range m.ranges {
		if r.Descriptor.Observers().Has(node) && !r.Remnant {
			observed = append(observed, r.Descriptor)
		}
	}
	return observed
}

// Holds reports whether any range, or the meta group, is known to have a replica on a node.
func (m *Map) Holds(node base.NodeID) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	on := func(r meta.Range) bool { _, on := r.Descriptor.On(node); return on }
	return on(m.meta) || slices.ContainsFunc(m.ranges, on)
}

// Update enters the ranges that are newer than what the map has.
func (m *Map) Update(news ...meta.Range) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, r := range news {
		if r.Descriptor.ID != base.MetaRange {
			m.ranges.Update(r)
		} else if r.Supersedes(m.meta) {
			m.meta = r
		}
	}
}

// Prune forgets deleted tables.
func (m *Map) Prune(c *meta.Catalog) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ranges.Prune(c)
	m.tables = c
}

// purged reports whether a key lies in a table that [Map.Prune] has forgotten.
func (m *Map) purged(key base.Key) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return key != "" && m.tables != nil && m.tables.Purged(key.Table())
}
