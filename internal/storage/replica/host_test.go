package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

func TestACrashKeepsEveryAcknowledgedCommand(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		random, padding, want := rand.New(rand.NewPCG(1, 1)), strings.Repeat(".", 2<<10), ""
		for round := range 12 {
			leader := r.leader("k", 1, 2, 3)
			r.reads(leader, "k", want)
			for i := range 1 + random.IntN(20) {
				text := fmt.Sprintf("%d.%d,", round, i)
				r.check(propose(leader, "k "+text))
				want += text
				submit(leader, "p "+padding) // fills the log, and is in flight at the crash
				if random.IntN(8) == 0 {
					time.Sleep(saveEvery / 5) // in which the log may be trimmed
				}
			}
			r.crash(1, 2, 3)
			// The others must have it too.
			absent := leader.host.Node
			others := []base.NodeID{absent%3 + 1, (absent+1)%3 + 1}
			r.start(others[0])
			r.start(others[1])
			r.vouch(others...)
			r.reads(r.leader("k", others...), "k", want)
			r.start(absent)
			r.awaitValue(absent, "k", want)
		}
		if first, _ := r.host(1).Log.Group(firstRange).FirstIndex(); first == record.Origin.Index+1 {
			t.Fatal("the log was never trimmed")
		}
	})
}

func TestALostCommandIsNeverAcknowledged(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		old := r.leader("k", 1)
		r.isolate(1)
		if err := propose(old, "k lost"); !errors.Is(err, ErrUnknown) {
			t.Fatalf("a cut-off leader's command got %v", err)
		}
		if err := propose(old, "k refused"); !errors.Is(err, ErrNotLeader) {
			t.Fatalf("a deposed leader's command got %v", err)
		}
		r.check(propose(r.leader("k", 2, 3), "k kept"))
		r.heal()
		r.awaitValue(1, "k", "kept")
	})
}

// ErrNotLeader would have it sent again.
func TestACommandThatSurvivesItsLeaderIsNotCalledLost(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		old := r.leader("k", 1)
		r.lose(func(_, to base.NodeID, _ *wire.Message) bool { return to == 1 })
		answer := submit(old, "k 1")
		r.reads(r.leader("k", 2, 3), "k", "1")
		r.heal()
		if err := <-answer; err != nil && !errors.Is(err, ErrUnknown) {
			t.Fatalf("the command was applied, and got %v", err)
		}
	})
}

func TestADeposedLeaderThatHearsItsSuccessorWaitsForTheOutcome(t *testing.T) {
	withRig(t, 5, 5, func(t *testing.T, r *rig) {
		old := r.leader("k", 1)
		// Only the successor gets the command, so it commits after the handover, and the old leader gets no entries.
		r.lose(func(from, to base.NodeID, m *wire.Message) bool {
			return m.Type == raftpb.MsgApp && (to == 1 || from == 1 && to != 2)
		})
		answer := submit(old, "k 1")
		time.Sleep(tick)
		r.check(old.HandOver(t.Context(), 2))
		r.reads(r.leader("k", 2), "k", "1")
		time.Sleep(2 * electionTicks * tick)
		must.Equal(t, "answers before it has the entries", len(answer), 0)
		r.heal()
		must.Equal(t, "the command's answer", <-answer, nil)
	})
}

func TestASplitNeedsNoTimeoutAndSurvivesACrash(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		left := r.leader("b", 1)
		r.check(errors.Join(propose(left, "b 1"), propose(left, "x 1"), propose(left, "split m")))
		synctest.Wait()
		right := r.host(1).Holding("x")
		if right.rangeID != secondRange || !right.Leads() {
			t.Fatalf("x is in range %d, whose leader is %v", right.rangeID, right.Leadership())
		}
		r.check(errors.Join(propose(left, "b 2"), propose(right, "x 2")))

		r.crash(1, 2, 3)
		r.start(2)
		r.start(3)
		r.vouch(2, 3)
		r.await("the split to be replayed", func() bool {
			return r.host(2).Replica(secondRange) != nil && r.host(3).Replica(secondRange) != nil
		})
		r.reads(r.leader("b", 2, 3), "b", "12")
		r.reads(r.leader("x", 2, 3), "x", "12")
	})
}

func TestAReplicaThatMissedASplitAndTheLogCatchesUpBySnapshot(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		left := r.leader("b", 1)
		r.check(errors.Join(propose(left, "b 1"), propose(left, "x 1")))
		r.crash(3)
		r.check(propose(left, "split m"))
		r.check(errors.Join(propose(left, "b 2"), propose(r.leader("x", 1), "x 2")))
		for range 40 {
			r.check(propose(left, "c "+strings.Repeat(".", 4<<10)))
		}
		time.Sleep(time.Second)

		r.start(3)
		r.awaitValue(3, "b", "12")
		r.awaitValue(3, "x", "12")
		synctest.Wait()
		if r.installed != 2 {
			t.Fatalf("%d snapshots were installed, want one for each half", r.installed)
		}
		// It now makes a majority, with nothing but what it has synced.
		r.crash(2, 3)
		r.start(3)
		r.vouch(1, 3)
		r.check(propose(r.leader("b", 1, 3), "b 3"))
		r.awaitValue(3, "b", "123")
		r.awaitValue(3, "x", "12")
	})
}

// move gives firstRange a replica on one node, and deletes the one on another.
func (r *rig) move(leader *Replica, from, to base.NodeID) {
	r.t.Helper()
	r.check(leader.AddVoter(r.t.Context(), to, from))
	time.Sleep(2 * tick)
	r.check(leader.RemoveMember(r.t.Context(), from))
	synctest.Wait()
	r.host(from).Remove(r.host(from).Replica(firstRange))
}

func TestARemovedReplicaLeavesNothingAndReturnsAsAnother(t *testing.T) {
	withRig(t, 4, 3, func(t *testing.T, r *rig) {
		leader, first := r.leader("k", 1), r.host(3).Replica(firstRange)
		d := first.Descriptor()
		r.check(propose(leader, "k 1"))
		r.move(leader, 3, 4)
		r.awaitValue(4, "k", "1")

		r.crash(3)
		r.start(3)
		r.host(3).Bootstrap(d, nil) // as a node with an old range map would
		if h := r.host(3); len(h.Replicas()) > 0 || len(h.Log.Groups()) > 0 || h.Store.NewBuffer().Get("ck") != nil {
			t.Fatalf("the node still has the replicas %v, the logs %v, or the row", h.Replicas(), h.Log.Groups())
		}
		r.move(leader, 2, 3)
		r.awaitValue(3, "k", "1")
		if id := r.host(3).Replica(firstRange).ID(); id <= first.ID() {
			t.Fatalf("replica %x came back as %x", first.ID(), id)
		}
	})
}

// Members that forgot a removal would wait for the vote of a replica that has been deleted.
func TestAChangeOfMembersSurvivesAPowerCut(t *testing.T) {
	t.Run("and the loss of the leader", func(t *testing.T) {
		withRig(t, 4, 3, func(_ *testing.T, r *rig) {
			leader := r.leader("k", 1)
			r.check(propose(leader, "k 1"))
			r.move(leader, 3, 4)
			r.crash(1, 2, 4)
			r.start(2)
			r.start(4)
			r.vouch(2, 4)
			r.reads(r.leader("k", 2, 4), "k", "1")
		})
	})
	t.Run("of the only replica", func(t *testing.T) {
		withRig(t, 2, 2, func(t *testing.T, r *rig) {
			leader := r.leader("k", 1)
			r.check(errors.Join(propose(leader, "k 1"), leader.RemoveMember(t.Context(), 2)))
			r.crash(1, 2)
			r.start(1)
			r.reads(r.leader("k", 1), "k", "1")
		})
	})
}

func TestNoRemovalLeavesARangeWithoutAMajority(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.crash(3)
		if leader.RemoveMember(t.Context(), 2) == nil {
			t.Fatal("the only other working voter was removed")
		}
		r.check(propose(leader, "k 1"))
	})
}

// The log's answer to a replica's last write can arrive when the replica, and its log, are gone.
func TestARemovedReplicaIgnoresItsLastWrite(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		h, rep := r.host(2), r.host(2).Replica(firstRange)
		r.isolate(2)
		var g *group
		r.check(rep.withGroup(func(running *group) {
			g = running
			g.step(raftpb.Message{Type: raftpb.MsgTimeoutNow})
		}))
		term := g.raft.BasicStatus().Term
		h.Remove(rep)
		r.check(h.inRaft(func() {
			for _, voter := range []base.NodeID{2, 3} {
				g.step(raftpb.Message{Type: raftpb.MsgVoteResp, From: uint64(base.NewReplicaID(base.FirstGeneration, voter)), Term: term})
			}
		}))
		if rep.Leads() || len(h.Log.Groups()) > 0 {
			t.Fatal("the removed replica went on")
		}
	})
}

// The node used to answer a heartbeat of its own, at which Raft panics.
func TestANodeMayLeaveInTheRoundInWhichItIsElected(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		r.check(propose(r.leader("k", 1), "k 1"))
		h, voted := r.host(2), make(chan struct{}, 1)
		h.raft.combiner.SetPace(tick / 5)
		go h.raft.combiner.Beat(h.ctx, func(d time.Duration) { _ = wait.For(h.ctx, d) })
		r.lose(func(_, to base.NodeID, m *wire.Message) bool {
			if to == 2 && m.Type == raftpb.MsgVoteResp {
				wait.Signal(voted)
			}
			return false
		})
		time.Sleep(tick / 10)                        // so that no tick brings a round between the beats
		go r.leader("k", 1).HandOver(t.Context(), 2) //nolint:errcheck // node 2 does not stay the leader
		<-voted
		time.Sleep(tick / 10)
		h.Leave(t.Context())
		r.reads(r.leader("k", 1, 3), "k", "1")
	})
}

func TestLeavingHandsOverWithoutAnElectionTimeout(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		r.check(propose(r.leader("k", 1), "k 1"))
		began := time.Now()
		r.host(1).Leave(t.Context())
		r.crash(1)
		r.reads(r.leader("k", 2, 3), "k", "1")
		if took := time.Since(began); took >= tick {
			t.Fatalf("the handover took %v", took)
		}
	})
}
