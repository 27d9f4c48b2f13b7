package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// withColdRow starts three nodes that have "k" in their stores, and not in memory.
func withColdRow(t *testing.T, test func(t *testing.T, r *rig, leader *Replica)) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		must.Do(propose(r.leader("k", 1), "k old"))
		for id := range base.NodeID(3) {
			r.awaitValue(id+1, "k", "old")
			r.host(id + 1).Checkpoint()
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
func TestFollowersUseTheLeadersRowEvenWhileAppendsStream(t *testing.T) {
	withColdRow(t, func(t *testing.T, r *rig, leader *Replica) {
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool {
			for i := range m.Entries {
				if value, ok := hintedValue(m.Entries[i].Data, "ck"); m.Kind == wire.Hints && ok {
					copy(value, "OLD")
				}
			}
			return false
		})
		submit(leader, "k +")
		for range 50 {
			submit(leader, "p .")
		}
		time.Sleep(time.Second)
		for id := range base.NodeID(3) {
			want := "OLD+"
			if id+1 == leader.host.Node {
				want = "old+"
			}
			must.Equal(t, "k", value(r.host(id+1).Holding("k"), "k"), want)
		}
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
			follower.Inspect(func(statemachine.Machine) {
				follower.store.mu.Lock()
				defer follower.store.mu.Unlock()
				must.Equal(t, "no hints, nor room for any, "+when, follower.store.received == nil, true)
			})
		}
		hint := func(index uint64) {
			m := &wire.Message{Kind: wire.Hints, Message: raftpb.Message{Entries: []raftpb.Entry{newHint(index, "cz", nil)}}}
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

func TestAHintServesOnlyItsOwnCommandAndKey(t *testing.T) {
	db := must.Get(store.Open(store.Config{
		FS: vfs.NewMem(), Dir: "store", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
	}))
	defer db.Close()
	s := &hintedStore{Buffer: db.NewBuffer()}
	s.Set("ha", []byte("stored"))
	s.Commit()
	get := func(index uint64, key string) string {
		s.index = index
		return string(s.Get(key))
	}
	s.receive([]raftpb.Entry{
		newHint(4, "ha", []byte("past")), {Index: 5, Data: []byte{2, 'h'}},
		newHint(6, "ha", []byte("hinted")), newHint(7, "ha", nil),
		newHint(8, "ha", []byte("hinted")), newHint(8, "ha", []byte("from another leader")),
	}, maxHintBytes)
	must.Equal(t, "between commands", get(0, "ha"), "stored")
	must.Equal(t, "with a hint that is cut short", get(5, "ha"), "stored")
	must.Equal(t, "another key", get(6, "hb"), "")
	must.Equal(t, "its own key", get(6, "ha"), "hinted")
	must.Equal(t, "a record that was absent", get(7, "ha"), "")
	must.Equal(t, "before a write", get(8, "ha"), "hinted")
	s.Set("ha", []byte("written"))
	must.Equal(t, "after a write", get(8, "ha"), "written")

	for range 3 {
		s.receive([]raftpb.Entry{newHint(9, "ha", make([]byte, maxHintBytes/3))}, 2*maxHintBytes)
	}
	must.Equal(t, "hints held", len(s.received), 2)
	s.passed(9)
	s.receive([]raftpb.Entry{newHint(10, "ha", make([]byte, leastApplyBatchBytes))}, leastApplyBatchBytes)
	must.Equal(t, "those over the range's share", len(s.received), 0)
}
