package sim

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// audit looks at everything that is pinned now, for comparison with the model at the end.
func (w *world) audit() {
	for _, g := range w.groups {
		for _, r := range g.copies() {
			if r.machine == nil || g.retired {
				continue
			}
			if r.applied == len(g.log) && !maps.EqualFunc(r.records(), g.witness.records(), bytes.Equal) {
				failf("replicas of range %d hold different records after entry %d", g.id, r.applied)
			}
			if g.id != base.MetaRange {
				w.auditInstants(r)
			}
		}
	}
	for table := base.TableID(1); table <= tableCount; table++ {
		w.auditHistory(table)
	}
	for _, e := range w.meta().Catalog.Exports {
		w.auditExport(e)
	}
}

// checkPin takes the sections of an instant that was asked for at some moment, and has just been sealed.
func (w *world) checkPin(ts base.Timestamp, asked moment, sections []base.Extent) {
	sealed := w.moment()
	w.history.later(func(m model) {
		checkExtents(m, ts, sections)
		for _, c := range w.history.calls {
			switch {
			case c.committed == 0:
			case c.committed > ts && c.acknowledged() < asked:
				failf("the instant %s misses %s, which was acknowledged before it was asked for", ts, c.committed)
			case c.committed <= ts && c.sent > sealed:
				failf("the instant %s holds %s, which was sent after it was sealed", ts, c.committed)
			case c.committed == ts-1:
				w.mark("a commit one tick before an instant")
			case c.committed == ts+1:
				w.mark("a commit one tick after an instant")
			}
		}
	})
}

func checkExtents(m model, ts base.Timestamp, extents []base.Extent) {
	for _, e := range extents {
		if want := m.totals(e.Span, ts); e.Totals != want {
			failf("at %s, %q has the totals %v, not %v", ts, e.Span, e.Totals, want)
		}
	}
}

// auditInstants reads a replica as an export does: from its disk, past its buffer.
func (w *world) auditInstants(r *replica) {
	if r.saveBeforeScan {
		r.save()
	}
	for _, pin := range r.asRange().Report().Pins {
		instant, ok := r.asRange().At(pin.TS)
		// A pin that was given up may have been armed too late, but is never read.
		if !ok || w.meta().Catalog.Released(pin.TS, instant.Span) {
			continue
		}
		if buckets, _ := r.asRange().History(); slices.ContainsFunc(buckets, func(b ranges.Bucket) bool { return b.Layer > 0 }) {
			w.mark("an instant is read beside cold cells")
		}
		var got string
		must.Do(instant.Scan(r.buffer.disk, instant.Span, func(row schema.Row) error { got += ndjson(row); return nil }))
		pieces := instant.Pieces(r.buffer.disk, instant.Span)
		w.mark("an instant is read from a replica")
		if r == r.observer {
			w.mark("an instant is read from an observer")
		}
		w.history.later(func(m model) {
			if want := m.render(instant.Span, pin.TS); got != want {
				failf("at %s, a replica of range %d reads\n%sand not\n%s", pin.TS, r.id, got, want)
			}
			checkExtents(m, pin.TS, pieces)
		})
	}
}

// auditExport requires that all of a file that its partner has not confirmed can still be read.
func (w *world) auditExport(e meta.Export) {
	if e.Ended != "" {
		w.mark("an export ends: " + string(e.Ended))
		return
	}
	if e.Deadline <= w.meta().Now {
		failf("export %s has outlived its lease", e.ID)
	}
	needed := base.Span{Start: e.Needs, End: base.TableSpan(e.Table).End}
	var pieces []base.Extent
	for from := needed.Start; from < needed.End; {
		instant, ok := w.owner(from).witness.asRange().At(e.TS)
		if !ok {
			failf("export %s needs %q at %s, which its range has let go", e.ID, from, e.TS)
		}
		pieces, from = append(pieces, instant.Pieces(w.truth, instant.Span)...), instant.Span.End
	}
	for _, section := range w.meta().Sections(e.TS, e.Table) {
		if w.retiring && section.Totals.Rows == 0 && section.Span.Start >= needed.Start { // it is its own piece, as in an export
			pieces = append(slices.DeleteFunc(pieces, func(p base.Extent) bool { return section.Span.Contains(p.Span.Start) }), section)
			slices.SortFunc(pieces, func(a, b base.Extent) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
		}
	}
	if !base.Tile(pieces, needed) {
		failf("the pieces of export %s do not tile what it needs", e.ID)
	}
	w.history.later(func(m model) {
		totals, header := m.totals(base.TableSpan(e.Table), e.TS), headers[e.Format]
		if want := withLine(totals.In[e.Format], header); e.Rows != totals.Rows || e.Size != want {
			failf("export %s has %d rows and size %v, not %d and %v", e.ID, e.Rows, e.Size, totals.Rows, want)
		}
		released := m.totals(base.Span{Start: base.TableSpan(e.Table).Start, End: e.Needs}, e.TS).In[e.Format].Bytes
		if released > 0 && released+int64(len(header)) > e.Confirmed {
			failf("export %s has let go of bytes beyond the %d that are confirmed", e.ID, e.Confirmed)
		}
	})
}

// holding is what one range keeps for its pins at some moment.
type holding struct {
	span    base.Span
	report  ranges.Report
	live    map[base.Timestamp]bool // the pins that it still has a use for
	applied map[key]int             // how many writes each row has had
	kept    map[key][]oldRecord
}

func (w *world) holdingOf(g *group) holding {
	h := holding{g.span(), g.witness.asRange().Report(), map[base.Timestamp]bool{}, map[key]int{}, map[key][]oldRecord{}}
	for _, pin := range h.report.Pins {
		h.live[pin.TS] = !w.meta().Catalog.Released(pin.TS, h.span)
	}
	stored := w.truth.keys(statemachine.HistorySpace, statemachine.HistorySpace+"\xff")
	for _, k := range w.keys {
		h.applied[k] = len(w.history.writes[k.encoded])
		for _, storeKey := range stored {
			if h.span.Contains(k.encoded) && strings.HasSuffix(storeKey, string(k.encoded)) {
				h.kept[k] = append(h.kept[k], decodeOld(storeKey, w.truth.records[storeKey]))
			}
		}
	}
	return h
}

// figures are a table's bytes of history: in all, and by pin.
type figures struct {
	all         int64
	held, alone map[base.Timestamp]int64
}

// check requires that a range keeps just the replaced versions that its pins see, and adds up their sizes.
func (h holding) check(m model, sum *figures) {
	for _, k := range m.keysIn(h.span) {
		seers := map[int][]base.Timestamp{}
		for _, pin := range h.report.Pins {
			if i := m.indexAt(k, pin.TS); i < h.applied[k] && m.versions[k][i].row != nil {
				seers[i] = append(seers[i], pin.TS)
			}
		}
		var want []base.Timestamp
		for _, i := range slices.Sorted(maps.Keys(seers)) {
			line := m.versions[k][i].row.line(base.NDJSON)
			want, sum.all = append(want, m.versions[k][i].ts), sum.all+int64(len(line))
			for _, ts := range seers[i] {
				if h.live[ts] {
					sum.held[ts] += int64(len(line))
				}
			}
			if len(seers[i]) == 1 {
				sum.alone[seers[i][0]] += int64(len(line))
			}
		}
		if kept := versionsIn(h.kept[k]); !slices.Equal(kept, want) {
			failf("the history of %s has the versions %v, not %v", k, kept, want)
		}
		h.checkCells(m, k)
	}
}

// auditHistory compares figures for a whole table, since a split may share its bytes out by an estimate.
func (w *world) auditHistory(table base.TableID) {
	var holdings []holding
	for _, g := range w.rangeGroups() {
		if g.span().Start.Table() == table {
			holdings = append(holdings, w.holdingOf(g))
		}
	}
	w.history.later(func(m model) {
		// Each starts as the model's figure, and has what the ranges report taken away.
		rest := figures{held: map[base.Timestamp]int64{}, alone: map[base.Timestamp]int64{}}
		tidy := true // no range has an unpin to come, which could make the halves of a split disagree
		for _, h := range holdings {
			h.check(m, &rest)
			rest.all -= h.report.HistoryBytes
			for _, pin := range h.report.Pins {
				tidy = tidy && h.live[pin.TS]
				if h.live[pin.TS] {
					rest.held[pin.TS] -= pin.Held
					rest.alone[pin.TS] -= pin.Alone
				}
				if pin.Alone < pin.Held {
					w.mark("pins share history")
				}
			}
		}
		if !allZero(rest.held) || tidy && (rest.all != 0 || !allZero(rest.alone)) {
			failf("the bytes of history that table %d reports are short by %+v", table, rest)
		}
	})
}

func allZero(bytes map[base.Timestamp]int64) bool {
	return !slices.ContainsFunc(slices.Collect(maps.Values(bytes)), func(n int64) bool { return n != 0 })
}

// checkNothingLeft requires that a quiet cluster holds only its rows, and the record of what has ended.
func (w *world) checkNothingLeft() {
	if c := w.meta().Catalog; len(c.Pins)+len(c.Snapshots) > 0 {
		failf("the catalog still has the pins %v", c.Pins)
	}
	owned := map[*disk]int{}
	for _, g := range w.groups {
		for _, r := range g.copies() {
			r.save()
			owned[r.buffer.disk] += len(r.records()) + 1 // and its state
			if _, layered := r.machine.(statemachine.Layered); layered {
				owned[r.buffer.disk]++
			}
		}
	}
	for d, count := range owned {
		if len(d.records) != count {
			failf("a disk holds records that belong to no replica")
		}
	}
	for _, g := range w.rangeGroups() {
		if report := g.witness.asRange().Report(); report.InFlight || len(report.Pins) > 0 || report.HistoryBytes != 0 {
			failf("range %d has not cleaned up: %+v", g.id, report)
		}
	}
	if left := w.truth.keys(statemachine.HistorySpace, statemachine.MetaSpace); len(left) > 0 {
		failf("history or outcomes are left: %q", left)
	}
	if left := w.truth.keys(statemachine.MetaSpace+"s", "\xff"); len(left) > 0 {
		failf("sections or pieces are left: %q", left)
	}
}
