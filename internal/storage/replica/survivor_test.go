package replica

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/confchange"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// withDemotedVoter has four nodes, of which 1 and 2 vote. Node 3 is down, and has been demoted.
func withDemotedVoter(t *testing.T, test func(*testing.T, *rig)) {
	withRig(t, 4, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.crash(3)
		r.check(errors.Join(leader.Demote(t.Context(), 3), propose(leader, "k 1")))
		member, _ := leader.Descriptor().On(3)
		must.Equal(t, "node 3's replica", member, base.Replica{ID: member.ID, Learner: true, Demoted: true})
		test(t, r)
	})
}

// expel adds an expulsion against a node's first replica, and tells some nodes.
func (r *rig) expel(id base.NodeID, told ...base.NodeID) {
	r.expelled = append(r.expelled, base.Expulsion{Range: firstRange, Replica: base.NewReplicaID(base.FirstGeneration, id)})
	for _, id := range told {
		r.host(id).SetExpulsions(lastTable, r.expelled)
	}
}

func TestAPairRestartsWithoutItsDemotedVoterAndTakesItBack(t *testing.T) {
	withDemotedVoter(t, func(t *testing.T, r *rig) {
		must.Equal(t, "the answer to a second demotion", r.leader("k", 1).Demote(t.Context(), 2), errLastPair)
		image := r.image(2)
		r.check(propose(r.leader("k", 1), "k 2"))
		r.crash(1)
		r.putBack(2, image)
		r.start(1)
		r.reads(r.leader("k", 1, 2), "k", "12")

		r.start(3)
		leader := r.leader("k", 1, 2)
		r.check(addVoter(leader, 3))
		must.Equal(t, "the settled members", len(leader.Descriptor().Settled()), 3)
		time.Sleep(2 * tick)
		r.crash(1)
		r.reads(r.leader("k", 2, 3), "k", "12")
	})
}

func TestAGroupOfFiveDemotesTwoSilentVoters(t *testing.T) {
	withRig(t, 5, 5, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.crash(4, 5)
		r.check(errors.Join(leader.Demote(t.Context(), 4), leader.Demote(t.Context(), 5), propose(leader, "k 1")))
		r.reboot(1, 2, 3)
		r.reads(r.leader("k", 1, 2, 3), "k", "1")
	})
}

func TestALeaderEndsADemotionThatARestartBrokeOff(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader, third := r.leader("k", 1), base.NewReplicaID(base.FirstGeneration, 3)
		r.check(leader.beginJoint(t.Context(), leader.Descriptor(), confchange.Demotion(third)))
		r.host(1).Checkpoint()
		r.reboot(1, 2, 3)
		r.await("the end of the change", func() bool {
			member, _ := r.host(3).Holding("k").Descriptor().On(3)
			return member == base.Replica{ID: third, Learner: true, Demoted: true}
		})
		r.check(addVoter(r.leader("k", 1, 2), 3))
	})
}

func TestTheSurvivorOfAPairServesOnceItHasANewPartner(t *testing.T) {
	for partner := base.NodeID(3); partner <= 4; partner++ {
		withDemotedVoter(t, func(t *testing.T, r *rig) {
			r.crash(1)
			r.start(3)
			r.servesNothing(2, 3)
			must.Equal(t, "what the survivor waits for", r.waits(2), "range 2: unconfirmed [], for [1], vouching false")
			r.expel(1, 2, 3, 4)
			survivor := r.leader("k", 2)
			r.servesNothing(2)
			r.check(addVoter(survivor, partner))
			r.check(propose(survivor, "k 2"))
			r.reads(survivor, "k", "12")
			r.awaitValue(partner, "k", "12")
			_, present := survivor.Descriptor().On(1)
			must.Equal(t, "whether the expelled replica is a member", present, false)
		})
	}
}

func TestASurvivorAcknowledgesNoCommandThatOnlyItHas(t *testing.T) {
	withDemotedVoter(t, func(t *testing.T, r *rig) {
		r.crash(2)
		answer := submit(r.leader("k", 1), "k 2")
		time.Sleep(tick)
		r.expel(2, 1)
		must.Equal(t, "the answer", <-answer, ErrUnknown)
	})
}

// A read of several rows takes it that a leader that serves reads knows of every write that may yet commit.
func TestASurvivorStopsServingReadsBeforeItGivesUpACommand(t *testing.T) {
	withDemotedVoter(t, func(t *testing.T, r *rig) {
		r.crash(2)
		leader, servesReads := r.leader("k", 1), make(chan bool, 1)
		term := leader.Leadership().Term
		leader.Propose([]byte("k 2"), false, func([]byte, error) { servesReads <- leader.ServesReads(term, leader.Descriptor().Generation) })
		time.Sleep(tick)
		r.expel(2, 1)
		must.Equal(t, "whether it still served reads", <-servesReads, false)
	})
}

func TestTheSurvivorOfAPairEndsAPromotion(t *testing.T) {
	withDemotedVoter(t, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.start(3)
		r.await("node 3", func() bool { return len(leader.CaughtUp()) == 3 })
		r.check(leader.beginJoint(t.Context(), leader.Descriptor(), confchange.Promotion(base.NewReplicaID(base.FirstGeneration, 3))))
		time.Sleep(tick)
		r.crash(1)
		r.servesNothing(2, 3)
		r.expel(1, 2, 3)
		r.await("a write", func() bool { return propose(r.leader("k", 2, 3), "k 2") == nil })
		r.awaitValue(3, "k", "12")
	})
}

func TestTheSurvivorOfAPairEndsAPromotionThoughTheNewcomersLogIsLonger(t *testing.T) {
	surviveBesideALongerLog(t, base.LatestVersion)
}

func TestASurvivorAsksForALongerLogOnlyFromVersion5(t *testing.T) { surviveBesideALongerLog(t, 4) }

func surviveBesideALongerLog(t *testing.T, version base.Version) {
	withDemotedVoter(t, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.start(3)
		r.await("node 3", func() bool { return len(leader.CaughtUp()) == 3 })
		r.check(leader.beginJoint(t.Context(), leader.Descriptor(), confchange.Promotion(base.NewReplicaID(base.FirstGeneration, 3))))
		time.Sleep(tick)
		r.isolate(2)
		submit(leader, "k 2")
		time.Sleep(tick)
		r.crash(1)
		r.heal()
		r.clusterVersion.Store(uint32(version))
		r.expel(1, 2, 3)
		if version < longerLogSince {
			r.servesNothing(2, 3)
			r.clusterVersion.Store(longerLogSince)
		}
		r.await("a write", func() bool { return propose(r.leader("k", 2, 3), "k 3") == nil })
		r.awaitValue(2, "k", "123")
		r.awaitValue(3, "k", "123")
	})
}

// The survivor has answered Raft in its partner's name. That partner has lost nothing if it turns out to lack those entries.
func TestAnExpelledPartnerThatReturnsIsNotSaidToHaveLostEntries(t *testing.T) {
	withDemotedVoter(t, func(t *testing.T, r *rig) {
		var warnings atomic.Int32
		leader := r.leader("k", 1)
		r.start(3)
		r.await("node 3", func() bool { return len(leader.CaughtUp()) == 3 })
		synctest.Wait()
		leader.host.Logger = slog.New(slog.NewTextHandler(base.WriterFunc(func(line []byte) (int, error) {
			warnings.Add(int32(bytes.Count(line, []byte("has lost entries"))))
			return len(line), nil
		}), nil))
		r.crash(2)
		_ = leader.beginJoint(t.Context(), leader.Descriptor(), confchange.Promotion(base.NewReplicaID(base.FirstGeneration, 3))) // it cannot commit yet
		r.expel(2, 1, 3)
		r.await("a write", func() bool { return propose(r.leader("k", 1), "k 2") == nil })
		r.start(2)
		r.awaitValue(2, "k", "12")
		must.Equal(t, "the warnings", warnings.Load(), 0)
	})
}

func TestAnUnconfirmedSurvivorWaitsToBeVouchedFor(t *testing.T) {
	withDemotedVoter(t, func(t *testing.T, r *rig) {
		r.crash(1)
		r.reboot(2)
		r.expel(1, 2)
		r.servesNothing(2)
		must.Equal(t, "what it waits for", r.waits(2), "range 2: unconfirmed [2], for [1], vouching true")
		r.host(2).Vouch()
		survivor := r.leader("k", 2)
		r.check(errors.Join(survivor.RemoveMember(t.Context(), 1), propose(survivor, "k 2")))
		must.Equal(t, "the voters", survivor.Descriptor().Voters(), 1)

		r.start(3)
		r.check(addVoter(survivor, 3))
		must.Equal(t, "the voters, once the demoted one is back", survivor.Descriptor().Voters(), 2)
		r.reads(survivor, "k", "12")
	})
}

func TestAClearedSurvivorIsConfirmedByItsExpelledPartner(t *testing.T) {
	for expelled := base.NodeID(1); expelled <= 2; expelled++ { // the first has the longer log
		withDemotedVoter(t, func(t *testing.T, r *rig) {
			survivor := 3 - expelled
			r.crash(2)
			submit(r.leader("k", 1), "k 2")
			time.Sleep(tick)
			r.crash(1)
			r.start(survivor)
			r.start(3)
			r.expel(expelled, survivor)
			r.host(survivor).Clear()
			time.Sleep(5 * time.Second)
			must.Equal(t, "whether it is confirmed without its partner", r.host(survivor).Holding("k").Confirmed(), false)
			r.start(expelled)
			leader := r.leader("k", survivor)
			r.check(addVoter(leader, 3))
			r.reads(leader, "k", "12")
			_, present := leader.Descriptor().On(expelled)
			must.Equal(t, "whether the expelled replica is a member", present, false)
		})
	}
}

func TestGivingANodeUpLeavesOnlyTheMetaGroupWithALoneVoter(t *testing.T) {
	withRig(t, 2, 2, func(t *testing.T, r *rig) {
		d := r.leader("k", 1).Descriptor()
		d.ID, d.Span = base.MetaRange, base.Span{}
		for id := base.NodeID(2); id > 0; id-- {
			r.host(id).Bootstrap(d, statemachine.Encode(nil, &d))
		}
		time.Sleep(time.Second)
		r.crash(1)
		r.servesNothing(2)
		r.host(2).GiveUp(1)
		group := r.host(2).Replica(base.MetaRange)
		r.await("a write", func() bool { return propose(group, "keep it") == nil })
		must.Equal(t, "the meta group's voters", group.Descriptor().Voters(), 1)
		must.Equal(t, "what is still waiting", r.waits(2), "range 2: unconfirmed [], for [1], vouching false")
	})
}

func TestOnlyOneOfAPairGoesOnIfBothAreExpelled(t *testing.T) {
	withDemotedVoter(t, func(t *testing.T, r *rig) {
		r.isolate(1)
		r.expel(1, 2)
		r.expel(2, 1, 2)
		time.Sleep(5 * time.Second)
		must.Equal(t, "whether the first to be expelled leads", r.host(1).Holding("k").Leads(), false)
		must.Equal(t, "whether the other leads", r.host(2).Holding("k").Leads(), true)
	})
}

// Node 2 goes on with node 4, and then back to an image from when it was paired with node 1.
func TestASurvivorOnAnOldImageDoesNotPairWithItsExpelledPartner(t *testing.T) {
	for name, noCatalog := range map[string]bool{"once it has heard of the expulsion": false, "before it has heard": true} {
		t.Run(name, func(t *testing.T) {
			withDemotedVoter(t, func(t *testing.T, r *rig) {
				image := r.image(2)
				r.isolate(1)
				r.expel(1, 2, 4)
				survivor := r.leader("k", 2)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				r.check(errors.Join(survivor.AddVoter(ctx, 4, 1), propose(survivor, "k 2")))
				r.crash(4)
				r.noCatalog = noCatalog
				r.putBack(2, image)
				r.heal()
				r.servesNothing(1, 2)

				r.noCatalog = false
				r.host(2).SetExpulsions(lastTable, r.expelled)
				r.start(4)
				r.reads(r.leader("k", 2, 4), "k", "12")
			})
		})
	}
}
