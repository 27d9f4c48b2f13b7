package replica

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// withColdRow starts three nodes that have "k" in their stores, and not in memory.
func withColdRow(t *testing.T, test func(t *testing.T, r *rig, leader *Replica)) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		must.Do(propose(r.leader("k", 1), "k old"))
		for id := range base.NodeID(3) {
			r.awaitValue(id+1, "k", "old")
			r.checkpoint(id + 1)
		}
		r.crash(1, 2, 3)
		for id := range base.NodeID(3) {
			r.start(id + 1)
		}
		leader := r.leader("k", 1, 2, 3)
		must.Do(confirm(leader))
		test(t, r, leader)
	})
}

// The hints are forged on their way, so that a follower's value shows where it came from.
func forgeHints(r *rig) {
	r.lose(func(_, _ base.NodeID, m *wire.Message) bool {
		for i := range m.Entries {
			if value, ok := wire.HintedValue(m.Entries[i].Data, "ck"); m.Kind == wire.Hints && ok {
				copy(value, "OLD")
			}
		}
		return false
	})
}

func wantFollowersToUseTheHint(t *testing.T, r *rig, leader *Replica) {
	t.Helper()
	time.Sleep(time.Second)
	for id := range base.NodeID(3) {
		want := "OLD+"
		if id+1 == leader.host.Node {
			want = "old+"
		}
		must.Equal(t, "k", value(r.host(id+1).Holding("k"), "k"), want)
	}
}

func TestFollowersUseTheLeadersRowEvenWhileAppendsStream(t *testing.T) {
	withColdRow(t, func(t *testing.T, r *rig, leader *Replica) {
		forgeHints(r)
		submit(leader, "k +")
		for range 50 {
			submit(leader, "p .")
		}
		wantFollowersToUseTheHint(t, r, leader)
	})
}

func TestFollowersWaitForTheRowsOfALeaderThatIsSlowToApply(t *testing.T) {
	withColdRow(t, func(t *testing.T, r *rig, leader *Replica) {
		forgeHints(r)
		synctest.Wait()
		leader.inboxMu.Lock()
		leader.scheduled = true // so no worker comes
		leader.inboxMu.Unlock()
		submit(leader, "k +")
		time.Sleep(2 * time.Second)
		leader.awaitWorker()
		wantFollowersToUseTheHint(t, r, leader)
	})
}

func TestFollowersDoWithoutHints(t *testing.T) {
	withColdRow(t, func(_ *testing.T, r *rig, leader *Replica) {
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool { return m.Kind == wire.Hints })
		must.Do(propose(leader, "k +"))
		for id := range base.NodeID(3) {
			r.awaitValue(id+1, "k", "old+")
		}
	})
}

func TestHintsThatComeTooLateAreNotKept(t *testing.T) {
	withColdRow(t, func(t *testing.T, r *rig, leader *Replica) {
		must.Do(propose(leader, "k +"))
		id := leader.host.Node%3 + 1
		r.awaitValue(id, "k", "old+")
		follower := r.host(id).Holding("k")
		wantNone := func(when string) {
			synctest.Wait() // so that no hint arrives while the store's field is read without its lock
			follower.Inspect(func(statemachine.Machine) {
				must.Equal(t, "no room for hints "+when, reflect.ValueOf(&follower.store).Elem().FieldByName("received").IsNil(), true)
				must.Equal(t, "bytes of hints "+when, follower.store.HintBytes(), 0)
			})
		}
		hint := func(index uint64) {
			m := &wire.Message{Kind: wire.Hints, Message: raftpb.Message{Entries: []raftpb.Entry{wire.NewHint(index, "cz", nil)}}}
			must.Do(follower.withGroup(func(g *group) { g.receive(m) }))
		}
		wantNone("once they are used")
		hint(follower.Progress())
		wantNone("of a command that is applied")
		hint(follower.Progress() + 1)
		must.Do(propose(leader, "k +"))
		r.awaitValue(id, "k", "old++")
		wantNone("that their command did not ask for")
	})
}
