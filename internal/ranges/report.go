package ranges

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// Report is what a range's node needs to know to look after it.
type Report struct {
	Bytes        int64    // of the current rows, as NDJSON
	Middle       base.Key // where to split; empty if it is too small
	HistoryBytes int64
	Pins         []PinReport
	Unswept      bool // it keeps versions that no pin sees
	InFlight     bool // some transaction is prepared or decided here
}

// PinReport says how much history one pin needs.
type PinReport struct {
	TS    base.Timestamp
	Held  int64
	Alone int64 // the part of Held that no other pin needs
}

// Report describes the range's size and pins.
func (r *Range) Report() Report {
	report := Report{
		Bytes:    sumOf(r.state.Segments).In[base.NDJSON].Bytes,
		Middle:   r.middle(),
		Pins:     make([]PinReport, len(r.state.Pins)),
		InFlight: len(r.prepared)+len(r.decisions) > 0,
	}
	var held int64
	pins := report.Pins[:0]
	for _, b := range r.state.Buckets {
		if held += b.Opens; len(pins) < len(r.state.Pins) && r.state.Pins[len(pins)].TS == b.Newest {
			pins = append(pins, PinReport{TS: b.Newest, Held: held, Alone: min(b.Opens, b.Bytes)}) // Alone is only a guess
		}
		held -= b.Bytes
		report.HistoryBytes += b.Bytes
	}
	report.Unswept = slices.ContainsFunc(r.state.Buckets, unswept)
	return report
}

// Orphan is an attempt that may have lost its coordinator.
type Orphan struct {
	Txn  TxnID
	Home base.Key
	// Here is where it has left something: its prepared writes in this range or,
	// if this range has decided it, all of its participants.
	Here    []Bounds
	Decided base.Timestamp // zero unless this range has decided it
}

// Orphans returns the attempts that were prepared, or decided, before the given times.
func (r *Range) Orphans(preparedBefore, decidedBefore base.Time) []Orphan {
	var orphans []Orphan
	for _, txn := range r.prepared {
		if txn.TS == 0 && txn.Since < preparedBefore {
			here := Bounds{txn.Writes[0].Key, txn.Writes[len(txn.Writes)-1].Key}
			orphans = append(orphans, Orphan{Txn: txn.Txn, Home: txn.Home, Here: []Bounds{here}})
		}
	}
	for _, d := range r.decisions {
		if d.Since < decidedBefore {
			orphans = append(orphans, Orphan{Txn: d.Txn, Home: d.Home, Here: d.Participants, Decided: d.TS})
		}
	}
	slices.SortFunc(orphans, func(a, b Orphan) int { return cmp.Compare(a.Txn.Serial, b.Txn.Serial) })
	return orphans
}
