// Package machines tells package replica, which knows no state machine, which one each Raft group runs, and which commands it may be given.
package machines

import (
	"fmt"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Open opens the state machine of the meta group, or of a range.
func Open(id base.RangeID, state []byte, s statemachine.Store) (statemachine.Machine, error) {
	if id == base.MetaRange {
		return meta.Open(state, s)
	}
	return ranges.OpenSharing(state, s, shareTable)
}

// Gate returns a check that refuses any command which has something later than a node's current version.
// It catches a proposer that forgot to ask, and costs nothing once an upgrade is finished.
func Gate(release base.Version, current func() base.Version) func(base.RangeID, []byte) error {
	type checks struct{ meta, ranges func([]byte) error }
	at := map[base.Version]checks{}
	for v := base.OldestVersion; v < release; v++ {
		at[v] = checks{statemachine.DecoderAt[*meta.Command](v).Check, statemachine.DecoderAt[*ranges.Command](v).Check}
	}
	return func(id base.RangeID, command []byte) error {
		version := current()
		if version == release || len(command) == 0 {
			return nil
		}
		check := at[version].ranges
		if id == base.MetaRange {
			check = at[version].meta
		}
		if err := check(command); err != nil {
			return fmt.Errorf("the cluster is at version %d until 'tidemark upgrade finish' is run, and there %w", version, err)
		}
		return nil
	}
}
