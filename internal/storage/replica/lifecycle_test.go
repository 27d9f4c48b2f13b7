package replica

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
)

func TestARestartDropsTheLogOfARemovedReplica(t *testing.T) {
	withRig(t, 1, 1, func(t *testing.T, r *rig) {
		h := r.host(1)
		removed := h.Replica(firstRange)
		h.Remove(removed)
		r.check(h.writer.Exclusively(func() {
			h.writer.Append([]raftlog.Write{
				{Range: firstRange, Replica: removed.id, Reset: &record.Origin},  // as if the crash had come before the log was dropped
				{Range: secondRange, Replica: removed.id, Reset: &record.Origin}, // as if it had come while a snapshot was installed
			})
		}))
		r.crash(1)
		r.start(1)
		must.Equal(t, "the logs", r.host(1).Log.Groups(), []base.RangeID{secondRange})
	})
}
