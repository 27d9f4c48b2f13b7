package replica

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/machinestore"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

func TestAFollowerLeavesAHugeEntryInItsLogUntilItsTurn(t *testing.T) {
	withLogOf(t, 64<<20, 3, 3, func(t *testing.T, r *rig) {
		leader, long := r.leader("k", 1), strings.Repeat("x", machinestore.HugeBytes)
		follower := r.host(3).Holding("k")
		follower.inboxMu.Lock()
		follower.scheduled = true // as if every worker were busy
		follower.inboxMu.Unlock()
		r.check(propose(leader, "k "+long))
		r.check(propose(leader, "k y"))
		time.Sleep(time.Second)
		synctest.Wait()

		follower.inboxMu.Lock()
		held := wire.DataBytes(follower.committed)
		follower.inboxMu.Unlock()
		must.Equal(t, "it holds only a few bytes", 0 < held && held < 100, true)
		follower.awaitWorker()
		r.await("it has applied both", func() bool { return value(follower, "k") == long+"y" })
	})
}
