package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/mend"
	"github.com/quarrytide/tidemark/internal/storage/replica/peerview"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// withPair gives a lone voter a learner. The voter applies some commands, and the learner gets nothing from then on.
func withPair(t *testing.T, shared []string, test func(*rig)) {
	withLogOf(t, 64<<20, 2, 1, func(_ *testing.T, r *rig) {
		r.check(addVoter(r.leader("b", 1), 2))
		r.write("b", shared...)
		time.Sleep(time.Second)
		r.isolate(2)
		test(r)
	})
}

// write has node 1 apply some commands in the range that holds a key.
func (r *rig) write(key base.Key, commands ...string) {
	r.t.Helper()
	for _, command := range commands {
		r.check(propose(r.leader(key, 1), command))
	}
}

// stateText is a text that gives the state of the range at a key a block of its own.
func stateText(key base.Key) string {
	_, text := wideRow(wideRows + int(key[0]))
	return text
}

// loseState crashes node 1, and flips a bit in the saved state of the ranges at some keys, which must have kept their texts.
func (r *rig) loseState(keys ...base.Key) {
	r.checkpoint(1)
	r.crash(1)
	r.heal()
	for _, key := range keys {
		flip(r.t, r.disks[1], stateText(key)[1000:1016])
	}
	r.damaged = []base.NodeID{1}
}

// servesAfterRestarts starts node 1 twice, and requires some values of it each time.
func (r *rig) servesAfterRestarts(values map[base.Key]string) {
	r.t.Helper()
	for range 2 {
		r.crash(1)
		r.start(1)
		time.Sleep(time.Second)
		for key, want := range values {
			r.reads(r.leader(key, 1), key, want)
		}
	}
}

// cutLog has node 1 drop all that it has applied of one range's log.
func (r *rig) cutLog(id base.RangeID) {
	h := r.host(1)
	h.Checkpoint()
	rep := h.Replica(id)
	r.check(rep.halt())
	r.check(h.writer.Exclusively(func() {
		hard := rep.log.HardState()
		hard.Commit = rep.applied.Index
		h.writer.Append([]raftlog.Write{{Range: id, Replica: rep.id, Reset: &rep.applied, HardState: hard}})
	}))
}

func TestALoneVoterTakesItsStateFromItsLearnerAndGoesOnFromItsLog(t *testing.T) {
	withPair(t, []string{"b 1", "c 1", "x 1", "split m", "keep " + stateText("b")}, func(r *rig) {
		r.write("b", "b 2", "erase c", "d 1")
		r.loseState("b")
		r.servesAfterRestarts(map[base.Key]string{"b": "12", "c": "", "d": "1", "x": "1"})
		must.Equal(r.t, "whether the old files are kept", r.hasArchive(), false)
	})
}

func (r *rig) hasArchive() bool {
	_, err := r.disks[1].Stat("/store/before-salvage")
	return err == nil
}

func TestALoneVoterWithBadStateStartsBesideALearnerThatLacksASplit(t *testing.T) {
	for _, lost := range [][]base.Key{{"b"}, {"x"}, {"b", "x"}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			withPair(t, []string{"b 1", "x 1", "y 1"}, func(r *rig) {
				r.write("b", "x 2", "split m", "b 2", "keep "+stateText("b"))
				r.write("x", "x 3", "erase y", "keep "+stateText("x"))
				r.loseState(lost...)
				r.servesAfterRestarts(map[base.Key]string{"b": "12", "x": "123", "y": ""})
				r.await("the old files to go", func() bool { return !r.hasArchive() })
			})
		})
	}
}

// A small file is mostly its filter, index, properties and footer, and each of those fails a read in its own way.
func TestALoneVoterOutlastsABitFlippedAnywhereInItsStore(t *testing.T) {
	for at, beyond := 0, false; !beyond; at += 61 {
		withPair(t, []string{"b 1", "x 1"}, func(r *rig) {
			r.write("b", "x 2", "split m", "b 2")
			r.write("x", "x 3")
			r.loseState()
			beyond = !flipAt(r.disks[1], int64(at))
			if beyond {
				return
			}
			r.start(1)
			for key, command := range map[base.Key]string{"b": "b 3", "x": "x 4"} {
				time.Sleep(2 * mend.LongestPause)
				_ = propose(r.leader(key, 1), command) // its answer is lost if the replica has to be mended
			}
			time.Sleep(2 * mend.LongestPause)
			r.servesAfterRestarts(map[base.Key]string{"b": "123", "x": "1234"})
		})
	}
}

// flipAt flips a bit at an offset in a store's tables, taken end to end. It reports false if they are not that long.
func flipAt(disk vfs.FS, offset int64) bool {
	for _, name := range slices.Sorted(slices.Values(must.Get(disk.List("/store")))) {
		if !strings.HasSuffix(name, ".sst") {
			continue
		}
		file, b := must.Get(disk.OpenReadWrite("/store/"+name, vfs.WriteCategoryUnspecified)), []byte{0}
		defer file.Close()
		if n, _ := file.ReadAt(b, offset); n == 1 {
			must.Get(file.WriteAt([]byte{b[0] ^ 1}, offset))
			must.Do(file.Sync())
			return true
		}
		offset -= must.Get(file.Stat()).Size()
	}
	return false
}

// The voter has logged the split, and its learner has applied it. The voter has no log of the new range.
func TestALoneVoterTakesARangeThatHasSplitOffOnlyOnItsLearner(t *testing.T) {
	withPair(t, []string{"x 1", "split m", "keep " + stateText("b")}, func(r *rig) {
		h := r.host(1)
		right := h.Holding("x")
		r.check(right.halt())
		right.erase()
		right.host.Store.Flush()
		h.dropLog(secondRange, right.id)
		r.loseState("b")
		r.servesAfterRestarts(map[base.Key]string{"x": "1"})
	})
}

// After a power cut the learner has every entry, but has saved none of them, and does not know that the last is committed.
func TestASalvageWaitsForALearnerThatHasYetToApplyItsLog(t *testing.T) {
	withLogOf(t, 64<<20, 2, 1, func(_ *testing.T, r *rig) {
		r.check(addVoter(r.leader("b", 1), 2))
		r.write("b", "b 1", "x 1", "keep "+stateText("b"), "split m")
		r.await("the learner to split", func() bool { return r.host(2).Replica(secondRange) != nil })
		r.write("x", "keep "+stateText("x"), "x 2")
		r.awaitValue(2, "x", "12")
		r.crash(2)
		r.cutLog(firstRange)
		r.cutLog(secondRange)
		r.loseState("b", "x")
		r.start(2)
		r.servesAfterRestarts(map[base.Key]string{"b": "1", "x": "12"})
	})
}

func TestARangeThatTheLearnerNeverHadBeginsAgainFromItsLog(t *testing.T) {
	withLogOf(t, 64<<20, 2, 1, func(_ *testing.T, r *rig) {
		r.write("b", "b 1", "x 1", "split m", "b 2", "keep "+stateText("b"))
		r.write("x", "x 2", "keep "+stateText("x"))
		r.loseState("b", "x")
		r.servesAfterRestarts(map[base.Key]string{"b": "12", "x": "12"})
	})
}

// The store begins to keep spares when it has states already.
func TestAStateThatNoPeerHasComesBackFromItsSpare(t *testing.T) {
	withPair(t, []string{"b 1", "x 1", "split m"}, func(r *rig) {
		r.write("b", "b 2", "keep "+stateText("b"))
		r.write("x", "x 2", "keep "+stateText("x"))
		r.host(2).Remove(r.host(2).Holding("x"))
		r.version = base.LatestVersion
		r.restart(1)
		time.Sleep(time.Second)
		want := "12"
		for _, space := range []string{statemachine.StateSpace, statemachine.SpareSpace, statemachine.StateSpace} {
			r.cutLog(firstRange)
			r.cutLog(secondRange)
			r.loseState()
			r.spoilFilesOf(1, space)
			r.servesAfterRestarts(map[base.Key]string{"b": "12", "x": want})
			r.host(1).Holding("x").Inspect(func(m statemachine.Machine) { must.Equal(r.t, "the state", string(m.(*notebook).kept), stateText("x")) })
			r.write("x", "x .")
			want += "."
		}
	})
}

// spoilFilesOf spoils the first block of each file that has one kind of record.
func (r *rig) spoilFilesOf(id base.NodeID, space string) {
	spoilt := false
	for _, name := range must.Get(r.disks[id].List("/store")) {
		if !strings.HasSuffix(name, ".sst") {
			continue
		}
		file := must.Get(r.disks[id].OpenReadWrite("/store/"+name, vfs.WriteCategoryUnspecified))
		table := must.Get(sstable.NewMemReader(must.Get(io.ReadAll(file)), sstable.ReaderOptions{}))
		records := must.Get(table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles))
		if first := records.First(); first != nil && first.K.UserKey[0] == space[0] {
			spoilt = must.Get(file.WriteAt([]byte("bad"), 5)) > 0
		}
		_ = records.Close() // it fails for a file that was spoilt before
		must.Do(table.Close(), file.Sync(), file.Close())
	}
	must.Equal(r.t, "whether the store has such a file", spoilt, true)
}

// This store keeps no spares.
func TestAStateThatNoPeerHasHoldsUpNoOtherRangeAndLeavesItsRowsForARecovery(t *testing.T) {
	withPair(t, []string{"b 1", "x 1", "split m"}, func(r *rig) {
		r.write("b", "b 2", "keep "+stateText("b"))
		r.write("x", "x 2", "keep "+stateText("x"))
		r.host(2).Remove(r.host(2).Holding("x"))
		r.cutLog(firstRange)
		r.loseState("x")
		r.servesAfterRestarts(map[base.Key]string{"b": "12"})
		h := r.host(1)
		must.Equal(r.t, "whether the range has a replica", h.Holding("x") != nil, false)
		must.Equal(r.t, "a row that belongs to no replica", string(h.Store.NewBuffer().Get(statemachine.RowSpace+"x")), "")
		left := must.Get(h.ArchivePage(statemachine.Interval{Start: statemachine.RowSpace + "m", End: statemachine.RowSpace + "z"}))
		must.Equal(r.t, "what a recovery finds", fmt.Sprintf("%s %s", left.Keys, left.Values), "[cx] [12]")
		h.Abandon(secondRange)
		r.await("the old files to go", func() bool { return !r.hasArchive() })
	})
}

func TestAReplayedSplitDoesNotBeginARangeAgainThatHasGoneOn(t *testing.T) {
	for name, goOn := range map[string]func(*rig){
		"its log has been cut": func(r *rig) { r.cutLog(secondRange) },
		"it has been removed":  func(r *rig) { r.host(1).Remove(r.host(1).Holding("x")) },
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, []string{"b 1", "x 1"}, func(r *rig) {
				r.write("b", "split m", "b 2", "keep "+stateText("b"))
				r.write("x", "x 2", "keep "+stateText("x"))
				lost := []base.Key{"b"}
				goOn(r)
				if r.host(1).Holding("x") != nil {
					lost = append(lost, "x")
				}
				last := must.Get(r.host(1).Log.Group(secondRange).LastIndex())
				r.loseState(lost...)
				r.servesAfterRestarts(map[base.Key]string{"b": "12"})
				h := r.host(1)
				must.Equal(r.t, "whether the range has a replica", h.Holding("x") != nil, false)
				must.Equal(r.t, "the end of its log", must.Get(h.Log.Group(secondRange).LastIndex()), last)
				must.Equal(r.t, "a row that belongs to no replica", string(h.Store.NewBuffer().Get(statemachine.RowSpace+"x")), "")
			})
		})
	}
}

// The learner's rows all differ from the voter's. The differences are committed as they come, and so are not held in memory.
func TestASalvageThatIsCutShortIsTakenUpAgain(t *testing.T) {
	var rows []string
	added := map[int]string{}
	for i := range wideRows + 1 {
		key, value := wideRow(i)
		rows, added[i] = append(rows, string(key)+" "+value), "!"
	}
	withPair(t, rows, func(r *rig) {
		for i := range added {
			key, _ := wideRow(i)
			r.write("b", string(key)+" !")
		}
		r.write("b", "keep "+stateText("b"))
		r.loseState("b")

		pages := 0
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool {
			if m.Kind == wire.Page {
				pages++
			}
			return pages > 2
		})
		db, log := r.open(1, r.disks[1])
		ctx, cancel := context.WithTimeout(r.t.Context(), peerview.QueryTime+mend.LongestPause/2) // between the first attempt and the second
		defer cancel()
		h := &Host{ctx: ctx, sender: wire.Sender{Node: 1, Seq: log.Seq}, Config: Config{
			Node: 1, Log: log, Store: db, Network: port{r, 1}, Peers: r.peersOf(1), Open: openNotebook, Logger: r.host(2).Logger,
		}}
		if _, err := h.salvager().RunIfNeeded(true); err == nil {
			r.t.Fatal("it ended without the last rows")
		}
		must.Equal(r.t, "whether two pages are in the store", db.Written() > wire.PageBytes*3/2, true)
		db.Flush()
		r.disks[1] = r.disks[1].CrashClone(vfs.CrashCloneCfg{})
		h.running.Wait()
		r.check(errors.Join(db.Close(), log.Close()))

		r.heal()
		r.start(1)
		r.awaitRows(1, added)
	})
}

// Node 2 has missed a split, and node 3 is dead.
func TestAVoterWithBadStateMakesAMajorityWithOneThatLacksASplit(t *testing.T) {
	withLogOf(t, 64<<20, 3, 3, func(_ *testing.T, r *rig) {
		r.write("b", "b 1", "x 1")
		r.crash(2)
		r.write("b", "split m", "b 2", "keep "+stateText("b"))
		r.write("x", "x 2", "keep "+stateText("x"))
		r.crash(3)
		r.loseState("b", "x")
		r.start(2)
		r.start(1)
		r.vouch(1, 2)
		for _, key := range []base.Key{"b", "x"} {
			r.await("a write", func() bool { return propose(r.leader(key, 1, 2), "keep it") == nil })
			r.awaitValue(1, key, "12")
			r.awaitValue(2, key, "12")
		}
	})
}
