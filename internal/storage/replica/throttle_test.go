package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestLargeCommandsWaitWhileNoMajorityAppliesPromptly(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader, large := r.leader("b", 1), "b "+strings.Repeat(".", bulkBytes)
		slow := func(nodes ...base.NodeID) {
			r.lose(func(from, _ base.NodeID, m *wire.Message) bool {
				if m.Type == raftpb.MsgHeartbeatResp && slices.Contains(nodes, from) {
					m.Kind = wire.Lagging
				}
				return false
			})
			time.Sleep(2 * tick)
		}
		wait := func(command string) time.Duration {
			began := time.Now()
			r.check(propose(leader, command))
			return time.Since(began)
		}
		slow(2)
		must.Equal(t, "the wait with one slow follower", wait(large), 0)
		slow(2, 3)
		must.Equal(t, "a small command's wait with two", wait("c 1"), 0)
		must.Equal(t, "a large one's", wait(large).Truncate(time.Second), throttleTime)

		answer, began := submit(leader, large), time.Now()
		slow(2)
		r.check(<-answer)
		must.Equal(t, "its wait if one catches up", time.Since(began), 2*tick)

		slow(2, 3)
		answer = submit(leader, large)
		r.host(1).Remove(leader)
		must.Equal(t, "its answer if the replica is removed", <-answer, ErrNotLeader)
	})
}

func TestLargeCommandsWaitWhileHistoryHasNoRoom(t *testing.T) {
	for name, node := range map[string]base.NodeID{"at the leader": 1, "at a follower": 2} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, 3, func(t *testing.T, r *rig) {
				leader, db := r.leader("b", 1), r.host(node).Store
				wait := func(command string) time.Duration {
					began := time.Now()
					r.check(propose(leader, command))
					return time.Since(began).Truncate(time.Second)
				}
				db.SetHistoryLimit(1)
				history := db.NewBuffer()
				history.Set(statemachine.HistorySpace+"k", make([]byte, 8<<20))
				must.Equal(t, "the history has room", history.Admit(), false)
				must.Equal(t, "a small command's wait", wait("c 1"), 0)
				time.Sleep(2 * tick)
				large := "b " + strings.Repeat(".", bulkBytes)
				must.Equal(t, "a large one's", wait(large), throttleTime)
				db.SetHistoryLimit(1 << 30)
				must.Equal(t, "a large one's once there is room", wait(large), 0)
			})
		})
	}
}

func TestSmallCommandsWaitBrieflyBeforeTheLimitOnHistoryGivesWay(t *testing.T) {
	for name, node := range map[string]base.NodeID{"at the leader": 1, "at a follower": 2} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, 3, func(t *testing.T, r *rig) {
				leader, db := r.leader("b", 1), r.host(node).Store
				wait := func(structural bool) time.Duration {
					began, answer := time.Now(), make(chan error, 1)
					leader.Propose([]byte("c 1"), structural, func(_ []byte, err error) { answer <- err })
					r.check(<-answer)
					return time.Since(began).Truncate(time.Second)
				}
				history := db.NewBuffer()
				history.Set(statemachine.HistorySpace+"k", make([]byte, 20<<20))
				choke := func() {
					wait(false) // the range is awake
					db.SetHistoryLimit(1)
					must.Equal(t, "the history has room", history.Admit(), false)
					time.Sleep(2 * tick)
				}
				choke()
				must.Equal(t, "the wait of a command that may end an instant", wait(true), 0)
				must.Equal(t, "another's", wait(false), throttleTime)
				time.Sleep(3 * time.Second)
				choke()
				must.Equal(t, "its wait if no room has come after 5 s", wait(false), 0)

				db.SetHistoryLimit(1 << 30)
				choke()
				time.AfterFunc(time.Second, func() { db.SetHistoryLimit(1 << 30) })
				must.Equal(t, "its wait in the next flood, if room comes after a second", wait(false), time.Second)
			})
		})
	}
}
