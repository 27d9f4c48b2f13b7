package replica

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// outrun writes so much to a key that the log no longer holds what came before.
func (r *rig) outrun(leader *Replica, key string) {
	for range 40 {
		r.check(propose(leader, key+" "+strings.Repeat(".", 4<<10)))
	}
	time.Sleep(time.Second)
}

// awaitWhole waits until a leader counts three members as caught up, and then checks how many snapshots that took.
func (r *rig) awaitWhole(leader *Replica, snapshots int) {
	r.t.Helper()
	r.await("every member to catch up", func() bool { return len(leader.CaughtUp()) == 3 })
	time.Sleep(5 * time.Second)
	synctest.Wait()
	must.Equal(r.t, "snapshots installed", r.installed, snapshots)
}

// takeSlots keeps a host's snapshots waiting until the result is called.
func takeSlots(h *Host) (release func()) {
	var releases []func()
	for i := range base.NodeID(snapshot.MaxSlots) {
		releases = append(releases, must.Get(h.sendSlots.Take(context.Background(), 100+i)))
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}

func TestASnapshotThatWritesWaitForDoesNotWaitForOthers(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("b", 1)
		r.crash(3)
		r.outrun(leader, "b")
		defer takeSlots(r.host(1))() // as snapshots for a slow node do
		r.start(3)
		time.Sleep(time.Second)
		r.crash(2)
		if err := propose(leader, "b ."); err != nil {
			t.Fatalf("with two of three nodes up, a write got %v", err)
		}
	})
}

func TestSnapshotsForASlowNodeLeaveASlotForAnother(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		const slow = 9
		leader, h := r.leader("b", 1), r.host(1)
		r.crash(3)
		r.outrun(leader, "b")
		for range 3 * snapshot.MaxSlots {
			go func() { _, _ = h.sendSlots.Take(t.Context(), slow) }() // none of these ever ends
		}
		synctest.Wait()
		r.start(3)
		r.awaitWhole(leader, 1)
		must.Equal(t, "the slots in use", h.sendSlots.InUse(), snapshot.MaxSlotsPerNode)
	})
}

func TestTheMetaGroupsSnapshotWaitsForNoTables(t *testing.T) {
	withRig(t, 2, 1, func(_ *testing.T, r *rig) {
		d := base.Descriptor{ID: base.MetaRange, Generation: base.FirstGeneration, Replicas: []base.Replica{{ID: base.NewReplicaID(base.FirstGeneration, 1)}}}
		r.host(1).Bootstrap(d, statemachine.Encode(nil, &d))
		leader := r.host(1).Replica(base.MetaRange)
		r.await("a leader", leader.Leads)
		defer takeSlots(r.host(1))()
		ctx, cancel := context.WithCancel(r.t.Context())
		defer cancel()
		go func() { _ = leader.AddVoter(ctx, 2, 0) }()
		r.await("the snapshot", func() bool { return r.host(2).Replica(base.MetaRange) != nil })
	})
}

func TestASnapshotThatMeetsABadBlockGivesUpItsSlotAndIsNotRepeated(t *testing.T) {
	withRig(t, 2, 1, func(t *testing.T, r *rig) {
		leader, h := r.leader("k", 1), r.host(1)
		r.check(propose(leader, "k 1"))
		r.check(h.inRaft(func() { h.Damaged = true }))
		badBlock := make(chan struct{})
		release := sync.OnceFunc(func() { close(badBlock) })
		defer release()
		var tries atomic.Int32
		r.mu.Lock()
		r.shipping = func() { tries.Add(1); <-badBlock }
		r.mu.Unlock()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			for leader.AddVoter(ctx, 2, 0) != nil && wait.For(ctx, tick) == nil {
				continue
			}
		}()
		time.Sleep(5 * snapshot.StallTime)
		synctest.Wait()
		must.Equal(t, "the slots in use", h.sendSlots.InUse()+h.urgentSlots.InUse(), 0)
		must.Equal(t, "the snapshots begun", tries.Load(), 1)
		release() // as if only the network had stalled
		r.awaitValue(2, "k", "1")
	})
}

// A move that waited would keep its place among the newcomer's arrivals, which sound ranges need.
func TestAddingAVoterFailsWhileTheRangeCannotBeCopied(t *testing.T) {
	withRig(t, 2, 1, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.check(propose(leader, "k 1"))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		leader.heldSnapshots.Add(1) // as after one that met a bad block
		must.Equal(t, "the outcome", leader.AddVoter(ctx, 2, 0), errUncopyable)
		leader.heldSnapshots.Add(-1)
		r.awaitValue(2, "k", "1")
		r.await("the move to end", func() bool { return leader.AddVoter(t.Context(), 2, 0) == nil })
	})
}

func TestOneSnapshotIsEnough(t *testing.T) {
	t.Run("for a range that was made while the node was down, and is now idle", func(t *testing.T) {
		withRig(t, 3, 3, func(_ *testing.T, r *rig) {
			left := r.leader("b", 1)
			r.crash(3)
			r.check(propose(left, "split m"))
			right := r.leader("x", 1)
			r.outrun(right, "x")
			r.outrun(left, "b")
			r.start(3)
			r.awaitWhole(right, 2)
		})
	})
	t.Run("if the log moves on while it waits for a slot", func(t *testing.T) {
		withRig(t, 3, 3, func(_ *testing.T, r *rig) {
			leader := r.leader("b", 1)
			r.crash(3)
			r.outrun(leader, "b")
			release := takeSlots(r.host(1))
			r.start(3)
			time.Sleep(time.Second)
			r.outrun(leader, "b")
			release()
			r.awaitWhole(leader, 1)
		})
	})
	t.Run("if the log moves on while it is on its way", func(t *testing.T) {
		withRig(t, 3, 3, func(_ *testing.T, r *rig) {
			left := r.leader("b", 1)
			r.check(propose(left, "split m"))
			right := r.leader("x", 1)
			r.awaitWhole(right, 0)
			r.host(3).Checkpoint() // so that it starts with both ranges, and only the left one is behind
			r.crash(3)
			r.outrun(left, "b")
			var begun atomic.Bool
			r.shipping = func() {
				if !begun.Swap(true) {
					r.check(propose(left, "c 1"))
					r.outrun(right, "x")
				}
			}
			r.start(3)
			r.awaitValue(3, "c", "1")
			r.awaitWhole(left, 1)
		})
	})
	t.Run("and a member that has its state acknowledges another", func(t *testing.T) {
		withRig(t, 3, 3, func(_ *testing.T, r *rig) {
			leader := r.leader("b", 1)
			r.crash(3)
			r.outrun(leader, "b")
			r.start(3)
			r.awaitWhole(leader, 1)
			index, err := leader.ship(r.host(3).Replica(firstRange).ID(), leader.host.Network.Pace)
			if err != nil || index != leader.Progress() {
				t.Fatalf("a snapshot that the member has already gave %d, %v", index, err)
			}
			r.awaitWhole(leader, 1)
		})
	})
}

func TestAWaitingSnapshotDoesNotReplaceAReplicaThatASplitHasMade(t *testing.T) {
	withRig(t, 3, 3, func(_ *testing.T, r *rig) {
		release := takeSlots(r.host(1))
		lose := func(id base.RangeID) {
			r.lose(func(_, to base.NodeID, m *wire.Message) bool {
				return to == 3 && m.Range == id && m.Type == raftpb.MsgApp
			})
		}
		lose(firstRange)
		r.check(propose(r.leader("b", 1), "split m"))
		right := r.leader("x", 1)
		time.Sleep(2 * splitGrace)
		r.heal()
		r.await("the split", func() bool { return r.host(3).Replica(secondRange) != nil })
		time.Sleep(time.Second)
		lose(secondRange) // so that the snapshot would be ahead of it
		r.check(propose(right, "x 1"))
		release()
		time.Sleep(time.Second)
		r.heal()
		r.awaitValue(3, "x", "1")
		r.awaitWhole(right, 0)
	})
}

// Node 2 makes the majority for the split and is lost before it applies that. Node 3 gets a snapshot from after it.
func TestARangeThatMostMembersSkippedGetsALeader(t *testing.T) {
	withRig(t, 3, 3, func(_ *testing.T, r *rig) {
		left := r.leader("b", 1)
		r.check(propose(left, "x 1"))
		r.crash(3)
		r.outrun(left, "b")
		committed := left.Progress()
		r.lose(func(_, to base.NodeID, m *wire.Message) bool { return to == 2 && m.Commit > committed })
		r.check(propose(left, "split m"))
		r.crash(2)
		r.heal()
		r.start(3)
		r.vouch(1, 3)
		r.await("node 3 to catch up", func() bool { return r.host(3).Holding("x") == nil || r.host(3).Replica(secondRange) != nil })
		r.check(errors.Join(propose(r.leader("b", 1, 3), "c 1"), propose(r.leader("x", 1, 3), "x 2")))
		r.awaitValue(3, "x", "12")
	})
}

func TestAFollowerThatNeverCatchesUpDoesNotKeepTheLogLong(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader, h := r.leader("b", 1), r.host(1)
		r.lose(func(_, to base.NodeID, m *wire.Message) bool { return to == 3 && m.Type == raftpb.MsgApp })
		var sizes []int64
		for range 100 {
			r.check(propose(leader, "b "+strings.Repeat(".", 4<<10)))
			synctest.Wait()
			sizes = append(sizes, h.Log.Size())
		}
		if most := slices.Max(sizes); most > 2*h.LogBytes {
			t.Fatalf("the log grew to %d bytes", most)
		}
	})
}
