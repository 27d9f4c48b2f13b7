package replica

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

func TestAGroupsAppendsAreHeavyUntilItsLargeOneIsAcknowledged(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		var toThree []transport.Lane
		slow := true
		r.lose(func(from, to base.NodeID, m *wire.Message) bool {
			switch {
			case m.Type != raftpb.MsgApp && m.Kind != wire.Hints:
				must.Equal(t, "the lane of "+m.Type.String(), r.lane, transport.Urgent)
			case to == 3 && m.Kind == wire.Plain && len(m.Entries) > 0:
				toThree = append(toThree, r.lane)
			}
			return slow && from == 3 && m.Type == raftpb.MsgAppResp
		})
		for _, text := range []string{"a", strings.Repeat(".", transport.HeavyBytes), "b"} {
			r.check(propose(leader, "j "+text))
		}
		synctest.Wait()
		r.mu.Lock()
		slow = false
		r.mu.Unlock()
		time.Sleep(2 * tick)
		r.check(propose(leader, "k c"))
		r.heal()
		must.Equal(t, "the lanes", toThree, []transport.Lane{transport.Ordinary, transport.Heavy, transport.Heavy, transport.Ordinary})
	})
}
