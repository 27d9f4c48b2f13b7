package meta

import (
	"encoding/binary"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Verdict is the outcome of an attempt at a transaction that spans tables, if a fault has kept its ranges from agreeing on one.
// It is kept for good, since a range that needs it may be down for any time.
type Verdict struct {
	Coordinator base.NodeID
	Serial      uint64         // of the attempt, at its coordinator
	TS          base.Timestamp // zero for an abort
}

// judge records a verdict, unless its attempt has one, and answers with the timestamp of the one that stands.
func (m *Machine) judge(v Verdict) Result {
	key := string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte(verdictSpace), uint32(v.Coordinator)), v.Serial))
	if !m.load(key, &v) {
		m.store.Set(key, statemachine.Encode(nil, &v))
	}
	return Result{TS: v.TS}
}
