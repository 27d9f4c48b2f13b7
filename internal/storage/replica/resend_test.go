package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/machinestore"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// leaveBehind keeps node 3 from getting a few slices' worth of commands, and returns the value that they give b.
func leaveBehind(r *rig, leader *Replica) (want string) {
	r.isolate(3)
	// Each command is a message of its own, so the leader's window for node 3 fills, as it does for a node that has died.
	for i := range 4 * sliceEntries {
		r.check(propose(leader, fmt.Sprint("b ", i%10)))
		want += fmt.Sprint(i % 10)
	}
	return want
}

// withLongLog is withRig for three members whose logs are never cut.
func withLongLog(t *testing.T, test func(*testing.T, *rig, *Replica)) {
	withLogOf(t, 16<<20, 3, 3, func(t *testing.T, r *rig) {
		test(t, r, r.leader("b", 1))
		must.Equal(t, "snapshots", r.installed, 0)
	})
}

func TestOldEntriesGoInSlicesAndInTurn(t *testing.T) {
	withLongLog(t, func(t *testing.T, r *rig, leader *Replica) {
		want := leaveBehind(r, leader)
		var sent, largest int
		leader.host.resendTurn <- struct{}{} // as if another range's read were stuck on the disk
		r.lose(func(_, to base.NodeID, m *wire.Message) bool {
			if to == 3 && m.Type == raftpb.MsgApp {
				sent, largest = sent+len(m.Entries), max(largest, len(m.Entries))
			}
			return false
		})
		time.Sleep(time.Second)
		r.check(propose(leader, "b ."))
		must.Equal(t, "what node 3 has applied out of turn", value(r.host(3).Holding("b"), "b"), "")
		if behind := leader.host.Standings([]*Replica{leader})[0].Behind; !slices.Equal(behind, []base.NodeID{3}) {
			t.Errorf("the nodes that are behind are %v, want 3", behind)
		}

		<-leader.host.resendTurn
		r.awaitValue(3, "b", want+".")
		r.heal()
		must.Equal(t, "the entries in the largest append", largest, sliceEntries)
		if sent > len(want)+recentEntries {
			t.Errorf("%d entries were sent for %d commands", sent, len(want))
		}
		r.await("nobody to be behind", func() bool { return len(leader.host.Standings([]*Replica{leader})[0].Behind) == 0 })
	})
}

func TestAFollowerThatWritesWaitForNeedsNoTurn(t *testing.T) {
	withLongLog(t, func(_ *testing.T, r *rig, leader *Replica) {
		want := leaveBehind(r, leader)
		leader.host.resendTurn <- struct{}{}
		r.crash(2)
		r.heal()
		r.check(propose(leader, "b ."))
		r.awaitValue(3, "b", want+".")
	})
}

func TestTheLastSliceIsFollowedByWhatWasAppliedMeanwhile(t *testing.T) {
	withLongLog(t, func(_ *testing.T, r *rig, leader *Replica) {
		want := leaveBehind(r, leader)
		leader.host.resendTurn <- struct{}{}
		r.heal()
		time.Sleep(time.Second)
		follower, _ := leader.Descriptor().On(3)
		r.check(leader.withGroup(func(g *group) {
			next := g.nextFor(follower.ID)
			slice, _ := g.entries(g.log, next, next+sliceEntries, sliceBytes)
			g.sendSlice(follower.ID, slice, true)
		}))
		r.awaitValue(3, "b", want)
	})
}

func TestANewLeaderGoesOnWithOldEntries(t *testing.T) {
	withLongLog(t, func(t *testing.T, r *rig, leader *Replica) {
		want := leaveBehind(r, leader)
		leader.host.resendTurn <- struct{}{}
		r.heal()
		time.Sleep(time.Second)
		r.check(leader.HandOver(t.Context(), 2))
		<-leader.host.resendTurn // its slice comes after it has stopped leading
		r.check(propose(r.leader("b", 2), "b ."))
		r.awaitValue(3, "b", want+".")
	})
}

func TestAFollowersBacklogWaitsForItsTurnUntilItLeads(t *testing.T) {
	withLongLog(t, func(t *testing.T, r *rig, leader *Replica) {
		want, follower := leaveBehind(r, leader), r.host(3).Holding("b")
		r.awaitValue(2, "b", want)
		for _, h := range []*Host{r.host(2), r.host(3)} {
			for range cap(h.backlogTurns) {
				h.backlogTurns <- struct{}{}
			}
		}
		r.heal()
		r.await("node 3 to have the log", func() bool { return len(leader.CaughtUp()) == 3 })
		r.check(propose(leader, "b ."))
		r.awaitValue(2, "b", want+".") // it keeps up, so it needs no turn
		time.Sleep(time.Second)
		must.Equal(t, "what node 3 has applied out of turn", value(follower, "b"), "")

		r.lose(func(from, _ base.NodeID, m *wire.Message) bool { return from == 2 && m.Type == raftpb.MsgPreVote })
		r.crash(1)
		r.reads(r.leader("b", 3), "b", want+".")
	})
}

func TestOversizedEntriesAreResentOnlyAsThereIsRoom(t *testing.T) {
	withLogOf(t, 64<<20, 3, 3, func(t *testing.T, r *rig) {
		leader, long := r.leader("b", 1), strings.Repeat("x", machinestore.HugeBytes)
		r.isolate(3)
		for _, key := range []string{"b", "c", "d"} {
			r.check(propose(leader, key+" "+long))
		}
		room := fillLine(r, leader, resendLine{to: 3})
		r.heal()
		time.Sleep(time.Second)
		must.Equal(t, "the bytes that node 3 was sent without room", len(value(r.host(3).Holding("b"), "b")), 0)

		began := time.Now()
		room.Release(machinestore.HugeBytes + 1<<10)
		r.awaitValue(3, "d", long)
		must.Equal(t, "each gave its room back once it had arrived", time.Since(began) < resentTime, true)
		must.Equal(t, "snapshots", r.installed, 0)
	})
}

// fillLine takes all the room of a line, as other ranges might.
func fillLine(r *rig, leader *Replica, line resendLine) (room *semaphore.Weighted) {
	r.check(leader.host.inRaft(func() { room = leader.host.resendRoom(line) }))
	must.Equal(r.t, "all of the room is free", room.TryAcquire(mostResentBytes), true)
	return room
}

func TestAFollowerThatWritesComeToNeedWaitsForNoOtherResend(t *testing.T) {
	withLogOf(t, 64<<20, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("b", 1)
		r.isolate(3)
		r.check(propose(leader, "b "+strings.Repeat("x", machinestore.HugeBytes)))
		for _, line := range []resendLine{{2, false}, {2, true}, {3, false}} {
			fillLine(r, leader, line)
		}
		r.heal()
		time.Sleep(time.Second)
		r.crash(2)
		began := time.Now()
		r.check(propose(leader, "c ."))
		must.Equal(t, "the write was prompt", time.Since(began) < resentTime, true)
	})
}

// Node 2 is cut off, so the range needs its leader's vote.
func TestALeaderThatCannotReadOldEntriesSendsASnapshotAndDropsThem(t *testing.T) {
	withLogOf(t, 16<<20, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("b", 1)
		want := leaveBehind(r, leader)
		for _, name := range slices.Sorted(slices.Values(must.Get(r.disks[1].List("/log"))))[1:3] {
			file := must.Get(r.disks[1].OpenReadWrite("/log/"+name, vfs.WriteCategoryUnspecified))
			must.Get(file.WriteAt(make([]byte, 1000), 1000))
			must.Do(file.Sync(), file.Close())
		}
		r.isolate(2)
		r.awaitValue(3, "b", want)
		r.check(propose(r.leader("b", 1, 3), "b ."))
		must.Equal(t, "snapshots", r.installed, 1)
		r.heal()
		time.Sleep(3 * time.Minute)
		r.crash(1)
		r.start(1)
		r.awaitValue(1, "b", want+".")
	})
}
