package ranges

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// State is the part of a range that is small enough to keep in memory.
type State struct {
	Descriptor   base.Descriptor
	Table        schema.Definition // as it was created
	Changes      []schema.Change   `msg:",omitempty"`
	SegmentBytes int64             // a segment with more NDJSON than this is cut in two
	Now          base.Time         // the latest that any command has carried

	Segments      []Segment
	HighestWrite  base.Timestamp
	HighestDelete base.Timestamp // stands in for the version of every absent row

	Prepares  uint64 // how many there have been
	Prepared  []*Prepared
	Decisions []Decision
	Claims    []Claim
	// Veto stops the attempts that began before it from preparing at their anchor. It replaces
	// a separate record for each attempt that was aborted here before its prepare arrived.
	Veto   base.Time
	Epochs []Epoch // that hold outcomes for repeats, oldest first
	Closed bool    // the table has been deleted

	Lasting      []Epoch `msg:",omitempty"` // like Epochs, for undated transactions
	LastingCount int     `msg:",omitempty"` // of the outcomes in the last of those

	KeepUntil base.Time `msg:",omitempty"` // the latest that any command has carried; no outcome is dropped before it
	Cleared   base.Time `msg:",omitempty"` // see [Range.clearFrozenClaims]

	Pins      []Pin // oldest first
	Buckets   []Bucket
	Splits    uint32 // with the range's id, it ends each [Shelf] that the range owns
	LastArmed base.Timestamp
	LastSeal  base.Timestamp
	OneShelf  bool `msg:",omitempty"` // every new bucket goes on the common shelf

	// Layered says that a [Settled] follows this in its encoding, with more pins and buckets. It is never set in memory.
	Layered bool `msg:",omitempty"`

	CountsDropped bool `msg:",omitempty" since:"5"` // see [Range.heldBytes]

	// Owed has the commits that a recovery has found for some of the prepared attempts. They are applied ahead of the range's first command.
	Owed []Verdict `msg:",omitempty" since:"5"`

	Naming *Naming `msg:",omitempty" since:"5"` // the first that it was told

	Undo bool `msg:",omitempty" since:"6"` // some pin has asked for undo records: see [Range.keep]

	Spared bool `msg:",omitempty" since:"6"` // it was split off on purpose, and has had no row since, so it is not retired
}

// EmptyState is [EmptyStateAt] in a form that every release reads.
func EmptyState(d base.Descriptor, table schema.Definition, segmentBytes int64) []byte {
	return EmptyStateAt(0, d, table, segmentBytes)
}

// EmptyStateAt returns the encoded state of a new table's only range, in a cluster of some version.
func EmptyStateAt(version base.Version, d base.Descriptor, table schema.Definition, segmentBytes int64) []byte {
	return statemachine.Encode(nil, &State{
		Descriptor: d, Table: table, SegmentBytes: segmentBytes,
		Segments: []Segment{{Start: d.Span.Start, Versions: firstSum(version)}},
	})
}

// gather returns the whole state, with only those prepared writes that are not yet applied.
// Replicas that have applied the same commands gather the same state.
func (r *Range) gather() State {
	s := r.state
	for _, txn := range r.prepared {
		s.Prepared = append(s.Prepared, txn.only(func(w Write) bool { return r.locks[w.Key].awaits(txn) }))
	}
	slices.SortFunc(s.Prepared, func(a, b *Prepared) int { return cmp.Compare(a.Serial, b.Serial) })
	s.Decisions = slices.SortedFunc(maps.Values(r.decisions), func(a, b Decision) int { return cmp.Compare(a.TS, b.TS) })
	s.Claims = slices.SortedFunc(maps.Values(r.claims), func(a, b Claim) int { return cmp.Compare(a.Key, b.Key) })
	s.Claims = slices.DeleteFunc(s.Claims, func(c Claim) bool { return c.Until <= s.Now })
	return s
}

// only returns a copy of p with some of its writes, holding no locks.
func (p *Prepared) only(keep func(Write) bool) *Prepared {
	part := *p
	part.Writes, part.held = filter(p.Writes, keep), 0
	if at := p.receipt().key; p.Receipt != "" && !slices.ContainsFunc(part.Writes, func(w Write) bool { return w.Key == at }) {
		part.Receipt = ""
	}
	return &part
}

// index makes s the range's state. It is the inverse of gather.
func (r *Range) index(s State) { r.indexWith(s, r.current) }

// indexWith is index for a caller that has the locked rows.
func (r *Range) indexWith(s State, current func(base.Key) Version) {
	r.prepared, r.locks = map[TxnID]*Prepared{}, map[base.Key]*lock{}
	r.decisions, r.claims = map[TxnID]Decision{}, map[base.Key]Claim{}
	r.receipts = map[receipt]*Prepared{}
	for _, txn := range s.Prepared {
		r.prepared[txn.Txn] = txn
		r.holdReceipt(txn)
		for i := range txn.Writes {
			r.hold(txn, &txn.Writes[i], current(txn.Writes[i].Key))
		}
	}
	for _, d := range s.Decisions {
		r.decisions[d.Txn] = d
	}
	for _, c := range s.Claims {
		r.claims[c.Key] = c
	}
	s.Prepared, s.Decisions, s.Claims = nil, nil, nil
	r.state = s
	r.pinsChanged()
}

func filter[T any](items []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !keep(item) })
}
