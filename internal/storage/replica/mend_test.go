package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/mend"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// withLoneVoter gives a voter and its learner some wide rows. The voter then applies some commands, crashes,
// and starts again with a bad block in row 50.
func withLoneVoter(t *testing.T, commands []string, test func(*rig)) {
	withLogOf(t, 64<<20, 2, 1, func(_ *testing.T, r *rig) {
		leader := r.leader("b", 1)
		r.check(addVoter(leader, 2))
		for i := range wideRows + 1 {
			key, value := wideRow(i)
			r.check(propose(leader, string(key)+" "+value))
		}
		r.check(propose(leader, "gone soon"))
		r.checkpoint(1)
		for _, command := range commands {
			r.check(propose(leader, command))
		}
		time.Sleep(time.Second)
		r.crash(1)
		_, value := wideRow(50)
		flip(r.t, r.disks[1], value[1000:1016])
		r.damaged = []base.NodeID{1}
		r.start(1)
		test(r)
	})
}

// awaitRows waits until a node has every wide row, of which some have had a text added.
func (r *rig) awaitRows(id base.NodeID, added map[int]string) {
	r.t.Helper()
	for i := range wideRows + 1 {
		key, want := wideRow(i)
		r.await(fmt.Sprint("row ", i), func() bool {
			rep := r.host(id).Holding(key)
			if rep == nil {
				return false
			}
			got, _ := rep.Get(statemachine.RowSpace + string(key))
			return string(got) == want+added[i]
		})
	}
}

func TestALoneVoterIsMendedFromItsLearner(t *testing.T) {
	for name, commands := range map[string][]string{
		"a write":          {"b050 !", "b051 ?", "c new", "erase gone"},
		"a scan":           {"count n", "b050 !", "b051 ?", "c new", "erase gone"},
		"and then a split": {"b050 !", "b051 ?", "split b200"},
	} {
		t.Run(name, func(t *testing.T) {
			withLoneVoter(t, commands, func(r *rig) {
				for range 2 {
					r.awaitRows(1, map[int]string{50: "!", 51: "?"})
					for _, key := range []base.Key{"a", "y"} { // which shows a row too many or too few
						r.check(propose(r.leader(key, 1), "count "+string(key)))
						r.awaitValue(2, key, value(r.host(1).Holding(key), key))
					}
					r.crash(1)
					r.start(1)
				}
				r.check(propose(r.leader("b", 1), "b050 ."))
				r.awaitRows(2, map[int]string{50: "!.", 51: "?"})
			})
		})
	}
}

func TestAStalledVoterWaitsForItsLearnerAndKeepsItsRows(t *testing.T) {
	withLoneVoter(t, nil, func(r *rig) {
		r.crash(2)
		if err := propose(r.leader("b", 1), "b050 !"); err == nil {
			t.Fatal("a write was applied without the row that it replaces")
		}
		time.Sleep(time.Minute)
		r.crash(1)
		r.start(1)
		r.start(2)
		r.awaitRows(1, map[int]string{50: "!"})
		r.awaitRows(2, map[int]string{50: "!"})
	})
}

func TestAMachineThatMeetsABadBlockAsItOpensIsMended(t *testing.T) {
	withLoneVoter(t, nil, func(r *rig) {
		r.check(propose(r.leader("b", 1), "keep row b050"))
		r.checkpoint(1)
		r.crash(1)
		r.start(1)
		r.awaitRows(1, nil)
		r.check(propose(r.leader("b", 1), "b050 !"))
	})
}

func TestAMachineThatMeetsABadBlockBetweenCommandsIsMended(t *testing.T) {
	withLoneVoter(t, nil, func(r *rig) {
		r.leader("b", 1).Inspect(func(m statemachine.Machine) {
			m.(*notebook).store.Get(statemachine.RowSpace + "b050")
			t.Error("the machine went on without the row")
		})
		r.awaitRows(1, nil)
		r.check(propose(r.leader("b", 1), "b050 !"))
	})
}

func TestTwoVotersThatStallAtOneEntryMendEachOther(t *testing.T) {
	withBadBlocks(t, map[base.NodeID][]int{1: {0, 50, 299}, 2: {2, 150}}, func(r *rig, leader *Replica) {
		_ = propose(leader, "count a")
		for id := base.NodeID(1); id <= 2; id++ {
			r.awaitValue(id, "a", fmt.Sprint(wideRows))
			r.awaitRows(id, nil)
		}
		r.await("a write", func() bool { return propose(r.leader("b", 1, 2), "erase a") == nil })
	})
}

// withVoterAhead has node 2 apply some commands, of which node 1 needs its bad block for the first. Node 2 has one in row 150.
// Node 1 cannot mend itself until the network is healed.
func withVoterAhead(t *testing.T, commands []string, test func(*rig)) {
	withBadBlocks(t, map[base.NodeID][]int{1: {50}, 2: {150}}, func(r *rig, _ *Replica) {
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool { return m.Kind == wire.Hints || m.Kind == wire.OpenView })
		r.await("node 2 to lead", func() bool { // a leader that has just been elected knows of no voter to pass to
			r.check(r.host(1).inRaft(r.host(1).Holding("b").passToAnyVoter))
			return r.host(2).Holding("b").Leads()
		})
		for _, command := range commands {
			r.check(propose(r.leader("b", 2), command))
		}
		r.await("node 1 to stall", func() bool { rep := r.host(1).Holding("b"); return rep != nil && rep.stopAt != 0 })
		test(r)
	})
}

func TestAVoterIsMendedFromOneThatIsAheadAndHasABadBlock(t *testing.T) {
	withVoterAhead(t, []string{"b050 !", "b100 ?"}, func(r *rig) {
		r.heal()
		r.awaitRows(1, map[int]string{50: "!", 100: "?"})
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool { return m.Kind == wire.Hints })
		_ = propose(r.leader("b", 1, 2), "b150 .")
		r.awaitRows(2, map[int]string{50: "!", 100: "?", 150: "."})
	})
}

// restart has a node begin again from all that it has applied, so that it does not know what it changed before.
func (r *rig) restart(id base.NodeID, flipped ...string) {
	r.checkpoint(id)
	r.crash(id)
	for _, text := range flipped {
		flip(r.t, r.disks[id], text[1000:1016])
	}
	r.start(id)
}

// Node 2 adds the row without reading its bad block, and then cannot scan to it.
func TestARowThatWasWrittenOverTheBadBlockOfTheVoterAheadIsLookedUp(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		withVoterAhead(t, []string{"b050 !", "b149+ new"}, func(r *rig) {
			if restarts {
				r.restart(2)
			}
			r.heal()
			r.awaitValue(1, "b149+", "new")
			r.awaitRows(1, map[int]string{50: "!"})
		})
	}
}

// The first block of a newer file is bad on one node, and the other's bad block lies before that file's keys.
func TestABadBlockAtTheStartOfAFileHidesNoEarlierRow(t *testing.T) {
	_, text := wideRow(wideRows + 1)
	for name, c := range map[string]struct {
		rows    map[base.NodeID][]int
		inNewer base.NodeID
		command string
	}{
		"on the voter ahead":   {map[base.NodeID][]int{1: {50}, 2: nil}, 2, "b050 !"},
		"on the stalled voter": {map[base.NodeID][]int{1: nil, 2: {50}}, 1, "b200+ !"},
	} {
		t.Run(name, func(t *testing.T) {
			withBadBlocks(t, c.rows, func(r *rig, leader *Replica) {
				r.check(propose(leader, "b200+ "+text))
				time.Sleep(time.Second)
				r.restart(c.inNewer, text)
				r.lose(func(_, _ base.NodeID, m *wire.Message) bool { return m.Kind == wire.Hints })
				_ = propose(r.leader("b", 1, 2), c.command)
				time.Sleep(2 * mend.LongestPause)
				if c.inNewer == 1 {
					r.awaitRows(1, nil)
					r.awaitValue(1, "b200+", text+"!")
				} else {
					r.awaitRows(1, map[int]string{50: "!"})
					r.awaitValue(1, "b200+", text)
				}
			})
		})
	}
}

func TestAVoterIsMendedFromOneThatHasDeletedARowOfItsOwnBadBlock(t *testing.T) {
	for name, commands := range map[string][]string{
		"alone":            {"b050 !", "erase b150", "b149+ new"},
		"and then a split": {"b050 !", "erase b150", "b149+ new", "split b100"},
	} {
		t.Run(name, func(t *testing.T) {
			withVoterAhead(t, commands, func(r *rig) {
				r.heal()
				r.awaitValue(1, "b149+", "new")
				for i, added := range map[int]string{50: "!", 149: "", 151: ""} {
					key, text := wideRow(i)
					r.awaitValue(1, key, text+added)
				}
				must.Equal(r.t, "the deleted row", value(r.host(1).Holding("b150"), "b150"), "")
			})
		})
	}
}

// Node 1 must not keep what it has in such a place. Its log says what has become of the row.
func TestARowWhoseChangeTheVoterAheadCannotReadIsNotKept(t *testing.T) {
	_, text := wideRow(wideRows + 1)
	for _, c := range []struct {
		commands []string
		key      base.Key
		want     string
		flipped  []string
	}{
		{[]string{"erase b150"}, "b150", "", nil},
		{[]string{"b010+ " + text}, "b010+", text, []string{text}},
		{[]string{"b200+ " + text, "split b100"}, "b200+", text, []string{text}},
	} {
		withVoterAhead(t, append([]string{"b050 !"}, c.commands...), func(r *rig) {
			r.restart(2, c.flipped...)
			r.heal()
			time.Sleep(2 * mend.LongestPause)
			must.Equal(r.t, "whether it is stalled", r.host(1).Holding("b").Stalled(), false)
			r.awaitValue(1, c.key, c.want)
			for i, added := range map[int]string{50: "!", 149: "", 151: ""} {
				key, text := wideRow(i)
				r.awaitValue(1, key, text+added)
			}
		})
	}
}

// The voter that is ahead has no peer that has come as far.
func TestTheVoterAheadIsMendedFromOneThatIsBehind(t *testing.T) {
	withVoterAhead(t, []string{"b050 !"}, func(r *rig) {
		r.lose(func(from, _ base.NodeID, m *wire.Message) bool {
			return m.Kind == wire.Hints || from == 1 && m.Kind == wire.OpenView
		})
		_ = propose(r.leader("b", 2), "b150 .")
		r.awaitRows(2, map[int]string{50: "!", 150: "."})
	})
}

func TestARowThatNoVoterCanReadHoldsUpOnlyTheCommandsThatNeedIt(t *testing.T) {
	withBadBlocks(t, map[base.NodeID][]int{1: {50, 250}, 2: {150, 250}}, func(r *rig, _ *Replica) {
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool { return m.Kind == wire.Hints })
		for _, i := range []int{50, 150} {
			key, text := wideRow(i)
			_ = propose(r.leader("b", 1, 2), string(key)+" !")
			time.Sleep(2 * mend.LongestPause)
			r.awaitValue(1, key, text+"!")
			r.awaitValue(2, key, text+"!")
		}
		_ = propose(r.leader("b", 1, 2), "b250 !")
		time.Sleep(2 * mend.LongestPause)
		stalled := []*Replica{r.host(1).Holding("b"), r.host(2).Holding("b")}
		time.Sleep(2 * mend.LongestPause)
		for _, rep := range stalled {
			_, err := rep.Get(statemachine.RowSpace + "b250")
			must.Equal(r.t, "whether it stays stalled, and cannot read the row", []bool{rep.host.Holding("b") == rep, rep.Stalled(), rep.Replay().Stuck, err != nil}, []bool{true, true, true, true})
		}
	})
}

func TestADamagedLeaderLogsNoCommandWhoseLookupWouldStopTheRange(t *testing.T) {
	withBadBlocks(t, map[base.NodeID][]int{1: {50, 250}, 2: {150, 250}}, func(r *rig, _ *Replica) {
		for _, i := range []int{50, 150} {
			must.Equal(r.t, "the answer for a row that none can read", propose(r.leader("b", 1, 2), "b250 first"), ErrNotLeader)
			key, text := wideRow(i)
			r.await("a write", func() bool {
				time.Sleep(time.Second)
				return propose(r.leader("b", 1, 2), string(key)+" first") == nil
			})
			time.Sleep(2 * mend.LongestPause)
			r.awaitValue(1, key, text+"first")
			r.awaitValue(2, key, text+"first")
		}
	})
}

// Node 2's bad block has only two rows, but spans all of those in node 1's.
func TestVotersWhoseBadBlocksOverlapMendEachOther(t *testing.T) {
	_, text := wideRow(wideRows + 1)
	withBadBlocks(t, map[base.NodeID][]int{1: {50}, 2: nil}, func(r *rig, leader *Replica) {
		r.check(propose(leader, "b010+ "+text[:2000]))
		r.check(propose(leader, "b090+ new"))
		time.Sleep(time.Second)
		r.restart(2, text)
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool { return m.Kind == wire.Hints })
		for _, command := range []string{"b050 !", "b090+ !"} {
			_ = propose(r.leader("b", 1, 2), command)
			time.Sleep(2 * mend.LongestPause)
		}
		for id := base.NodeID(1); id <= 2; id++ {
			key, text := wideRow(50)
			r.awaitValue(id, key, text+"!")
			r.awaitValue(id, "b090+", "new!")
		}
	})
}

// Each voter stalls at a later entry than the one before, and a row of its own bad block has been deleted in between.
func TestThreeVotersThatStallInTurnAreMended(t *testing.T) {
	withBadBlocks(t, map[base.NodeID][]int{1: {50}, 2: {150, 160}, 3: {250, 260}}, func(r *rig, leader *Replica) {
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool { return m.Kind == wire.Hints || m.Kind == wire.OpenView })
		for ; leader.host.Node != 3; leader = r.leader("b", 1, 2, 3) {
			_ = leader.withGroup(func(g *group) { g.ready[base.NewReplicaID(base.FirstGeneration, 3)] = true; g.handOver(3) })
			time.Sleep(tick)
		}
		for _, command := range []string{"b050 !", "erase b150", "b160 !", "erase b250"} {
			r.check(propose(leader, command))
		}
		_ = propose(leader, "b260 !")
		r.heal()
		time.Sleep(2 * mend.LongestPause)
		for id := base.NodeID(1); id <= 3; id++ {
			rep := r.host(id).Holding("b")
			must.Equal(r.t, "the entry at which a voter is stalled", rep.stopAt, 0)
			for i := range wideRows {
				key, want := wideRow(i)
				switch i {
				case 50, 160, 260:
					want += "!"
				case 150, 250:
					want = ""
				}
				must.Equal(r.t, string(key), value(rep, key), want)
			}
		}
	})
}

func TestIntervalsWithoutOthers(t *testing.T) {
	intervals := func(ends ...string) (all []statemachine.Interval) {
		for i := 0; i < len(ends); i += 2 {
			all = append(all, statemachine.Interval{Start: ends[i], End: ends[i+1]})
		}
		return all
	}
	got := statemachine.Without(intervals("b", "k", "m", "p", "x", "z"), intervals("m", "p", "e", "g", "a", "c", "j", "l"))
	must.Equal(t, "what is left", got, intervals("c", "e", "g", "j", "x", "z"))
}
