package sim

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// oldRecord is a record of history. It is decoded as store/format.go describes it, and not by the code that wrote it.
type oldRecord struct {
	oldest, newest base.Timestamp // of its bucket's pins
	cold           bool           // it has cells that several versions shared, and is no version itself
	ts             base.Timestamp
	cells          map[int][]byte // by place
}

// stamp splits eight bytes into the first, which is a kind or a layer, and a timestamp.
func stamp(b []byte) (byte, base.Timestamp) {
	return b[0], base.Timestamp(binary.BigEndian.Uint64(b) << 8 >> 8)
}

func decodeOld(storeKey string, value []byte) (r oldRecord) {
	const whole, allButPlaces = 0, 0x83
	name := []byte(storeKey[len(statemachine.CommonShelf):])
	_, r.newest = stamp(name)
	layer, oldest := stamp(name[8:])
	kind, ts := stamp(value)
	r.oldest, r.cold, r.ts = oldest, layer > 0, ts
	var places schema.PlaceSet
	body := value[8:]
	if kind != whole {
		places, body = body[1:1+body[0]], body[1+body[0]:]
	}
	r.cells = cellsOf(body, func(place int) bool { return places.Has(place) != (kind == whole || kind == allButPlaces) })
	return r
}

// cellsOf divides the cells of some places, which must be all that there are.
func cellsOf(body []byte, has func(place int) bool) map[int][]byte {
	cells := map[int][]byte{}
	for place := range definition(0).Columns {
		if has(place) {
			cells[place], body = layout.CutCell(place, body)
		}
	}
	if len(body) > 0 {
		failf("a record has %q after its cells", body)
	}
	return cells
}

func versionsIn(records []oldRecord) (versions []base.Timestamp) {
	for _, r := range records {
		if !r.cold {
			versions = append(versions, r.ts)
		}
	}
	slices.Sort(versions)
	return versions
}

// checkCells requires that each of a row's records is some pin's, and has only cells that all of its pins see. No pin may have a cell twice.
func (h holding) checkCells(m model, k key) {
	type pinnedCell struct {
		pin   base.Timestamp
		place int
	}
	filed := map[pinnedCell]bool{}
	for _, r := range h.kept[k] {
		before := len(filed)
		for _, pin := range h.report.Pins {
			if pin.TS < r.oldest || pin.TS > r.newest {
				continue
			}
			i := m.indexAt(k, pin.TS)
			if i >= h.applied[k] || m.versions[k][i].row == nil {
				failf("the history of %s has %+v, which the instant %s does not need", k, r, pin.TS)
			}
			row := must.Get(layout.ParseRow(nil, []byte(m.versions[k][i].row.line(base.NDJSON))))
			seen := cellsOf(row, func(int) bool { return true })
			for place, cell := range r.cells {
				if filed[pinnedCell{pin.TS, place}] || !bytes.Equal(cell, seen[place]) {
					failf("the history of %s has %+v, whose cell %d is a second or a wrong one at %s", k, r, place, pin.TS)
				}
				filed[pinnedCell{pin.TS, place}] = true
			}
		}
		if len(filed) == before && (r.cold || len(r.cells) > 0) {
			failf("the history of %s has %+v, which no instant sees", k, r)
		}
	}
}
