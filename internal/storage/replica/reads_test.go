package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/readindex"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// inject hands a node a message from another member of firstRange.
func (r *rig) inject(from, to base.NodeID, m raftpb.Message) {
	m.From, m.To = uint64(base.NewReplicaID(base.FirstGeneration, from)), uint64(base.NewReplicaID(base.FirstGeneration, to))
	r.host(to).Receive(frameOf(0, 0, wire.Message{Range: firstRange, Message: m}))
}

// wouldVote cuts every link, and reports whether a node answers a well-qualified candidate with a yes.
func (r *rig) wouldVote(voter, candidate base.NodeID) bool {
	var granted atomic.Bool
	r.lose(func(from, _ base.NodeID, m *wire.Message) bool {
		if from == voter && m.Type == raftpb.MsgPreVoteResp && !m.Reject {
			granted.Store(true)
		}
		return true
	})
	r.inject(candidate, voter, raftpb.Message{Type: raftpb.MsgPreVote, Term: 99, LogTerm: 98, Index: 99})
	synctest.Wait()
	return granted.Load()
}

// For the old leader no time passes at all, as on a machine that is frozen with its clocks.
func TestALeaderAnswersNoReadOnEarlierHeartbeats(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.check(propose(leader, "k 1"))
		r.reads(leader, "k", "1")
		r.isolate(1)
		if err := confirm(leader); !errors.Is(err, ErrNotLeader) {
			t.Fatalf("a read got %v", err)
		}
	})
}

func TestAReadAsksOneFollowerAndWakesNoGroup(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		time.Sleep(2 * idleTicks * tick)
		var sent []raftpb.MessageType
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool { sent = append(sent, m.Type); return false })
		must.Equal(t, "the confirmation", must.Get(confirmerOf(leader).Confirm(t.Context(), leader)), readindex.Confirmation{Generation: base.FirstGeneration, Revoked: 2})
		time.Sleep(time.Second)
		r.heal()
		must.Equal(t, "messages", sent, []raftpb.MessageType{raftpb.MsgReadIndex, raftpb.MsgReadIndexResp})
	})
}

func TestASilentFollowerDelaysReadsOnlyOnceAndBriefly(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		confirmer := confirmerOf(leader)
		r.isolate(2)
		for _, want := range []time.Duration{readindex.SlowEvery, 0, 0} {
			began := time.Now()
			must.Get(confirmer.Confirm(t.Context(), leader))
			must.Equal(t, "a read's time", time.Since(began), want)
		}
	})
}

func TestAGroupOfFiveNeedsTwoFollowersForARead(t *testing.T) {
	withRig(t, 5, 5, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.lose(func(_, to base.NodeID, m *wire.Message) bool { return m.Type == raftpb.MsgReadIndex && to < 4 })
		must.Equal(t, "the highest number", must.Get(confirmerOf(leader).Confirm(t.Context(), leader)).Revoked, 5)
		r.lose(func(_, to base.NodeID, m *wire.Message) bool { return m.Type == raftpb.MsgReadIndex && to < 5 })
		must.Equal(t, "a read that one follower confirms", confirm(leader), context.DeadlineExceeded)
	})
}

func TestAFloodOfReadsAtSilentFollowersEndsAndSendsFewQuestions(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		var questions, failed atomic.Int32
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool {
			return m.Type == raftpb.MsgReadIndex && questions.Add(1) > 0
		})
		confirmer := confirmerOf(leader)
		for range 1000 {
			confirmer.Try(leader, func(_ readindex.Confirmation, ok bool) {
				if !ok {
					failed.Add(1)
				}
			})
		}
		time.Sleep(2 * readindex.LostSlack)
		must.Equal(t, "questions and failures", []int32{questions.Load(), failed.Load()}, []int32{2 * readindex.MostQuestions, 1000})
		r.heal()
		must.Get(confirmer.Confirm(t.Context(), leader))
	})
}

func TestANodeThatPassesAReadOnCountsItsOwnReplicaOnlyInTheLeadersTerm(t *testing.T) {
	withRig(t, 4, 3, func(t *testing.T, r *rig) {
		old := r.leader("k", 1)
		d, lead := old.Descriptor(), old.Leadership()
		var questions atomic.Int32
		state := func(via base.NodeID) []any {
			confirmed := make(chan bool, 1)
			NewConfirmer(port{r, via}).TryFor(r.host(via), d, lead, func(_ readindex.Confirmation, ok bool) { confirmed <- ok })
			return []any{<-confirmed, int(questions.Swap(0))}
		}
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool {
			return m.Type == raftpb.MsgReadIndex && questions.Add(1) < 0
		})
		must.Equal(t, "through a follower", state(2), []any{true, 0})
		must.Equal(t, "through another node", state(4), []any{true, 1})
		must.Equal(t, "serves reads", []bool{old.ServesReads(lead.Term, d.Generation), old.ServesReads(lead.Term, d.Generation+1)}, []bool{true, false})
		r.check(old.HandOver(t.Context(), 3))
		r.check(propose(r.leader("k", 3), "k 1"))
		time.Sleep(tick)
		must.Equal(t, "after a handover", []any{state(2)[0], state(4)[0], old.ServesReads(lead.Term, d.Generation)}, []any{false, false, false})
	})
}

// lateOnce answers the first questions after a second, and no later one.
type lateOnce struct {
	port
	until time.Time
}

func (p lateOnce) Question(to base.NodeID, question []byte, timeout time.Duration, done func([]byte, error)) {
	if time.Now().After(p.until) {
		done(nil, context.DeadlineExceeded)
		return
	}
	p.port.Question(to, question, timeout, func(answer []byte, err error) { time.AfterFunc(time.Second, func() { done(answer, err) }) })
}

func TestALateAnswerToTheFirstQuestionStillConfirms(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := NewConfirmer(lateOnce{port{r, 1}, time.Now().Add(readindex.LostSlack / 2)}).Confirm(ctx, r.leader("k", 1))
		r.check(err)
	})
}

func TestACutOffLeaderServesNoStaleRead(t *testing.T) {
	for name, idle := range map[string]time.Duration{"awake": 0, "asleep": 2 * idleTicks * tick} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, 3, func(t *testing.T, r *rig) {
				old := r.leader("k", 1)
				r.check(propose(old, "k 1"))
				r.reads(old, "k", "1")
				time.Sleep(idle)
				r.isolate(1)
				for _, id := range []base.NodeID{2, 3} { // as a client that looks for the leader does
					if err := confirm(r.host(id).Holding("k")); !errors.Is(err, ErrNotLeader) {
						t.Fatalf("a read from a follower got %v", err)
					}
				}
				next := r.leader("k", 2, 3)
				r.check(propose(next, "k 2"))
				if err := confirm(old); !errors.Is(err, ErrNotLeader) {
					t.Fatalf("a read from the old leader got %v", err)
				}
				r.reads(next, "k", "12")
			})
		})
	}
}

func TestAFollowerKeepsItsPromise(t *testing.T) {
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, 3, func(t *testing.T, r *rig) {
				leader := r.leader("k", 1)
				r.reads(leader, "k", "")
				r.lose(func(_, _ base.NodeID, _ *wire.Message) bool { return true })
				if restart {
					r.crash(2)
					r.start(2)
				}
				for began := time.Now(); time.Since(began) < promiseTime-tick; time.Sleep(10 * time.Millisecond) {
					if r.wouldVote(2, 3) {
						t.Fatal("it would elect another just after it heard from its leader")
					}
				}
				time.Sleep(tick)
				if !r.wouldVote(2, 3) {
					t.Fatal("it would not vote once its promise had run out")
				}
			})
		})
	}
}

func TestALateInvitationCausesNoStaleRead(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		old := r.leader("k", 1)
		r.reads(old, "k", "")
		var delayed raftpb.Message
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool {
			if m.Type == raftpb.MsgTimeoutNow {
				delayed = m.Message
			}
			return m.Type == raftpb.MsgTimeoutNow
		})
		if old.HandOver(t.Context(), 2) == nil {
			t.Fatal("the handover worked without its invitation")
		}
		r.reads(old, "k", "")

		r.isolate(1)
		r.inject(1, 2, delayed)
		r.check(propose(r.leader("k", 2), "k 1"))
		if err := confirm(old); !errors.Is(err, ErrNotLeader) {
			t.Fatalf("a read from the old leader got %v", err)
		}
	})
}

// The followers learn that the split is committed, and the leader's own disk never confirms it.
func TestAParentAnswersForNoKeyThatASplitHasTakenElsewhere(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		old := r.leader("x", 1)
		r.reads(old, "x", "")
		resume := make(chan struct{})
		defer close(resume)
		stallLog(r.host(1).writer, resume)
		submit(old, "split m")

		r.check(propose(r.leader("x", 2, 3), "x 1"))
		r.await("the old leader's followers to apply the split", func() bool { return r.host(3).Replica(secondRange) != nil })
		if !old.Descriptor().Span.Contains("x") || !old.Leads() {
			t.Fatal("the old leader was meant to go on leading the whole range")
		}
		if confirm(old) == nil {
			t.Fatal("it answers for a key that has been written elsewhere")
		}
	})
}

func TestAReadOutlastsTheRemovalOfTheVoterThatItWaitsFor(t *testing.T) {
	withRig(t, 2, 2, func(_ *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool { return m.Type == raftpb.MsgReadIndexResp })
		read := make(chan error)
		go func() { read <- confirm(leader) }()
		synctest.Wait()
		r.check(leader.RemoveMember(r.t.Context(), 2))
		r.check(<-read)
		r.reads(leader, "k", "")
	})
}

func TestAnIdleGroupSleepsUntilItsLeaderDies(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		r.check(propose(r.leader("k", 1), "k 1"))
		time.Sleep(2 * idleTicks * tick)
		r.lose(func(from, _ base.NodeID, m *wire.Message) bool {
			t.Errorf("node %d sent %v", from, m.Type)
			return false
		})
		time.Sleep(5 * time.Second)
		r.heal()
		r.crash(1)
		r.reads(r.leader("k", 2, 3), "k", "1")
	})
}
