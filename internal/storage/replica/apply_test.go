package replica

import (
	"errors"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Raft hears of most applied entries only in its next round, which may be a tick away.
func TestAReadThatWaitsForASlowSplitDoesNotWaitForATickToo(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.check(propose(leader, "k a"))
		time.Sleep(2 * tick)
		const slowly = tick / 10
		began := time.Now()
		leader.Propose([]byte("split m"), true, func([]byte, error) { time.Sleep(slowly) })
		time.Sleep(slowly / 2)
		r.check(confirm(leader))
		if took := time.Since(began); took != slowly {
			t.Errorf("the read took %v, where the split took %v", took, slowly)
		}
	})
}

func TestRaftHearsOfEveryEntryOfABatchThatIsAppliedInParts(t *testing.T) {
	var batches []raftpb.Message
	for _, entries := range [][]raftpb.Entry{{{Index: 1}, {Index: 2}}, {{Index: 3}, {Index: 4}, {Index: 5}}} {
		batches = append(batches, raftpb.Message{Entries: entries, Responses: []raftpb.Message{{Entries: entries}}})
	}
	told := func(part []raftpb.Message) (indexes []uint64) {
		for _, m := range part {
			must.Equal(t, "what Raft is told of a batch", m.Responses[0].Entries, m.Entries)
			for _, e := range m.Entries {
				indexes = append(indexes, e.Index)
			}
		}
		return indexes
	}
	all := told(batches)
	for batch, m := range batches {
		for entry, e := range m.Entries {
			applied, rest := cutBefore(batches, batch, entry)
			must.Equal(t, "the number applied", len(told(applied)), int(e.Index-1))
			must.Equal(t, "both parts", append(told(applied), told(rest)...), all)
		}
	}
}

func TestACommandThatNoFrameCouldCarryIsRefusedAndHoldsUpNoOther(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader, huge := r.leader("k", 1), "k "+strings.Repeat(".", MaxCommand)
		for _, err := range []error{propose(leader, huge), <-send(leader.ProposeUnhurried, huge)} {
			must.Equal(t, "it is too large", errors.Is(err, ErrTooLarge), true)
		}
		r.check(propose(leader, "k a"))
		r.reads(leader, "k", "a")
	})
}

func TestAnyNumberOfReplicasCanWaitToApply(t *testing.T) {
	const replicas = 1<<16 + 1
	waiting := newLine[int]()
	for i := range replicas {
		waiting.push(i)
	}
	for i := range replicas {
		if got, ok := waiting.next(t.Context()); !ok || got != i {
			t.Fatalf("got %d in place of %d", got, i)
		}
	}
}
