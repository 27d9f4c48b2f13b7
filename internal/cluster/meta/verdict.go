package meta

import (
	"cmp"
	"encoding/binary"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Verdict is the outcome of an attempt at a transaction that spans tables, if a fault has kept its ranges from agreeing on one.
// It is kept until every range has said that it will never need it, since a range may be down for any time.
type Verdict struct {
	Coordinator base.NodeID
	Serial      uint64         // of the attempt, at its coordinator
	TS          base.Timestamp // zero for an abort
	Began       base.Time      `msg:",omitempty"` // zero in format 3, whose verdicts are kept for good
}

// Verdicts says which attempts the meta group can still judge, by when they began.
type Verdicts struct {
	Horizon base.Time // those from before it are forgotten
	Oldest  base.Time // of those on record, or zero
}

func (v *Verdicts) note(began base.Time) {
	if began != 0 {
		v.Oldest = min(cmp.Or(v.Oldest, began), began)
	}
}

// judge records a verdict, unless its attempt has one, and answers with the timestamp of the one that stands.
// It refuses an attempt whose verdict may have been forgotten, so it never contradicts itself.
func (m *Machine) judge(v Verdict) Result {
	key := string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte(verdictSpace), uint32(v.Coordinator)), v.Serial))
	switch {
	case m.load(key, &v):
	case v.Began != 0 && v.Began < m.Verdicts.Horizon:
		return failure(base.NotFound, "the attempt is too old to have a verdict")
	default:
		m.store.Set(key, statemachine.Encode(nil, &v))
		m.Verdicts.note(v.Began)
	}
	return Result{TS: v.TS}
}

func (m *Machine) forgetVerdicts(horizon base.Time) {
	m.Verdicts = Verdicts{Horizon: max(m.Verdicts.Horizon, horizon)}
	var keys []string
	m.store.Scan(verdictSpace, verdictSpace+"\xff", func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	for _, key := range keys {
		var v Verdict
		if m.load(key, &v); v.Began != 0 && v.Began < m.Verdicts.Horizon {
			m.store.Delete(key)
		} else {
			m.Verdicts.note(v.Began)
		}
	}
}
