package ranges

import (
	"bytes"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A wide row of which few cells change is not copied to history. While a pin needs an earlier version, the row has a [link],
// which divides its cells into the hot ones, and the cold ones that have not changed since before that pin. Then:
//   - A replaced version is filed as an undo record, which has only the cells that are hot.
//   - A write that changes or deletes cold cells first files them, for all the pins since they got their values.
//
// So each cell that a pin sees is in just one place: its undo record, a record of cold cells in one of its buckets, or the current row.
// No record refers to another version's, none is written twice, and none is needed longer than its bucket's pins. The reasons are in journal/undo-records.md.

// UndoSince is the first cluster version at which a pin asks for undo records.
const UndoSince base.Version = 6

// leastColdBytes is what an undo record must leave out to be worth a link, and a second read.
const leastColdBytes = 128

// Layer tells apart the buckets of the same pins, since one row may have several records for those.
// Versions are on layer zero, and each record of cold cells is on the next.
type Layer uint8

// lastLayer bounds the records that a row at an instant is made of. It takes all the cells that are left.
const lastLayer Layer = 4

// keep files what the pins need of a version, of so many bytes as NDJSON, before another replaces it. It returns the link for that other.
func (r *Range) keep(key base.Key, old, next Version, ndjson int64) link {
	own, end := r.firstPinFrom(old.TS), r.firstPinFrom(next.TS)
	first := own
	if old.link != nil {
		first = r.firstPinFrom(old.link.since())
	}
	if first == end {
		return nil
	}
	seers := pinRun{own, end}
	if first == own { // no earlier version depends on the row
		hot, few := r.hotAfter(make([]byte, 0, usualSetBytes), old.Row, next.Row)
		if !few {
			r.fileVersion(key, seers, old.Row, ndjson, Version{TS: old.TS, Row: old.Row}.encode())
			return nil
		}
		r.fileVersion(key, seers, old.Row, ndjson, r.cellRecord(undoCells, old.TS, hot, old.Row))
		return newLink(old.TS, 0, hot)
	}
	if own < end {
		r.fileVersion(key, seers, old.Row, ndjson, r.cellRecord(undoCells, old.TS, old.link.hot(), old.Row))
	}
	return r.keepCold(key, pinRun{first, end}, old, next.Row)
}

// usualSetBytes of a set of places fit on the stack.
const usualSetBytes = 32

// keepCold files the cold cells that a linked row is about to lose, and returns its next link.
func (r *Range) keepCold(key base.Key, seers pinRun, old Version, row schema.Row) link {
	since, layer, was := old.link.since(), old.link.layers()+1, old.link.hot()
	hot, few := r.hotAfter(append(make([]byte, 0, usualSetBytes), was...), old.Row, row)
	switch {
	case few && bytes.Equal(hot, was):
		return old.link
	case few && layer < lastLayer:
		r.file(key, r.bucketOf(seers, layer), r.cellRecord(coldCells, since, hot.Without(was), old.Row), 0)
		return newLink(since, layer, hot)
	}
	r.file(key, r.bucketOf(seers, layer), r.cellRecord(coldRest, since, was, old.Row), 0)
	return nil
}

// hotAfter adds to a set the places that a write changes. It reports whether those are few: enough of the old row stays cold, and at least half.
func (r *Range) hotAfter(hot schema.PlaceSet, old, row schema.Row) (_ schema.PlaceSet, few bool) {
	if !r.state.Undo || min(len(old), len(row)) < leastColdBytes {
		return nil, false
	}
	most, changed := min(len(old)/2, len(old)-leastColdBytes), 0
	for change := range r.table.ChangedCells(old, row) {
		changed += len(change.Old)
		if changed > most {
			return nil, false
		}
		hot = hot.Add(change.Place)
	}
	return hot, r.cellBytes(hot, old) <= most
}

// mayLink reports false for a version that needs no link, whatever came before it.
func (r *Range) mayLink(v Version) bool {
	return r.state.Undo && len(v.Row) >= leastColdBytes && r.firstPinFrom(v.TS) > 0
}

func (r *Range) cellBytes(places schema.PlaceSet, row []byte) (sum int) {
	for place := range places.End() {
		var cell []byte
		cell, row = r.table.CutCell(place, row)
		if places.Has(place) {
			sum += len(cell)
		}
	}
	return sum
}

// cellRecord returns a record of a row's cells at some places, or for [coldRest] at all the others.
func (r *Range) cellRecord(kind recordKind, ts base.Timestamp, places schema.PlaceSet, row []byte) []byte {
	length, others := r.cellBytes(places, row), kind == coldRest
	if others {
		length = len(row) - length
	}
	value := beginRecord(kind, ts, places, length)
	for place := range places.End() {
		var cell []byte
		cell, row = r.table.CutCell(place, row)
		if places.Has(place) != others {
			value = append(value, cell...)
		}
	}
	if others {
		value = append(value, row...)
	}
	return value
}
