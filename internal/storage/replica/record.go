package replica

import (
	"encoding/binary"
	"iter"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// record is what the store holds for each replica:
//
//	replica id (8 bytes), applied index (8), its term (8), the machine's state
type record struct {
	id      base.ReplicaID
	applied raftlog.Position
	state   []byte
}

const recordHeaderLen = 24

func (r record) encode() []byte {
	b := make([]byte, 0, recordHeaderLen+len(r.state))
	for _, n := range []uint64{uint64(r.id), r.applied.Index, r.applied.Term} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return append(b, r.state...)
}

// partBytes is the most of a state that one value in the store has. A state includes the writes of prepared transactions, and
// so can have many megabytes. Every flush and compaction would hold several copies of such a value, and keep the buffers.
const partBytes = 256 << 10

// values returns the keys and values under which a range's record is stored, in key order.
// The first has the header. The others go on with the state, and share its memory.
func (r record) values(id base.RangeID) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		first := record{r.id, r.applied, r.state[:min(len(r.state), partBytes)]}
		more := yield(partKey(id, 0), first.encode())
		for i := 1; more && i < partsOf(len(r.state)); i++ {
			more = yield(partKey(id, i), r.state[i*partBytes:min(len(r.state), (i+1)*partBytes)])
		}
	}
}

// partsOf returns how many values a state of some length is stored in.
func partsOf(stateBytes int) int { return max(1, (stateBytes+partBytes-1)/partBytes) }

func partKey(id base.RangeID, part int) string {
	key := rangeKey(statemachine.StateSpace, id)
	if part == 0 {
		return key
	}
	return string(binary.BigEndian.AppendUint32([]byte(key+"#"), uint32(part)))
}

func decodeRecord(b []byte) record {
	at := func(i int) uint64 { return binary.BigEndian.Uint64(b[8*i:]) }
	return record{base.ReplicaID(at(0)), raftlog.Position{Index: at(1), Term: at(2)}, b[recordHeaderLen:]}
}

func rangeKey(space string, id base.RangeID) string {
	return string(binary.BigEndian.AppendUint64([]byte(space), uint64(id)))
}

// recordInterval has all the keys of a range's record. Those after the first go on with a character of ASCII.
func recordInterval(id base.RangeID) statemachine.Interval {
	return statemachine.Interval{Start: partKey(id, 0), End: partKey(id, 0) + "\xff"}
}

// foundingKey is where the record with which [Host.Bootstrap] made a replica is kept, for a [salvage].
func foundingKey(id base.RangeID) string { return rangeKey(statemachine.FoundingSpace, id) }

// settledKey is where the settled layer of a [statemachine.Layered] is saved. It comes right after the parts of the replica's record.
func settledKey(id base.RangeID) string { return rangeKey(statemachine.StateSpace, id) + "+" }

// releasedKey is where the index is saved up to which a replica's deletions of history have run ahead of its record.
func releasedKey(id base.RangeID) string { return rangeKey(statemachine.StateSpace, id) + "!" }
