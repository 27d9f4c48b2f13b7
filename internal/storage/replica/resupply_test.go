package replica

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/mend"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/salvage"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// The third is gone. Each of the two can read the state that the other has lost, and no log goes back to a founding.
func TestTwoNodesSupplyEachOthersLostStates(t *testing.T) {
	withLogOf(t, 64<<20, 3, 3, func(t *testing.T, r *rig) {
		r.write("b", "b 1", "x 1", "split m")
		lost := map[base.NodeID]base.Key{1: "b", 2: "x"}
		for _, key := range lost {
			r.write(key, "keep "+stateText(key))
		}
		time.Sleep(time.Second)
		r.crash(3)
		r.checkpoint(1)
		r.cutLog(firstRange)
		var starts sync.WaitGroup
		r.damaged = []base.NodeID{1, 2}
		for id, key := range lost {
			r.checkpoint(id)
			r.crash(id)
			flip(r.t, r.disks[id], stateText(key)[1000:1016])
		}
		r.lose(func(_, _ base.NodeID, _ *wire.Message) bool { return true })
		for id := range lost {
			starts.Go(func() { r.start(id) })
		}
		time.Sleep(10 * mend.LongestPause)
		if r.host(1) == nil || r.host(2) == nil {
			r.heal()
			r.start(3) // so that the starts end
			starts.Wait()
			t.Fatal("the nodes do not start")
		}
		for id, key := range lost {
			must.Equal(t, "whether a lost state has a replica", r.host(id).Holding(key) != nil, false)
		}
		r.heal()
		for id, key := range lost {
			r.awaitValue(id, key, "1")
		}
		r.vouch(1, 2)
		for _, key := range lost {
			r.check(propose(r.leader(key, 1, 2), string(key)+" 2"))
			r.awaitValue(1, key, "12")
			r.awaitValue(2, key, "12")
		}
		r.await("the old files to go", func() bool { return !r.hasArchive() })
	})
}

// Only the voter's log has the last write. The node is started twice while its learner is away.
func TestALoneVoterServesWhatItCanReadUntilItsLearnerReturns(t *testing.T) {
	withPair(t, []string{"b 1", "x 1", "split m"}, func(r *rig) {
		r.checkpoint(2)
		r.crash(2)
		r.write("b", "keep "+stateText("b"))
		r.write("x", "x 2", "keep "+stateText("x"))
		r.cutLog(firstRange)
		r.loseState("x")
		r.servesAfterRestarts(map[base.Key]string{"b": "1"})
		must.Equal(r.t, "whether the range has a replica", r.host(1).Holding("x") != nil, false)
		r.start(2)
		r.reads(r.leader("x", 1), "x", "12")
		r.await("the old files to go", func() bool { return !r.hasArchive() })
		r.servesAfterRestarts(map[base.Key]string{"b": "1", "x": "12"})
		must.Equal(r.t, "the mark of a salvage", string(r.host(1).Store.NewBuffer().Get(salvage.UnfinishedKey)), "")
		must.Equal(r.t, "restarts", r.restartsAsked.Load(), 0)
	})
}

// The part that has split off goes on taking writes meanwhile.
func TestALateStateFromBeforeASplitIsTakenAtARestart(t *testing.T) {
	withLogOf(t, 64<<20, 2, 1, func(t *testing.T, r *rig) {
		r.check(addVoter(r.leader("b", 1), 2))
		r.write("b", "b 1", "x 1")
		time.Sleep(time.Second)
		r.checkpoint(2)
		r.crash(2)
		r.cutLog(firstRange)
		r.crash(1)
		r.start(1)
		r.write("b", "split m", "b 2", "keep "+stateText("b"))
		r.write("x", "keep "+stateText("x"))
		r.loseState("b")
		r.start(1)
		r.write("x", "x 2")
		r.start(2)
		r.await("a restart", func() bool { return r.restartsAsked.Load() == 1 })
		r.servesAfterRestarts(map[base.Key]string{"b": "12", "x": "12"})
		must.Equal(t, "restarts", r.restartsAsked.Load(), 1)
	})
}

func TestALateCopyThatIsCutShortLeavesNoRows(t *testing.T) {
	var rows []string
	for i := range wideRows + 1 {
		key, value := wideRow(i)
		rows = append(rows, string(key)+" "+value)
	}
	withPair(t, rows, func(r *rig) {
		r.checkpoint(2)
		r.crash(2)
		r.cutLog(firstRange)
		r.crash(1)
		r.start(1)
		r.write("b", "keep "+stateText("b"))
		r.loseState("b")
		r.start(1)
		pages := 0
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool {
			if m.Kind == wire.Page {
				pages++
			}
			return pages > 1
		})
		r.start(2)
		first, _ := wideRow(0)
		hasRow := func() bool { return r.host(1).Store.NewBuffer().Get(statemachine.RowSpace+string(first)) != nil }
		r.await("the first rows", hasRow)
		r.await("them to go", func() bool { return !hasRow() })
		r.heal()
		r.leader("b", 1)
		r.awaitRows(1, nil)
	})
}

// leftovers returns the rows that a recovery would find on node 1.
func (r *rig) leftovers() string {
	left := must.Get(r.host(1).ArchivePage(record.WholeSpace(statemachine.RowSpace)))
	return fmt.Sprintf("%s %s", left.Keys, left.Values)
}

// No peer supplies any state, and only the states are in bad blocks.
func TestARecoveryFindsTheLatestRowsOfEachLostState(t *testing.T) {
	withPair(t, []string{"b 1", "c 1", "g 1", "x 1", "split m", "split f"}, func(r *rig) {
		for _, key := range []base.Key{"b", "g", "x"} {
			r.write(key, "keep "+stateText(key))
		}
		r.crash(2)
		r.cutLog(firstRange)
		r.loseState("x")
		r.start(1)
		r.write("g", "g 2")
		r.write("b", "b 2", "erase c", "d 1", "keep "+stateText("c"))
		r.cutLog(firstRange)
		r.loseState("c")
		r.servesAfterRestarts(map[base.Key]string{"g": "12"})
		r.write("g", "g 3", "keep "+stateText("h"))
		r.loseState("h")
		r.start(1)
		must.Equal(r.t, "replicas", len(r.host(1).Replicas()), 0)
		must.Equal(r.t, "what a recovery finds", r.leftovers(), "[cb cd cg cx] [12 1 123 1]")
		_, err := r.disks[1].Stat("/store/before-salvage-4")
		must.Equal(r.t, "whether a plain restart has kept files too", err == nil, false)
		for _, id := range r.host(1).Log.Groups() {
			r.host(1).Abandon(id)
		}
		r.await("the old files to go", func() bool { return !r.hasArchive() })
	})
}

// The first range comes back from before the split, and so has the other's keys for a moment, with older rows.
func TestRowsThatAReplayedSplitLeavesOutOutlastASecondLostState(t *testing.T) {
	withPair(t, []string{"b 1", "x 1"}, func(r *rig) {
		r.write("b", "split m", "keep "+stateText("b"))
		r.write("x", "x 2", "keep "+stateText("x"))
		r.cutLog(secondRange)
		r.crash(2)
		r.loseState("b", "x")
		r.start(1)
		r.write("b", "b 2", "keep "+stateText("c"))
		r.cutLog(firstRange)
		r.loseState("c")
		r.start(1)
		must.Equal(r.t, "what a recovery finds", r.leftovers(), "[cb cx] [12 12]")
	})
}
