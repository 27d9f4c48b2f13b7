package ranges

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// Report is what a range's node needs to know to look after it.
type Report struct {
	Bytes        int64    // of the current rows, as NDJSON
	Middle       base.Key // where to split; empty if it is too small
	HistoryBytes int64    // as NDJSON
	// HistoryWeight is the sum of the buckets' [Bucket.Weight].
	HistoryWeight int64
	Pins          []PinReport
	InFlight      bool // some transaction is prepared or decided here
	Table         base.TableID
	Revision      base.Revision
	Unconverted   bool // see [Command.Convert]
	// Empty says that it can be retired from OutcomesUntil on.
	Empty         bool
	OutcomesUntil base.Time
}

// PinReport says how much history one pin needs.
type PinReport struct {
	TS    base.Timestamp
	Held  int64
	Alone int64 // the part of Held that no other pin needs
}

// Report describes the range's size and pins.
func (r *Range) Report() Report {
	if r.bucketSums == nil {
		r.bucketSums = r.sumBuckets()
	}
	unconverted, _ := r.unconverted()
	return Report{
		Bytes:         sumOf(r.state.Segments).In[base.NDJSON].Bytes,
		Middle:        r.middle(),
		HistoryBytes:  r.bucketSums.bytes,
		HistoryWeight: r.bucketSums.weight,
		Pins:          slices.Clone(r.bucketSums.pins),
		InFlight:      len(r.prepared)+len(r.decisions) > 0,
		Table:         r.span().Start.Table(),
		Revision:      r.columns.Revision(),
		Unconverted:   unconverted >= 0,
		Empty:         r.isEmpty(),
		OutcomesUntil: r.outcomesUntil(),
	}
}

// History returns the range's buckets, which the caller must neither change nor keep, and a new list of its pins, oldest first.
func (r *Range) History() (buckets []Bucket, pins []base.Timestamp) {
	for _, p := range r.state.Pins {
		pins = append(pins, p.TS)
	}
	return r.state.Buckets, pins
}

// bucketSums sums up the buckets. Writes keep it current, since a busy range is asked for its report several times a second.
type bucketSums struct {
	bytes, weight int64
	pins          []PinReport
}

// add counts versions that the pins from first up to end can see.
func (h *bucketSums) add(first, end int, bytes int64) {
	h.bytes += bytes
	for i := first; i < end; i++ {
		h.pins[i].Held += bytes
	}
	if end == first+1 {
		h.pins[first].Alone += bytes
	}
}

func (r *Range) sumBuckets() *bucketSums {
	h := &bucketSums{pins: make([]PinReport, len(r.state.Pins))}
	for i, p := range r.state.Pins {
		h.pins[i].TS = p.TS
	}
	var first, end int // the pins that see the bucket
	var newest base.Timestamp
	for _, b := range r.state.Buckets {
		if b.Newest != newest {
			newest, first, end = b.Newest, 0, r.firstPinFrom(b.Newest+1)
		}
		for r.state.Pins[first].TS < b.Oldest {
			first++
		}
		h.add(first, end, b.Bytes)
		h.weight += b.Weight()
	}
	return h
}

// Orphan is an attempt that may have lost its coordinator.
type Orphan struct {
	Txn    TxnID
	Anchor base.Key
	Joint  bool // see [Prepare]
	Judged bool // likewise
	// Here is where it has left something: its prepared writes in this range or,
	// if this range has decided it, all of its participants.
	Here    []Bounds
	Decided base.Timestamp // zero unless this range has decided it
}

// heldBack is how much longer an attempt may stay if this leader has previewed it, since its commit is then unhurried.
const heldBack = 500 * time.Millisecond

// Orphans returns the attempts that were prepared, or decided, before the given times.
func (r *Range) Orphans(preparedBefore, decidedBefore base.Time) []Orphan {
	var orphans []Orphan
	for _, txn := range r.prepared {
		if txn.TS == 0 && txn.Since < preparedBefore && (!txn.previewed || r.inherited(txn) || txn.Since.Add(heldBack) < preparedBefore) {
			here := Bounds{txn.Writes[0].Key, txn.Writes[len(txn.Writes)-1].Key}
			orphans = append(orphans, Orphan{Txn: txn.Txn, Anchor: txn.Anchor, Joint: txn.Joint, Judged: txn.Judged, Here: []Bounds{here}})
		}
	}
	for _, d := range r.decisions {
		if d.Since < decidedBefore {
			orphans = append(orphans, Orphan{Txn: d.Txn, Anchor: d.Anchor, Here: d.Participants, Decided: d.TS})
		}
	}
	slices.SortFunc(orphans, func(a, b Orphan) int { return cmp.Compare(a.Txn.Serial, b.Txn.Serial) })
	return orphans
}

// Holds reports whether an orphan has yet to be settled here.
func (r *Range) Holds(o Orphan) bool {
	if o.Decided != 0 {
		_, kept := r.decisions[o.Txn]
		return kept
	}
	txn := r.prepared[o.Txn]
	return txn != nil && txn.TS == 0
}
