package ranges

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// raiseFloor does for writes what a seal does, with no instant to keep. Once it has answered, every write here that has a lower timestamp has been applied.
// It answers with the timestamp of the latest write.
func (r *Range) raiseFloor(key base.Key, ts base.Timestamp) statemachine.Outcome {
	r.state.LastSeal = max(r.state.LastSeal, ts)
	barrier := r.state.Prepares
	return r.await(key, func() (Result, bool) {
		for _, txn := range r.prepared {
			if txn.Serial <= barrier {
				return Result{}, false
			}
		}
		return Result{TS: r.state.HighestWrite}, true
	})
}
