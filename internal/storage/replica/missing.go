package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A replica is missing if the node has its log, but neither its state nor its tombstone. A crash can cause that,
// in a split or in [Host.install], and the parent's log or the leader's snapshot then brings it back. So can damage.

// missingPause is how long a replica may be missing before that is reported as an error, and again.
const missingPause = 30 * time.Second

// mindMissing reports the replicas that are missing at the start, for as long as they are.
// It fails if one is the meta group's, which comes from no split, and there is no peer to send it.
func (h *Host) mindMissing() error {
	present := func(id base.RangeID) bool { return h.Replica(id) != nil }
	missing := h.disk().LogsWithout(present)
	if len(missing) == 0 {
		return nil
	}
	if len(h.Peers) == 0 && slices.Contains(missing, base.MetaRange) {
		return fmt.Errorf("%w: the store is older than the log, since it lacks the ranges %v", raftlog.ErrCorrupt, missing)
	}
	h.Logger.Warn("the store lacks some replicas that have a log, so they wait for a split or a snapshot", "ranges", missing)
	h.running.Go(func() {
		for wait.For(h.ctx, missingPause) == nil {
			now := h.disk().LogsWithout(present)
			if missing = slices.DeleteFunc(missing, func(id base.RangeID) bool { return !slices.Contains(now, id) }); len(missing) == 0 {
				return
			}
			h.Logger.Error("the store still lacks some replicas that have a log", "ranges", missing)
		}
	})
	return nil
}
