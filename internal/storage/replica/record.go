package replica

import (
	"encoding/binary"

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

func decodeRecord(b []byte) record {
	at := func(i int) uint64 { return binary.BigEndian.Uint64(b[8*i:]) }
	return record{base.ReplicaID(at(0)), raftlog.Position{Index: at(1), Term: at(2)}, b[recordHeaderLen:]}
}

func rangeKey(space string, id base.RangeID) string {
	return string(binary.BigEndian.AppendUint64([]byte(space), uint64(id)))
}

// settledKey is where the settled layer of a [statemachine.Layered] is saved. It comes right after the replica's record.
func settledKey(id base.RangeID) string { return rangeKey(statemachine.StateSpace, id) + "+" }
