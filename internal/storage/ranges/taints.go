package ranges

import (
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

//msgp:ignore taints unsureRow

// taints is all in which a [guesser] and its children may differ from sound replicas. It is also their store, and so sees each read fail.
type taints struct {
	statemachine.DamagedStore
	unreadable map[string]bool // each failed read takes milliseconds
	failures   int

	rows     map[base.Key]*unsureRow
	attempts map[TxnID]bool         // those that are held, and may have been refused
	locks    map[base.Key]bool      // those that have had a holder whose prepare was not checked
	claims   map[base.Key]base.Time // until when each may differ
	receipts map[receipt]bool       // those that may have another outcome or holder

	strayed bool // some command's effect was unknown
	// A sound replica's Veto and HighestDelete differ only if both its own and the guesser's are within these.
	veto          base.Time
	highestDelete base.Timestamp
	highestSaved  base.Timestamp // no row in a bad block is later
	hiddenTexts   hiddenTexts
}

// mostVersions bounds those that are kept of an unsure row: its first, and its latest.
const mostVersions = 8

type unsureRow struct {
	versions []Version
	guessed  base.Timestamp // of the latest write that may have been made, and that the guesser has left out
	hidden   bool           // it may still have texts that are in a bad block
	longest  int            // of all its versions, kept or not
	set      int            // the bytes of all the cells that writes may have set in it
}

func (u *unsureRow) add(v Version) {
	if v.Row == nil {
		return
	}
	u.longest = max(u.longest, len(v.Row))
	u.versions = append(u.versions, v)
	if len(u.versions) > mostVersions {
		u.versions = slices.Delete(u.versions, 1, 2)
	}
}

func (u *unsureRow) latest() Version {
	if len(u.versions) == 0 {
		return Version{}
	}
	return u.versions[len(u.versions)-1]
}

func newTaints(store statemachine.DamagedStore) *taints {
	return &taints{
		DamagedStore: store, unreadable: map[string]bool{}, rows: map[base.Key]*unsureRow{},
		attempts: map[TxnID]bool{}, locks: map[base.Key]bool{}, claims: map[base.Key]base.Time{}, receipts: map[receipt]bool{},
	}
}

func (d *taints) Get(record string) []byte {
	if !d.unreadable[record] {
		value, err := d.TryGet(record)
		if err == nil {
			return value
		}
		d.unreadable[record] = true
	}
	if key, isRow := strings.CutPrefix(record, statemachine.RowSpace); isRow && d.rows[base.Key(key)] == nil {
		d.rows[base.Key(key)] = &unsureRow{hidden: true}
	}
	d.failures++
	return nil
}

func (d *taints) Set(record string, value []byte) {
	delete(d.unreadable, record)
	d.DamagedStore.Set(record, value)
}

func (d *taints) Delete(record string) {
	delete(d.unreadable, record)
	d.DamagedStore.Delete(record)
}

// suppose makes a row unsure, and notes the version that a write would give it.
func (d *taints) suppose(r *Range, w Write, current Version, ts base.Timestamp) *unsureRow {
	u := d.rows[w.Key]
	if u == nil {
		u = &unsureRow{}
		d.rows[w.Key] = u
		u.add(current)
	}
	u.set += w.setBytes()
	row, _ := r.evaluate(new(w.unconditional()), u.latest()) // an add that fails gives no version
	u.add(Version{TS: ts, Row: row})
	return u
}

// Unsure implements [statemachine.Guesser].
func (d *taints) Unsure() map[string][][]byte {
	all := map[string][][]byte{}
	for key, u := range d.rows {
		var records [][]byte
		for _, v := range u.versions {
			records = append(records, v.encode())
		}
		all[statemachine.RowSpace+string(key)] = records
	}
	return all
}
