package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/replay"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// withSurvivor has node 3 log some commands, of whose commit it never hears. The other two are then lost.
func withSurvivor(t *testing.T, test func(*rig, *Replica)) {
	withRig(t, 3, 3, func(_ *testing.T, r *rig) {
		r.write("b", "b 1", "gone 1")
		r.awaitValue(3, "gone", "1")
		heard := r.host(3).Holding("b").Progress()
		r.lose(func(_, to base.NodeID, m *wire.Message) bool {
			if to == 3 && (m.Type == raftpb.MsgApp || m.Type == raftpb.MsgHeartbeat) {
				m.Commit = min(m.Commit, heard)
			}
			return to == 2
		})
		r.write("b", "b 2", "erase gone", "x 1", "split m")
		r.crash(1, 2)
		survivor := r.host(3).Holding("b")
		must.Equal(r.t, "what it has applied, and whether it stops", []any{value(survivor, "b"), r.host(3).Retire(survivor)}, []any{"1", true})
		test(r, survivor)
	})
}

func allRows(m *replay.Result) string {
	page := m.Page(record.WholeSpace(statemachine.RowSpace))
	return fmt.Sprintf("%s %s", page.Keys, page.Values)
}

func TestAReplayOfAReplicaHasAllThatItHasLogged(t *testing.T) {
	withSurvivor(t, func(r *rig, survivor *Replica) {
		for range 2 {
			m := survivor.Replay()
			must.Equal(r.t, "the rows, the span and the states", []any{allRows(m), m.Descriptor.Span, len(m.States)}, []any{"[cb cx] [12 1]", base.Span{Start: "a", End: "z"}, 2})
			r.crash(3)
			r.start(3)
			survivor = r.host(3).Holding("b")
		}
	})
}

func TestARecoveredRangeTakesARetiredReplicasPlaceOnlyOnceItIsWhole(t *testing.T) {
	withSurvivor(t, func(r *rig, survivor *Replica) {
		h, generation := r.host(3), base.Era(2).FirstGeneration()
		d := base.Descriptor{ID: 99, Span: survivor.Descriptor().Span, Generation: generation, Replicas: []base.Replica{{ID: base.NewReplicaID(generation, 3)}}}
		found := func(failure error) error {
			return h.Found(d, []*Replica{survivor}, func(set func(string, []byte) error) ([]byte, error) {
				return statemachine.Encode(nil, &d), errors.Join(set(statemachine.RowSpace+"b", []byte("new")), failure)
			})
		}
		must.Equal(r.t, "an interrupted try", errors.Is(found(errBusy), errBusy), true)
		must.Equal(r.t, "the old rows", allRows(survivor.Replay()), "[cb cx] [12 1]")
		r.check(found(nil))
		must.Equal(r.t, "a second try", found(nil), errChanged)
		r.crash(3)
		r.start(3)
		time.Sleep(time.Second)
		r.reads(r.leader("b", 3), "b", "new")
		r.reads(r.leader("b", 3), "gone", "")
		must.Equal(r.t, "the logs", r.host(3).Log.Groups(), []base.RangeID{99})
	})
}
