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
		bytes += s[i].Msgsize()
		if bytes >= PageBytes {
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
	m.storeSections(p.TS, t, sectionsKey{p.TS, p.Table}.page(t.Pages), p.Sections)
	t.Pages++
	return Result{}
}

func (m *Machine) storeSections(ts base.Timestamp, t *PinnedTable, key string, sections Sections) {
	var table Table
	set(&table, m.pinnedTable(t.Table))
	for _, s := range sections {
		t.Totals.Add(s.Totals)
		if s.Revision != table.Evolution.revisionAt(ts) {
			t.Unconverted += s.Totals.In[base.NDJSON].Bytes
		}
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

// dropPins drops some of the pins that were begun and not finished, and reports whether there were any.
// It moves the ceiling up to the last of them. The caller must then raise it, so that no timestamp of theirs is used again.
func (m *Machine) dropPins(which func(base.Timestamp) bool) bool {
	before, ceiling := len(m.Catalog.Pins), m.Catalog.Ceiling
	m.Catalog.Pins = slices.DeleteFunc(m.Catalog.Pins, func(p Pin) bool {
		if p.Ready || !which(p.TS) {
			return false
		}
		for _, t := range p.Tables {
			m.dropPages(p.TS, t)
		}
		m.dropSettings(p)
		ceiling = max(ceiling, p.TS)
		return true
	})
	m.Catalog.Ceiling = ceiling
	return len(m.Catalog.Pins) < before
}

// abandonPins is [Machine.dropPins] for all of them.
func (m *Machine) abandonPins() bool { return m.dropPins(func(base.Timestamp) bool { return true }) }

// pass lets the oracle go beyond an instant. Any earlier pin that has not been cut is abandoned, since some range may not have it yet.
func (m *Machine) pass(term uint64, ts base.Timestamp) {
	m.dropPins(func(other base.Timestamp) bool { return m.Catalog.Ceiling <= other && other < ts })
	m.Catalog.Ceiling = ts
	m.raiseCeiling(term)
}

// OpenPin begins a pin, beside any that are under way.
type OpenPin struct {
	Tables []base.TableID
	// Lead is how many pins that begin later may be cut before this one.
	Lead int `msg:",omitempty"`
	// Between lets a pin with a lead lie before those that have longer ones.
	Between bool `msg:",omitempty" since:"5"`
}

// beginPin is how disk formats 1 to 3 began a pin, which was the only one under way.
func (m *Machine) beginPin(term uint64, tables []base.TableID) Result {
	if m.cannotPin(tables) == nil && m.abandonPins() {
		m.raiseCeiling(term)
	}
	return m.openPin(OpenPin{Tables: tables})
}

func (m *Machine) cannotPin(tables []base.TableID) *base.Error {
	if slices.ContainsFunc(tables, m.Catalog.Deleted) {
		return base.Errorf(base.TableNotFound, "the table has just been deleted")
	}
	if slices.ContainsFunc(tables, m.isRecovering) {
		return base.Errorf(base.Unavailable, "a range of the table is being recovered")
	}
	return nil
}

// openPin picks the present ceiling as the instant, or with a lead, a later one that no pin has. A ceiling is above
// every timestamp so far, and below every one after its cut. So ranges can be told of the instant before it happens.
func (m *Machine) openPin(o OpenPin) Result {
	if refusal := m.cannotPin(o.Tables); refusal != nil {
		return Result{Err: refusal}
	}
	pin, place := Pin{TS: m.Catalog.Ceiling + base.Timestamp(o.Lead)*windowSize}, 0
	for _, other := range m.Catalog.Pins {
		if other.TS <= pin.TS || o.Lead > 0 && !o.Between {
			place++
			if other.TS >= pin.TS {
				pin.TS = other.TS + windowSize
			}
		}
	}
	for _, id := range o.Tables {
		pin.Tables = append(pin.Tables, PinnedTable{Table: id, From: base.TableSpan(id).Start})
	}
	m.Catalog.Pins = slices.Insert(m.Catalog.Pins, place, pin)
	m.changed()
	return Result{TS: pin.TS}
}

// abandonPin drops one pin that is not ready. The oracle passes it, since only then do its ranges count it as ended.
func (m *Machine) abandonPin(term uint64, ts base.Timestamp) {
	if m.unreadyPin(ts) == nil {
		return
	}
	if m.Catalog.Ceiling <= ts {
		m.pass(term, ts)
	}
	m.dropPins(func(other base.Timestamp) bool { return other == ts })
	m.changed()
}

func abandoned() Result {
	return failure(base.Unavailable, "the instant was abandoned while it was being pinned")
}

func (m *Machine) cut(term uint64, ts base.Timestamp, keepSettings bool) Result {
	if m.unreadyPin(ts) == nil || ts < m.Catalog.Ceiling {
		return abandoned()
	}
	m.pass(term, ts)
	m.unreadyPin(ts).Sources = m.wholeSources()
	if keepSettings {
		m.keepSettings(m.unreadyPin(ts))
	}
	return Result{}
}

func (m *Machine) finishPin(c *FinishPin) Result {
	pin := m.unreadyPin(c.TS)
	if pin == nil {
		return abandoned()
	}
	pin.Ready = true
	for i, sections := range c.Sections {
		m.storeSections(c.TS, &pin.Tables[i], sectionsKey{c.TS, pin.Tables[i].Table}.String(), sections)
	}
	var result Result
	for _, claim := range c.Claims {
		result.Claims = append(result.Claims, m.claim(claim, c.TS))
	}
	pin.Sources = nil
	m.endSurplusSnapshots() // only now, since trimming would drop tables that later claims need
	m.trimPins()
	return result
}

func (m *Machine) evictPin(ts base.Timestamp) {
	m.endSnapshots(base.EndBudget, func(s Snapshot) bool { return s.TS == ts })
	m.endExports(base.EndBudget, func(e Export) bool { return e.TS == ts || e.Since.TS == ts })
}

// trimPins follows a change to which exports and snapshots there are.
func (m *Machine) trimPins() {
	m.endSizing()
	m.releaseUnneeded()
	m.changed()
}

// releaseUnneeded lets go of whatever no export or snapshot needs any more.
func (m *Machine) releaseUnneeded() {
	needs := map[sectionsKey]base.Key{}
	for _, e := range m.Catalog.Exports {
		for ts, needed := range e.Holds {
			key := sectionsKey{ts, e.Table}
			if from, ok := needs[key]; e.Ended == "" && (!ok || needed < from) {
				needs[key] = needed
			}
		}
	}
	for _, s := range m.Catalog.Snapshots {
		for _, table := range s.Tables {
			needs[sectionsKey{s.TS, table}] = base.TableSpan(table).Start
		}
	}
	var pins []Pin
	for _, p := range m.Catalog.Pins {
		kept := Pin{TS: p.TS, Ready: p.Ready, HasSettings: p.HasSettings, Sources: p.Sources}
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
		} else {
			m.dropSettings(p)
		}
	}
	m.Catalog.Pins = pins
}
