package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/retention"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// absence is node 3's, of which it has missed far more than the others' logs hold: writes to b, a split, and writes to x.
type absence struct {
	*rig
	missed, resent, offered int // bytes, bytes and snapshots
}

func withAbsence(t *testing.T, test func(*testing.T, *absence)) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		r.spillBytes = 4 << 20
		r.host(1).SetSpillBudget(r.spillBytes)
		r.host(2).SetSpillBudget(r.spillBytes)
		a, left := &absence{rig: r, missed: 3 * 40 * 4 << 10}, r.leader("b", 1)
		r.crash(3)
		r.outrun(left, "b")
		r.check(left.Demote(t.Context(), 3))
		r.check(propose(left, "split m"))
		r.outrun(r.leader("x", 1), "x")
		r.outrun(left, "b")
		time.Sleep(2 * retention.SpillLinger)
		r.lose(func(_, to base.NodeID, m *wire.Message) bool {
			if to == 3 && m.Type == raftpb.MsgApp {
				a.resent += int(wire.DataBytes(m.Entries))
			}
			return false
		})
		r.shipping = func() { r.mu.Lock(); a.offered++; r.mu.Unlock() }
		test(t, a)
	})
}

// ends starts node 3, which must catch up with so many snapshots. The others must then give their disks back.
func (a *absence) ends(snapshots int) {
	a.t.Helper()
	if a.host(3) == nil {
		a.start(3)
	}
	for _, key := range []base.Key{"b", "x"} {
		leader := a.leader(key, 1, 2)
		a.awaitValue(3, key, value(leader, key))
		a.check(leader.AddVoter(a.t.Context(), 3, 0))
	}
	time.Sleep(retention.SpillLinger + time.Second)
	a.mu.Lock()
	offered, resent := a.offered, a.resent
	a.mu.Unlock()
	must.Equal(a.t, "snapshots sent", offered, snapshots)
	if resent > a.missed*11/10 {
		a.t.Fatalf("it missed %d bytes, and was sent %d", a.missed, resent)
	}
	for _, id := range []base.NodeID{1, 2} {
		must.Equal(a.t, "the bytes that are still counted", a.host(id).SpilledBytes(), 0)
		must.Equal(a.t, "the files that are left", len(a.spillFiles(id)), 0)
	}
}

func (a *absence) spillFiles(id base.NodeID) []string {
	return slices.DeleteFunc(slices.Sorted(slices.Values(must.Get(a.disks[id].List("/log")))), func(name string) bool { return !strings.HasSuffix(name, ".spill") })
}

func TestAnAbsentMemberIsSentWhatItMissed(t *testing.T) {
	t.Run("by the leader", func(t *testing.T) {
		withAbsence(t, func(_ *testing.T, a *absence) { a.ends(0) })
	})
	t.Run("by a follower that has lost power, and has come to lead", func(t *testing.T) {
		withAbsence(t, func(t *testing.T, a *absence) {
			a.crash(2)
			a.start(2)
			time.Sleep(5 * time.Second)
			for _, key := range []base.Key{"b", "x"} {
				if leader := a.leader(key, 1, 2); leader.host.Node == 1 {
					a.check(leader.HandOver(t.Context(), 2))
				}
			}
			a.outrun(a.leader("b", 2), "b")
			a.missed += a.missed / 3
			a.ends(0)
		})
	})
	t.Run("if it takes long to come to the split", func(t *testing.T) {
		withAbsence(t, func(_ *testing.T, a *absence) {
			a.host(1).resendTurn <- struct{}{}
			a.start(3)
			time.Sleep(10 * splitGrace)
			<-a.host(1).resendTurn
			a.ends(0)
		})
	})
}

func TestWhatTheSpillLosesCostsOnlySnapshots(t *testing.T) {
	for name, budget := range map[string]func(spilled int64) int64{
		"the disk is short": func(int64) int64 { return 0 }, "it outgrows its budget": func(spilled int64) int64 { return spilled + 1 },
	} {
		t.Run(name, func(t *testing.T) {
			withAbsence(t, func(t *testing.T, a *absence) {
				h := a.host(1)
				h.SetSpillBudget(budget(h.SpilledBytes()))
				a.outrun(a.leader("b", 1), "b")
				h.SetSpillBudget(a.spillBytes)
				a.outrun(a.leader("b", 1), "b")
				must.Equal(t, "the files that are kept for a node which needs snapshots anyway", len(a.spillFiles(1)), 0)
				a.ends(2)
			})
		})
	}
	for name, offset := range map[string]func(size int64) int64{
		"its blocks are damaged": func(int64) int64 { return 20 }, "its labels are damaged": func(size int64) int64 { return size - 20 },
	} {
		t.Run(name, func(t *testing.T) {
			withAbsence(t, func(_ *testing.T, a *absence) {
				for _, id := range []base.NodeID{1, 2} {
					a.crash(id)
					for _, name := range a.spillFiles(id) {
						file := must.Get(a.disks[id].OpenReadWrite("/log/"+name, vfs.WriteCategoryUnspecified))
						must.Get(file.WriteAt([]byte("damage"), offset(must.Get(file.Stat()).Size())))
						must.Do(file.Close())
					}
					a.start(id)
					time.Sleep(5 * time.Second)
				}
				a.ends(2)
			})
		})
	}
}

func TestAFollowerIsNotSentFarMoreThanItCanApply(t *testing.T) {
	withAbsence(t, func(t *testing.T, a *absence) {
		a.lose(func(from, _ base.NodeID, m *wire.Message) bool {
			if from == 3 && (m.Type == raftpb.MsgAppResp || m.Type == raftpb.MsgHeartbeatResp) {
				m.Commit = 1
			}
			return false
		})
		a.start(3)
		had := must.Get(a.host(3).Log.Group(firstRange).LastIndex())
		time.Sleep(5 * time.Second)
		must.Equal(t, "the last entry of a follower that is backlogged", must.Get(a.host(3).Log.Group(firstRange).LastIndex()), had)
		a.heal()
		a.ends(0)
	})
}
