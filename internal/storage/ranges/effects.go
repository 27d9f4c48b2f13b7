package ranges

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Most of a write's cost is in reading the old row, locking it and measuring both. An observer needs none of that, only the outcome.
// So it adopts the [Effects] that a voter has recorded, where it can get them. See journal/observing-effects.md.

//msgp:ignore recording listEnd
//msgp:vartuple Effects RowEffect StoredRecord Edits

// Effects is all that a stretch of transactions' commands did to a range. It is sent, and never stored.
type Effects struct {
	// State lacks what no transaction changes: the descriptor, the table and its name. Of its three long lists, it has only what the edits put there.
	State                   State
	Segments, Pins, Buckets Edits

	Rows           []RowEffect    // those of one key are in order
	Records        []StoredRecord // of history, outcomes and pieces
	Locked         []StoredRecord // the rows that are locked at the end, by their row keys
	SaveBeforeScan bool
}

// RowEffect is one write, or several writes to a key that no instant can tell apart.
type RowEffect struct {
	Key    string // in the store
	Old    Former
	TS     base.Timestamp
	Record []byte `msg:",zerocopy"` // empty for a deletion
	// Spliced says that Script makes the new row from the old. The store can then take a patch.
	Spliced bool
	Script  []byte `msg:",zerocopy"`
}

// StoredRecord is a key with its value, which is empty if it has none.
type StoredRecord struct {
	Key   string
	Value []byte `msg:",zerocopy"`
}

// Edits says how a list has changed: its new length, and the indexes that have new items.
type Edits struct {
	Len int
	At  []int
}

// listEnd is a copy of a list from some index on, before which it will not change.
type listEnd[T any] struct {
	from  int
	items []T
}

func endOf[T any](list []T, from int) listEnd[T] { return listEnd[T]{from, slices.Clone(list[from:])} }

// editsTo returns the edits that make a later form of the list, and their items.
func (old listEnd[T]) editsTo(now []T, same func(a, b *T) bool) (edits Edits, items []T) {
	edits.Len = len(now)
	for i := old.from; i < len(now); i++ {
		if i-old.from >= len(old.items) || !same(&old.items[i-old.from], &now[i]) {
			edits.At, items = append(edits.At, i), append(items, now[i])
		}
	}
	return edits, items
}

// fit reports whether the edits, with so many items, leave no gap in a list of some length.
func (e Edits) fit(length, items int) bool {
	last := -1
	for _, at := range e.At {
		if at <= last || at > length {
			return false
		}
		last, length = at, max(length, at+1)
	}
	return items == len(e.At) && last < e.Len && e.Len <= length
}

// edited makes edits that fit, in place.
func edited[T any](list []T, e Edits, items []T) []T {
	for i, at := range e.At {
		if at == len(list) {
			list = append(list, items[i])
		} else {
			list[at] = items[i]
		}
	}
	return list[:e.Len]
}

var errUnfitEffects = errors.New("the effects do not fit the range's state")

// Adopt implements [statemachine.Recorder].
func (r *Range) Adopt(encoded []byte) (saveBeforeScan bool, _ error) {
	var e Effects
	if _, err := e.UnmarshalMsg(encoded); err != nil {
		return false, fmt.Errorf("decode effects: %w", err)
	}
	was, s := &r.state, &e.State
	if !e.Segments.fit(len(was.Segments), len(s.Segments)) || !e.Pins.fit(len(was.Pins), len(s.Pins)) || !e.Buckets.fit(len(was.Buckets), len(s.Buckets)) {
		return false, errUnfitEffects
	}
	for i := range e.Rows {
		r.adoptRow(&e.Rows[i])
	}
	for _, record := range e.Records {
		r.store.Set(record.Key, record.Value)
	}

	settled := r.settled && len(s.Pins) == 0 // see [Range.pinsChanged]
	s.Descriptor, s.Table, s.Changes, s.Naming = was.Descriptor, was.Table, was.Changes, was.Naming
	s.Segments, s.Pins, s.Buckets = edited(was.Segments, e.Segments, s.Segments), edited(was.Pins, e.Pins, s.Pins), edited(was.Buckets, e.Buckets, s.Buckets)
	locked := make(map[base.Key]Version, len(e.Locked))
	for _, row := range e.Locked {
		locked[base.Key(row.Key)] = decodeVersion(orNil(row.Value))
	}
	r.indexWith(*s, func(key base.Key) Version { return locked[key] })
	r.inheritAll()
	r.settled = settled
	return e.SaveBeforeScan, nil
}

func (r *Range) adoptRow(e *RowEffect) {
	now := decodeVersion(orNil(e.Record))
	r.noteWrite(base.Key(e.Key[len(statemachine.RowSpace):]), e.Old, e.TS, now.Row)
	switch splicer, ok := r.store.(statemachine.Splicer); {
	case now.Row == nil:
		r.store.Delete(e.Key)
	case e.Spliced && ok:
		splicer.Splice(e.Key, e.Record, statemachine.Splice{Base: e.Old.TS, OldBytes: e.Old.Bytes, NewBytes: len(now.Row), Script: e.Script})
	default:
		r.store.Set(e.Key, e.Record)
	}
}

func orNil(value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	return value
}
