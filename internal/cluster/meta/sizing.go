package meta

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// After a change of columns, the ranges' totals are of the old columns until they have been converted. A whole export of an instant
// from that time has a recipe, and is measured as a slice is. A client that does not expect that is told to come back. If it asked
// for a named snapshot, whose totals will never be converted, the catalog keeps an export of its own for it, which no client sees.

// convertedPerSecond is a rough rate of conversion, in bytes, for telling a client when to come back.
const convertedPerSecond = 200 << 20

// Served yields the exports for which the nodes measure and render: those that have not ended, and the catalog's own.
func (c *Catalog) Served(yield func(*Export) bool) {
	for _, list := range [...][]Export{c.Exports, c.Sizing} {
		for i := range list {
			if list[i].Ended == "" && !yield(&list[i]) {
				return
			}
		}
	}
}

// FindServed returns the first of those that matches, or nil.
func (c *Catalog) FindServed(match func(*Export) bool) *Export {
	for e := range c.Served {
		if match(e) {
			return e
		}
	}
	return nil
}

// vetInstants refuses a claim if one of its exports cannot be of the instant that it has been given.
func (m *Machine) vetInstants(c Claim, ts base.Timestamp, named *Snapshot) (refusal *Result) {
	if c.Export == nil {
		return nil
	}
	for _, spec := range c.Exports() {
		refusal = cmp.Or(refusal, m.vetInstant(spec, m.exportedTable(spec, named), ts))
	}
	return refusal
}

func (m *Machine) vetInstant(spec *ExportSpec, table base.TableID, ts base.Timestamp) *Result {
	if m.pinnedTable(table).Evolution == nil || spec.CountOnly {
		return nil
	}
	recipe, selection, err := m.recipeFor(spec, table, ts)
	switch {
	case err != nil: // it suits the present columns
		return &Result{Err: base.ErrColumnsChanged}
	case recipe == nil || spec.Async || spec.Encoder != "" || !selection.IsWhole():
		return nil
	}
	e := Export{Table: table, TableName: spec.Table, TS: ts, Recipe: recipe}
	if m.Catalog.FindServed(e.hasMeasurementOf) != nil {
		return nil
	}
	if spec.Snapshot != "" && !slices.ContainsFunc(m.Catalog.Sizing, func(o Export) bool { return o.shares(&e) }) {
		m.Catalog.Sizing = append(m.Catalog.Sizing, e)
		m.changed()
	}
	busy := base.Errorf(base.Busy, `the columns of table %q have changed, so an export's size is not known yet: ask again, or send "Prefer: respond-async" and wait while it is preparing`, spec.Table)
	busy.RetryAfter = min(time.Duration(1+m.Catalog.Pinned(ts, table).Unconverted/convertedPerSecond)*time.Second, time.Minute)
	return &Result{Err: busy}
}

// endSizing ends the catalog's own exports of the snapshots that have ended.
func (m *Machine) endSizing() {
	var kept, ended []Export
	for _, e := range m.Catalog.Sizing {
		if slices.ContainsFunc(m.Catalog.Snapshots, func(s Snapshot) bool { return s.TS == e.TS && slices.Contains(s.Tables, e.Table) }) {
			kept = append(kept, e)
		} else {
			ended = append(ended, e)
		}
	}
	m.Catalog.Sizing = kept
	m.dropMeasurements(ended)
}
