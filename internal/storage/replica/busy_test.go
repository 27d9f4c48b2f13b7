package replica

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

func TestALeaderAtItsLimitOfUncommittedEntriesIsBusyAndStillLeads(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool { return m.Type == raftpb.MsgApp })
		text := strings.Repeat("v", bulkBytes/2)
		var last <-chan error
		for i := range maxUncommittedBytes/len(text) + 2 {
			last = submit(leader, fmt.Sprintf("k%d %s", i, text))
			synctest.Wait()
		}
		must.Equal(t, "the answer to a gathered command", <-last, ErrBusy)
		must.Equal(t, "the answer to a structural one", propose(leader, "split "+text+text), ErrBusy)
		must.Equal(t, "whether it leads", leader.Leads(), true)
		r.heal()
		r.await("room for a command", func() bool { return propose(leader, "k after") == nil })
	})
}
