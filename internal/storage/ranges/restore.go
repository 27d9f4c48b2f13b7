package ranges

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// oldRecord is a record of history, under its row's key.
type oldRecord struct{ key, value []byte }

// oldRecords are in key order.
type oldRecords []oldRecord

func (o oldRecords) before(key base.Key) int {
	return sort.Search(len(o), func(i int) bool { return string(o[i].key) >= string(key) })
}

func (o oldRecords) of(key []byte) oldRecords {
	first := sort.Search(len(o), func(i int) bool { return bytes.Compare(o[i].key, key) >= 0 })
	end := first
	for end < len(o) && bytes.Equal(o[end].key, key) {
		end++
	}
	return o[first:end]
}

// load reads the replaced versions that the instant sees in the span, from some of its buckets: at most one for each key.
// It adds the cold cells, which may be in any.
func (r *Reading) load(wanted func(Bucket) bool) {
	r.old = r.collect(func(b Bucket) bool { return b.Layer == 0 && wanted(b) })
	if slices.ContainsFunc(r.old, func(o oldRecord) bool { return kindOf(o.value) == undoCells }) {
		r.cold = r.collect(func(b Bucket) bool { return b.Layer > 0 })
	}
}

// collect sorts the records of some buckets. That needs one iterator, where a merge would need one for each bucket.
func (r *Reading) collect(wanted func(Bucket) bool) oldRecords {
	const firstArenaBytes, arenaBytes = 4 << 10, 64 << 10
	records := oldRecords{}
	arena := make([]byte, 0, firstArenaBytes)
	for _, b := range r.in.buckets {
		if !b.seenAt(r.in.ts) || !wanted(b) {
			continue
		}
		r.scanBucket(b, func(key, value []byte) {
			if need := len(key) + len(value); cap(arena) < need {
				arena = make([]byte, 0, max(need, arenaBytes))
			}
			both := append(append(arena, key...), value...)
			records, arena = append(records, oldRecord{both[:len(key)], both[len(key):]}), both[len(both):]
		})
	}
	slices.SortFunc(records, func(a, b oldRecord) int { return bytes.Compare(a.key, b.key) })
	return records
}

func (r *Reading) scanBucket(b Bucket, yield func(key, value []byte)) {
	prefix := b.prefix()
	records := within(prefix, r.span)
	r.view.Scan(records.Start, records.End, func(key, value []byte) bool {
		yield(key[len(prefix):], value)
		return true
	})
}

// needsCurrent reports whether some of a replaced version's cells are only in the current row.
func (r *Reading) needsCurrent(old oldRecord) bool {
	return kindOf(old.value) == undoCells && !slices.ContainsFunc(r.cold.of(old.key), func(o oldRecord) bool { return kindOf(o.value) == coldRest })
}

// restoreAll yields some replaced versions, and reads only the current rows that those need. Neighbours share one seek.
func (r *Reading) restoreAll(old oldRecords, yield func(base.Timestamp, schema.Row) error) (err error) {
	for len(old) > 0 && err == nil {
		left := len(old)
		if r.needsCurrent(old[0]) {
			rows := within(statemachine.RowSpace, base.Span{Start: base.Key(old[0].key), End: base.Key(old[left-1].key).Next()})
			r.view.Scan(rows.Start, rows.End, func(key, value []byte) bool {
				if !bytes.Equal(key[len(statemachine.RowSpace):], old[0].key) {
					return false
				}
				err, old = r.restore(old[0], value, yield), old[1:]
				return err == nil && len(old) > 0 && r.needsCurrent(old[0])
			})
		}
		if len(old) == left {
			err, old = r.restore(old[0], nil, yield), old[1:]
		}
	}
	return err
}

// restore yields a replaced version, given the record of the current row, or nil.
// It fails unless the records agree on which cells are where, so one that is missing cannot give a wrong row.
func (r *Reading) restore(old oldRecord, current []byte, yield func(base.Timestamp, schema.Row) error) error {
	version := decodeRecord(old.value)
	if version.kind == plainRow {
		return yield(version.ts, version.body)
	}
	rest, parts := record{ts: never}, append(make([]record, 0, lastLayer), version)
	if v := decodeVersion(current); v.link != nil {
		rest = record{linkedRow, v.link.since(), v.link.hot(), v.Row}
	}
	for _, cold := range r.cold.of(old.key) {
		if part := decodeRecord(cold.value); part.kind == coldRest {
			rest = part
		} else {
			parts = append(parts, part)
		}
	}
	row, fits := appendJoined(r.row[:0], r.in.places, rest, parts)
	if !fits || rest.ts > version.ts {
		return fmt.Errorf("range %d lacks some cells of the version %s of the key %q", r.in.Range, version.ts, old.key)
	}
	r.row = row
	return yield(version.ts, row)
}

// appendJoined appends the row that has the cells of some parts, which it uses up, and at the other places those of rest.
// It reports whether each place in the note of rest is in just one part, and no other place is in any.
func appendJoined(dst []byte, places *schema.Table, rest record, parts []record) (_ []byte, fits bool) {
	hot := schema.PlaceSet(rest.note)
	if slices.ContainsFunc(parts, func(part record) bool { return len(part.note) > len(hot) }) {
		return nil, false
	}
	for place := range hot.End() {
		var cell []byte
		if !hot.Has(place) || rest.kind == linkedRow {
			cell, rest.body = places.CutCell(place, rest.body)
		}
		missing := hot.Has(place)
		for i := range parts {
			if !schema.PlaceSet(parts[i].note).Has(place) {
				continue
			}
			if !missing {
				return nil, false
			}
			missing = false
			cell, parts[i].body = places.CutCell(place, parts[i].body)
		}
		if missing {
			return nil, false
		}
		dst = append(dst, cell...)
	}
	return append(dst, rest.body...), true
}
