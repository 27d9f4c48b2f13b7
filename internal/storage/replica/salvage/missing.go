package salvage

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A replica is missing if the node has its log, but neither its state nor its tombstone. A crash can cause that,
// in a split or while a snapshot is installed, and the parent's log or the leader's snapshot then brings it back. So can damage.

// MissingPause is how long a replica may be missing before that is reported as an error, and again.
const MissingPause = 30 * time.Second

// ReportMissing reports the replicas that are missing at the start, for as long as they are.
// It fails if one is the meta group's, which comes from no split, and there is no peer to send it.
func (s *Salvager) ReportMissing() error {
	present := s.Host.Has
	missing := s.LogsWithout(present)
	if len(missing) == 0 {
		return nil
	}
	if len(s.Peers) == 0 && slices.Contains(missing, base.MetaRange) {
		return fmt.Errorf("%w: the store is older than the log, since it lacks the ranges %v", raftlog.ErrCorrupt, missing)
	}
	s.Logger.Warn("the store lacks some replicas that have a log, so they wait for a split or a snapshot", "ranges", missing)
	s.Host.Go(func() {
		for wait.For(s.Host.Context(), MissingPause) == nil {
			now := s.LogsWithout(present)
			missing = slices.DeleteFunc(missing, func(id base.RangeID) bool { return !slices.Contains(now, id) })
			if len(missing) == 0 {
				return
			}
			s.Logger.Error("the store still lacks some replicas that have a log", "ranges", missing)
		}
	})
	return nil
}
