// Package record is what a store holds about its replicas themselves: their saved states, and the tombstones of those that were removed.
// It owns the keys and the encoding of those, and compares them with the log.
package record

import (
	"encoding/binary"
	"iter"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// Record is what the store holds for each replica:
//
//	replica id (8 bytes), applied index (8), its term (8), the machine's state
type Record struct {
	ID      base.ReplicaID
	Applied raftlog.Position
	State   []byte
}

// HeaderLen is the length of an encoded record without its state.
const HeaderLen = 24

// Encode returns the record in one piece.
func (r Record) Encode() []byte {
	b := make([]byte, 0, HeaderLen+len(r.State))
	for _, n := range []uint64{uint64(r.ID), r.Applied.Index, r.Applied.Term} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return append(b, r.State...)
}

// PartBytes is the most of a state that one value in the store has. A state includes the writes of prepared transactions, and
// so can have many megabytes. Every flush and compaction would hold several copies of such a value, and keep the buffers.
const PartBytes = 256 << 10

// Values returns the keys and values under which a range's record is stored, in key order.
// The first has the header. The others go on with the state, and share its memory.
func (r Record) Values(id base.RangeID) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		first := Record{r.ID, r.Applied, r.State[:min(len(r.State), PartBytes)]}
		more := yield(PartKey(id, 0), first.Encode())
		for i := 1; more && i < PartsOf(len(r.State)); i++ {
			more = yield(PartKey(id, i), r.State[i*PartBytes:min(len(r.State), (i+1)*PartBytes)])
		}
	}
}

// PartsOf returns how many values a state of some length is stored in.
func PartsOf(stateBytes int) int { return max(1, (stateBytes+PartBytes-1)/PartBytes) }

// PartKey is where one part of a range's record is saved.
func PartKey(id base.RangeID, part int) string {
	key := rangeKey(statemachine.StateSpace, id)
	if part == 0 {
		return key
	}
	return string(binary.BigEndian.AppendUint32([]byte(key+"#"), uint32(part)))
}

// Decode undoes [Record.Encode]. It needs at least [HeaderLen] bytes, and shares their memory.
func Decode(b []byte) Record {
	at := func(i int) uint64 { return binary.BigEndian.Uint64(b[8*i:]) }
	return Record{base.ReplicaID(at(0)), raftlog.Position{Index: at(1), Term: at(2)}, b[HeaderLen:]}
}

func rangeKey(space string, id base.RangeID) string {
	return string(binary.BigEndian.AppendUint64([]byte(space), uint64(id)))
}

// Interval has all the keys of a range's record. Those after the first go on with a character of ASCII.
func Interval(id base.RangeID) statemachine.Interval {
	return statemachine.Interval{Start: PartKey(id, 0), End: PartKey(id, 0) + "\xff"}
}

// FoundingKey is where the record with which a range without rows began is kept, in case the later ones are lost.
func FoundingKey(id base.RangeID) string { return rangeKey(statemachine.FoundingSpace, id) }

// SettledKey is where the settled layer of a [statemachine.Layered] is saved. It comes right after the parts of the replica's record.
func SettledKey(id base.RangeID) string { return rangeKey(statemachine.StateSpace, id) + "+" }

// ReleasedKey is where the index is saved up to which a replica's deletions of history have run ahead of its record.
func ReleasedKey(id base.RangeID) string { return rangeKey(statemachine.StateSpace, id) + "!" }

// Origin is where the log of a new range begins. It is not zero,
// so that a replica with no state can never catch up from the log alone.
var Origin = raftlog.Position{Index: 1, Term: 1}

// Set writes a range's record. It leaves any further parts that an earlier one had.
func Set(buffer *store.Buffer, id base.RangeID, rec Record) {
	for key, value := range rec.Values(id) {
		buffer.Set(key, value)
	}
}

// FinishImport ends an import with a replica's own record.
func FinishImport(files *store.Import, id base.RangeID, rec Record) error {
	for key, value := range rec.Values(id) {
		if err := files.Set([]byte(key), value); err != nil {
			return err
		}
	}
	return files.Finish()
}

// SetTombstone notes that a replica has been removed, so that neither it nor an earlier one of its range comes back.
func SetTombstone(buffer *store.Buffer, id base.RangeID, replica base.ReplicaID) {
	buffer.Set(rangeKey(statemachine.TombstoneSpace, id), binary.BigEndian.AppendUint64(nil, uint64(replica)))
}

// WholeSpace has all the keys of one kind of record.
func WholeSpace(space string) statemachine.Interval {
	return statemachine.Interval{Start: space, End: string(space[0] + 1)}
}
