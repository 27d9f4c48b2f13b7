package meta

import (
	"cmp"
	"encoding/binary"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Verdict is the record of an attempt that was aborted, or whose coordinator never said that its commit was finished. It is kept until every range has
// said that it will never need it, since a range may be down for any time. As a command, it settles a joint attempt of disk format 3.
type Verdict struct {
	Coordinator base.NodeID
	Serial      uint64         // of the attempt, at its coordinator
	TS          base.Timestamp // zero for an abort
	Began       base.Time      `msg:",omitzero"` // zero in format 3, whose verdicts are kept for good
}

// Verdicts bounds those that the meta group has, by when their attempts began and by their timestamps.
type Verdicts struct {
	Horizon base.Time // those from before it are forgotten
	Oldest  base.Time // of those in the store, or zero
	Newest  base.Time `msg:",omitempty"` // likewise
	// NewestCommit is Newest without the aborts.
	NewestCommit base.Time `msg:",omitempty"`

	Highest   base.Timestamp `msg:",omitempty"` // of all commits
	Forgotten base.Timestamp `msg:",omitempty"` // the highest of those that have been dropped
	Aged      base.Timestamp `msg:",omitempty"` // see [Machine.storeOldCommits]
}

func (v *Verdicts) note(stored Verdict) {
	if began := stored.Began; began != 0 {
		v.Oldest, v.Newest = min(cmp.Or(v.Oldest, began), began), max(v.Newest, began)
	}
	if stored.TS != 0 {
		v.NewestCommit = max(v.NewestCommit, stored.Began)
	}
}

func (v *Verdict) key() string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte(verdictSpace), uint32(v.Coordinator)), v.Serial))
}

// judge records a verdict, unless its attempt has one, and answers with the timestamp of the one that stands.
// It refuses an attempt whose verdict may have been forgotten, so it never contradicts itself.
func (m *Machine) judge(v Verdict) Result {
	key := v.key()
	switch {
	case m.load(key, &v):
	case v.Began != 0 && v.Began < m.Verdicts.Horizon:
		return failure(base.NotFound, "the attempt is too old to have a verdict")
	default:
		m.store.Set(key, statemachine.Encode(nil, &v))
		m.Verdicts.note(v)
	}
	return Result{TS: v.TS}
}

func (m *Machine) forgetVerdicts(horizon base.Time) {
	m.Verdicts.Horizon, m.Verdicts.Oldest, m.Verdicts.Newest, m.Verdicts.NewestCommit = max(m.Verdicts.Horizon, horizon), 0, 0, 0
	var keys []string
	m.store.Scan(verdictSpace, verdictSpace+"\xff", func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	for _, key := range keys {
		var v Verdict
		m.load(key, &v)
		if v.Began != 0 && v.Began < m.Verdicts.Horizon {
			m.store.Delete(key)
			m.Verdicts.Forgotten = max(m.Verdicts.Forgotten, v.TS)
		} else {
			m.Verdicts.note(v)
		}
	}
}
