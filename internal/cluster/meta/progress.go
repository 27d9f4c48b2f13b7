package meta

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

//msgp:vartuple ExportProgress
//msgp:ignore confirmations

// Progress is the difference between two versions of the catalog, when the only changes between them were exports' confirmations.
// Each export confirms about once a second, which is far more often than anything else in the catalog changes.
type Progress struct {
	Version CatalogVersion // the later one
	Exports []ExportProgress
}

// ExportProgress has the fields that a confirmation can change: those of the [Export], and the From of its [PinnedTable].
type ExportProgress struct {
	ID          ExportID
	Confirmed   int64
	Needs, From base.Key
	// These are the same at its earlier instant, if it has one.
	SinceNeeds, SinceFrom base.Key
}

// confirmations records the catalog's changes since the last one that was not a confirmation.
// They are not replicated: a machine that has just been opened knows of none, and nodes get the whole catalog from it.
type confirmations struct {
	since CatalogVersion
	at    map[ExportID]CatalogVersion // the version that each export's last confirmation made
}

// changed tells the nodes that their cached catalogs are out of date.
func (m *Machine) changed() {
	m.Catalog.Version++
	m.forgetConfirmations()
}

func (m *Machine) forgetConfirmations() {
	m.confirmations = confirmations{since: m.Catalog.Version, at: map[ExportID]CatalogVersion{}}
}

// progressed is [Machine.changed] for a confirmation.
func (m *Machine) progressed(id ExportID) {
	m.Catalog.Version++
	m.confirmations.at[id] = m.Catalog.Version
}

// OnlyProgressSince reports whether the catalog is known to differ from an earlier version by no more than [Progress].
func (m *Machine) OnlyProgressSince(version CatalogVersion) bool {
	return m.confirmations.since <= version && version <= m.Catalog.Version
}

// ProgressSince returns what brings an earlier version of the catalog up to date, or nil if more than progress has changed.
func (m *Machine) ProgressSince(version CatalogVersion) *Progress {
	if !m.OnlyProgressSince(version) {
		return nil
	}
	p := &Progress{Version: m.Catalog.Version}
	for i := range m.Catalog.Exports {
		if e := &m.Catalog.Exports[i]; m.confirmations.at[e.ID] > version {
			made := ExportProgress{ID: e.ID, Confirmed: e.Confirmed, Needs: e.Needs, From: m.Catalog.Pinned(e.TS, e.Table).From}
			if !e.Since.IsZero() {
				made.SinceNeeds, made.SinceFrom = e.Since.Needs, m.Catalog.Pinned(e.Since.TS, e.Table).From
			}
			p.Exports = append(p.Exports, made)
		}
	}
	return p
}

// With returns a new view that has the progress made since v's version.
func (v *View) With(p *Progress) *View {
	next := *v
	next.Version, next.Exports, next.Pins = p.Version, slices.Clone(v.Exports), slices.Clone(v.Pins)
	for i := range next.Pins {
		next.Pins[i].Tables = slices.Clone(next.Pins[i].Tables)
	}
	for _, made := range p.Exports {
		e := next.Export(made.ID)
		e.Confirmed, e.Needs = made.Confirmed, made.Needs
		next.Pinned(e.TS, e.Table).From = made.From
		if !e.Since.IsZero() {
			e.Since.Needs, next.Pinned(e.Since.TS, e.Table).From = made.SinceNeeds, made.SinceFrom
		}
	}
	return &next
}
