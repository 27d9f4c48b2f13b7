package replica

import (
	"errors"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/recordsum"
	"github.com/quarrytide/tidemark/internal/storage/replica/mend"
	"github.com/quarrytide/tidemark/internal/storage/replica/metarestore"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

var errNoSum = errors.New("its state has no sum of its records")

// keepMetaWhole runs on a damaged node. It does not wait for a command to need a bad block, since the other copies may get worse.
func (h *Host) keepMetaWhole() {
	for pause := mend.FirstPause; wait.For(h.ctx, pause) == nil; pause = min(2*pause, mend.UnreadablePause) {
		if r := h.Replica(base.MetaRange); r != nil {
			if err := r.Restore(); err != nil && pause > mend.LongestPause {
				h.Logger.Error("cannot restore the meta group's records yet", "error", err)
			}
		}
	}
}

// Restore returns nil once the meta group's replica has read all of its records from the disk, or written them anew.
// If it finds the first bad block of a store, the node fails as at any other read.
func (r *Replica) Restore() error {
	h, in, hasSum := r.host, record.WholeSpace(statemachine.MetaSpace), false
	if err := h.Store.ScrubWithin(in); !store.IsCorrupt(err) {
		return err
	} else if !h.Damaged {
		h.Fail(err)
	}
	r.Inspect(func(m statemachine.Machine) {
		summed, ok := m.(recordsum.Machine)
		hasSum = ok && summed.RecordSum() != nil
	})
	if !hasSum {
		return errNoSum
	}
	found := metarestore.Gather(services{h}, h.Store, r.Descriptor(), r.replayer().FromFounding(r.Progress()))
	err := errChanged
	r.Inspect(func(m statemachine.Machine) {
		r.save()
		h.Store.Flush()
		var records int
		if records, err = found.Rewrite(m.(recordsum.Machine).RecordSum()); err == nil {
			h.Logger.Info("restored the meta group's records around bad blocks", "records", records, "entry", r.applied.Index)
		}
	})
	return err
}

// versions answers a member that is restoring its records, even if the replica here has lost its state.
func (h *Host) versions(id base.RangeID, q *raftpb.Message) (raftpb.Message, error) {
	var logged []recordsum.Candidate
	if r := h.Replica(id); r != nil {
		r.Inspect(func(statemachine.Machine) { // so that nothing is saved meanwhile
			for _, saved := range h.disk().Records(id, id+1) {
				_, logged = r.replayer().Guess(saved, math.MaxUint64, h.Store.NewBuffer())
			}
		})
	}
	return metarestore.Answer(h.Store, logged, q)
}
