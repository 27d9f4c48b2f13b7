package meta

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

type sectionsKey struct {
	ts    base.Timestamp
	table base.TableID
}

func (k sectionsKey) String() string {
	return string(binary.BigEndian.AppendUint64([]byte(sectionsSpace), uint64(k.ts))) + string(base.RowKey(k.table, nil))
}

// page returns the key of one of the pages that came before the last.
func (k sectionsKey) page(i int) string {
	return string(binary.BigEndian.AppendUint32([]byte(k.String()), uint32(i)))
}

// SectionsPage is some of a table's sections, which follow those of its earlier pages.
// A table can have more than one entry of the log could hold. The last page is in the [FinishPin].
type SectionsPage struct {
	TS       base.Timestamp
	Table    base.TableID
	Sections Sections
}

// FirstPage returns as many of the first sections as make about [PageBytes].
func (s Sections) FirstPage() Sections {
	bytes := 0
	for i := range s {
		if bytes += s[i].Msgsize(); bytes >= PageBytes {
			return s[:i+1]
		}
	}
	return s
}

// Sections returns the sections of a table at a ready pin, or nil.
func (m *Machine) Sections(ts base.Timestamp, table base.TableID) Sections {
	key := sectionsKey{ts, table}
	if sections, ok := m.sections[key]; ok {
		return sections
	}
	last := m.store.Get(key.String())
	if last == nil {
		return nil
	}
	var sections Sections
	for i := range m.Catalog.Pinned(ts, table).Pages {
		sections = append(sections, decodeSections(m.store.Get(key.page(i)))...)
	}
	m.sections[key] = append(sections, decodeSections(last)...)
	return m.sections[key]
}

func decodeSections(value []byte) (sections Sections) {
	if _, err := sections.UnmarshalMsg(value); err != nil {
		panic(fmt.Sprintf("undecodable sections: %v", err))
	}
	return sections
}

func (m *Machine) addSections(p *SectionsPage) Result {
	if m.unreadyPin(p.TS) == nil {
		return abandoned()
	}
	t := m.Catalog.Pinned(p.TS, p.Table)
	m.storeSections(t, sectionsKey{p.TS, p.Table}.page(t.Pages), p.Sections)
	t.Pages++
	return Result{}
}

func (m *Machine) storeSections(t *PinnedTable, key string, sections Sections) {
	for _, s := range sections {
		t.Totals.Add(s.Totals)
	}
	m.store.Set(key, statemachine.Encode(nil, sections))
}

func (m *Machine) dropPages(ts base.Timestamp, t PinnedTable) {
	for i := range t.Pages {
		m.store.Delete(sectionsKey{ts, t.Table}.page(i))
	}
}

func (m *Machine) unreadyPin(ts base.Timestamp) *Pin {
	return find(m.Catalog.Pins, func(p Pin) bool { return p.TS == ts && !p.Ready })
}

// abandonPins drops a pin that was begun and not finished, and reports whether there was one.
// The ceiling must then be raised, so that its timestamp is never used again.
func (m *Machine) abandonPins() bool {
	before := len(m.Catalog.Pins)
	m.Catalog.Pins = slices.DeleteFunc(m.Catalog.Pins, func(p Pin) bool {
		for i := 0; !p.Ready && i < len(p.Tables); i++ {
			m.dropPages(p.TS, p.Tables[i])
		}
		return !p.Ready
	})
	return len(m.Catalog.Pins) < before
}

// beginPin picks the present ceiling as the instant. The ceiling is above every timestamp so far,
// and below every one after the cut. So ranges can be told of the instant before it happens.
func (m *Machine) beginPin(term uint64, tables []base.TableID) Result {
	if slices.ContainsFunc(tables, m.Catalog.Deleted) {
		return failure(base.TableNotFound, "the table has just been deleted")
	}
	if slices.ContainsFunc(tables, m.isRecovering) {
		return failure(base.Unavailable, "a range of the table is being recovered")
	}
	if m.abandonPins() {
		m.raiseCeiling(term)
	}
	pin := Pin{TS: m.Catalog.Ceiling}
	for _, id := range tables {
		pin.Tables = append(pin.Tables, PinnedTable{Table: id, From: base.TableSpan(id).Start})
	}
	m.Catalog.Pins = append(m.Catalog.Pins, pin)
	m.changed()
	return Result{TS: pin.TS}
}

func abandoned() Result {
	return failure(base.Unavailable, "the instant was abandoned while it was being pinned")
}

func (m *Machine) cut(term uint64, ts base.Timestamp) Result {
	if m.unreadyPin(ts) == nil || m.Catalog.Ceiling != ts {
		return abandoned()
	}
	m.raiseCeiling(term)
	return Result{}
}

func (m *Machine) finishPin(c *FinishPin) Result {
	pin := m.unreadyPin(c.TS)
	if pin == nil {
		return abandoned()
	}
	pin.Ready = true
	for i, sections := range c.Sections {
		m.storeSections(&pin.Tables[i], sectionsKey{c.TS, pin.Tables[i].Table}.String(), sections)
	}
	var result Result
	for _, claim := range c.Claims {
		result.Claims = append(result.Claims, m.claim(claim, c.TS))
	}
	m.endSurplusSnapshots() // only now, since trimming would drop tables that later claims need
	m.trimPins()
	return result
}

func (m *Machine) evictPin(ts base.Timestamp) {
	m.endSnapshots(base.EndBudget, func(s Snapshot) bool { return s.TS == ts })
	m.endExports(base.EndBudget, func(e Export) bool { return e.TS == ts })
}

// trimPins follows a change to which exports and snapshots there are.
func (m *Machine) trimPins() {
	m.releaseUnneeded()
	m.changed()
}

// releaseUnneeded lets go of whatever no export or snapshot needs any more.
func (m *Machine) releaseUnneeded() {
	needs := map[sectionsKey]base.Key{}
	for _, e := range m.Catalog.Exports {
		key := sectionsKey{e.TS, e.Table}
		if from, ok := needs[key]; e.Ended == "" && (!ok || e.Needs < from) {
			needs[key] = e.Needs
		}
	}
	for _, s := range m.Catalog.Snapshots {
		for _, table := range s.Tables {
			needs[sectionsKey{s.TS, table}] = base.TableSpan(table).Start
		}
	}
	var pins []Pin
	for _, p := range m.Catalog.Pins {
		kept := Pin{TS: p.TS, Ready: p.Ready}
		for _, t := range p.Tables {
			key := sectionsKey{p.TS, t.Table}
			if from, needed := needs[key]; needed || !p.Ready {
				t.From = max(t.From, from)
				kept.Tables = append(kept.Tables, t)
			} else {
				m.dropPages(p.TS, t)
				m.store.Delete(key.String())
				delete(m.sections, key)
			}
		}
		if len(kept.Tables) > 0 {
			pins = append(pins, kept)
		}
	}
	m.Catalog.Pins = pins
}
