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

// Sections returns the sections of a table at a ready pin, or nil.
func (m *Machine) Sections(ts base.Timestamp, table base.TableID) Sections {
	key := sectionsKey{ts, table}
	if sections, ok := m.sections[key]; ok {
		return sections
	}
	var sections Sections
	if value := m.store.Get(key.String()); value != nil {
		if _, err := sections.UnmarshalMsg(value); err != nil {
			panic(fmt.Sprintf("undecodable sections: %v", err))
		}
		m.sections[key] = sections
	}
	return sections
}

func (m *Machine) unreadyPin(ts base.Timestamp) *Pin {
	return find(m.Catalog.Pins, func(p Pin) bool { return p.TS == ts && !p.Ready })
}

// abandonPins drops a pin that was begun and not finished, and reports whether there was one.
// The ceiling must then be raised, so that its timestamp is never used again.
func (m *Machine) abandonPins() bool {
	before := len(m.Catalog.Pins)
	m.Catalog.Pins = slices.DeleteFunc(m.Catalog.Pins, func(p Pin) bool { return !p.Ready })
	return len(m.Catalog.Pins) < before
}

// beginPin picks the present ceiling as the instant. The ceiling is above every timestamp so far,
// and below every one after the cut. So ranges can be told of the instant before it happens.
func (m *Machine) beginPin(term uint64, tables []base.TableID) Result {
	if slices.ContainsFunc(tables, m.Catalog.Deleted) {
		return failure(base.TableNotFound, "the table has just been deleted")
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
		for _, s := range sections {
			pin.Tables[i].Totals.Add(s.Totals)
		}
		m.store.Set(sectionsKey{c.TS, pin.Tables[i].Table}.String(), statemachine.Encode(nil, sections))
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
