package ranges

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Rebuild makes the state of a recovered range from those of the copies that were left, and from the rows that were taken from them.
// The range has no pins and no history. Its totals are measured afresh, so they are right whatever the copies lacked.
// A part of a load gets its state in the same way, from its rows alone.
type Rebuild struct {
	state     State
	table     *schema.Table
	prepared  map[TxnID]*Prepared
	decisions map[TxnID]Decision
	owed      []Verdict                `msg:"-"`
	passed    map[TxnID]base.Timestamp `msg:"-"` // the highest Above of each attempt's parts
	leftOut   map[base.Key]bool        `msg:"-"`
}

// NewRebuild begins with a range that has no rows.
func NewRebuild(d base.Descriptor, table *schema.Table, segmentBytes int64) *Rebuild {
	return &Rebuild{
		state: State{
			Descriptor: d, Table: table.First(), Changes: table.History(),
			SegmentBytes: segmentBytes, Segments: []Segment{{Start: d.Span.Start, Revision: table.Revision()}},
		},
		table: table, prepared: map[TxnID]*Prepared{}, decisions: map[TxnID]Decision{}, passed: map[TxnID]base.Timestamp{}, leftOut: map[base.Key]bool{},
	}
}

// At says which version the cluster has, ahead of the first row.
func (b *Rebuild) At(version base.Version) *Rebuild {
	b.state.Segments[0].Versions = firstSum(version)
	return b
}

// LockedRows returns in order the records of the rows to which some states have prepared writes.
func LockedRows(states [][]byte) (records []string, _ error) {
	for _, encoded := range states {
		s, err := decodeState(encoded)
		if err != nil {
			return nil, err
		}
		for _, txn := range s.Prepared {
			for _, w := range txn.Writes {
				records = append(records, statemachine.RowSpace+string(w.Key))
			}
		}
	}
	slices.Sort(records)
	return slices.Compact(records), nil
}

// LeaveOut says, ahead of [Rebuild.Inherit], that a key's row is not known. Its prepared writes are kept only if none builds on it.
// They lose their conditions, which a commit shows to have held.
func (b *Rebuild) LeaveOut(key base.Key) { b.leftOut[key] = true }

// Inherit takes what it can use of one copy's state. best says for which keys that copy is the best, and source for which it gives the prepared writes.
func (b *Rebuild) Inherit(encoded []byte, best, source func(base.Key) bool) error {
	old, err := decodeState(encoded)
	if err != nil {
		return err
	}
	s := &b.state
	s.Now, s.KeepUntil, s.Veto = max(s.Now, old.Now), max(s.KeepUntil, old.KeepUntil), max(s.Veto, old.Veto)
	s.HighestWrite, s.HighestDelete = max(s.HighestWrite, old.HighestWrite), max(s.HighestDelete, old.HighestDelete)
	s.LastArmed, s.LastSeal = max(s.LastArmed, old.LastArmed), max(s.LastSeal, old.LastSeal)
	s.Epochs, s.Lasting = union(s.Epochs, old.Epochs), union(s.Lasting, old.Lasting)
	b.Owe(old.Owed)
	if len(old.Changes) > len(s.Changes) {
		s.Changes = old.Changes
	}
	for _, d := range old.Decisions {
		if best(d.Anchor) {
			b.decisions[d.Txn] = d
		}
	}
	baseless := map[base.Key]bool{}
	for _, txn := range old.Prepared {
		for i, w := range txn.Writes {
			if b.leftOut[w.Key] {
				txn.Writes[i], baseless[w.Key] = w.unconditional(), baseless[w.Key] || !w.Replace
			}
		}
	}
	for _, txn := range old.Prepared {
		if part := txn.only(func(w Write) bool { return source(w.Key) && !baseless[w.Key] }); len(part.Writes) > 0 {
			b.prepared[txn.Txn] = joinParts(b.prepared[txn.Txn], part)
			b.passed[txn.Txn] = max(b.passed[txn.Txn], txn.Above)
		}
	}
	return nil
}

// Close has the range take no transaction, since its table has been deleted or replaced.
func (b *Rebuild) Close() { b.state.Closed = true }

// Owe has the range commit some of its prepared attempts, whose verdicts the meta group may have forgotten.
func (b *Rebuild) Owe(commits []Verdict) { b.owed = append(b.owed, commits...) }

// StateOfOutcomes stands in for a state that is lost, so that [Rebuild.Inherit] still learns which epochs have outcomes.
// page returns the first keys of an interval of the records that are left, and where to go on.
func StateOfOutcomes(page func(statemachine.Interval) (keys []string, next string, _ error)) ([]byte, error) {
	var s State
	for in := (statemachine.Interval{Start: statemachine.RepeatSpace, End: string(statemachine.RepeatSpace[0] + 1)}); in.Start < in.End; {
		keys, next, err := page(in)
		if err != nil {
			return nil, err
		}
		in.Start = next
		if len(keys) == 0 {
			continue
		}
		e := Epoch(binary.BigEndian.Uint32([]byte(keys[0][len(statemachine.RepeatSpace):])))
		in.Start = (e + 1).prefix()
		if e&lastingMark != 0 {
			s.Lasting = append(s.Lasting, e)
		} else {
			s.Epochs = append(s.Epochs, e)
		}
	}
	return statemachine.Encode(nil, &s), nil
}

func union(a, b []Epoch) []Epoch {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// joinParts makes one attempt of two that were prepared in neighbouring ranges. What they disagree on counts as not yet known.
func joinParts(a, b *Prepared) *Prepared {
	if a == nil {
		return b
	}
	a.Writes = slices.SortedFunc(slices.Values(slices.Concat(a.Writes, b.Writes)), func(x, y Write) int { return cmp.Compare(x.Key, y.Key) })
	a.Receipt, a.Above = cmp.Or(a.Receipt, b.Receipt), min(a.Above, b.Above)
	if a.TS != b.TS {
		a.TS = 0
	}
	a.Voted = a.Voted && b.Voted && a.Vote == b.Vote
	return a
}

// AddRow counts the next record of the range's rows. It fills each segment to seven eighths, since longer pieces compress better.
func (b *Rebuild) AddRow(key, value []byte) {
	s, v := &b.state, decodeVersion(value)
	row := b.table.MeasureStored(v.Row)
	if last := &s.Segments[len(s.Segments)-1]; last.Totals.Rows > 0 && 8*(last.bytes()+row.In[base.NDJSON].Bytes) > 7*s.SegmentBytes {
		s.Segments = append(s.Segments, Segment{Start: base.Key(key[len(statemachine.RowSpace):]), Revision: b.table.Revision(), Versions: min(last.Versions, ofNoRows)})
	}
	last := &s.Segments[len(s.Segments)-1]
	last.Totals.Add(row)
	last.Versions = last.Versions.plus(sumOfVersion(v))
	s.HighestWrite = max(s.HighestWrite, v.TS)
}

// IsLater reports whether one record of a row has a later version than another.
func IsLater(value, than []byte) bool { return decodeVersion(value).TS > decodeVersion(than).TS }

// OutcomePrefixes returns, in order, the prefixes under which the copies file the outcomes of transactions by their keys.
func (b *Rebuild) OutcomePrefixes() (prefixes []string) {
	for _, e := range slices.Concat(b.state.Epochs, b.state.Lasting) {
		prefixes = append(prefixes, e.prefix())
	}
	return prefixes
}

// StateAs is [Rebuild.State] for a range whose descriptor was not yet known when its rows came.
func (b *Rebuild) StateAs(d base.Descriptor) []byte {
	b.state.Descriptor = d
	return b.State()
}

// Essence returns what all replicas of a new range must agree on. It leaves out the sums of versions, so the cluster's version does not change it.
func (b *Rebuild) Essence() []byte {
	plain := *b
	plain.state.Descriptor, plain.state.Segments = base.Descriptor{Span: b.state.Descriptor.Span}, slices.Clone(b.state.Segments)
	for i := range plain.state.Segments {
		plain.state.Segments[i].Versions = 0
	}
	return plain.State()
}

// RowsOf returns the records of the current rows in a span.
func RowsOf(s base.Span) statemachine.Interval { return within(statemachine.RowSpace, s) }

// RecordPrefix returns what comes before the row in the record of a version.
func RecordPrefix(ts base.Timestamp) []byte { return Version{TS: ts}.encode() }

// State returns the encoded state. Its prepared attempts are settled like any whose coordinator has gone.
func (b *Rebuild) State() []byte {
	s := b.state
	s.Prepared = slices.SortedFunc(maps.Values(b.prepared), func(x, y *Prepared) int { return cmp.Compare(x.Serial, y.Serial) })
	for _, v := range b.owed {
		if b.prepared[v.Txn] != nil && v.TS > b.passed[v.Txn] {
			s.Owed = append(s.Owed, v)
		}
	}
	s.Prepares = uint64(len(s.Prepared))
	for i, txn := range s.Prepared {
		// The serials of different ranges cannot be compared. With the latest barrier, a commit merely waits for all of its undecided blockers.
		txn.Serial = uint64(i + 1)
		if txn.TS != 0 {
			txn.Barrier = s.Prepares
		} else {
			txn.Doomed = true
		}
	}
	s.Decisions = slices.SortedFunc(maps.Values(b.decisions), func(x, y Decision) int { return cmp.Compare(x.TS, y.TS) })
	return statemachine.Encode(nil, &s)
}
