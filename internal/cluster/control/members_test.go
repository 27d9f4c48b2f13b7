package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/placement"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// membersRig has a range on the nodes 2, 3 and 4. Node N is at the address "aN", with the token "tN".
type membersRig struct {
	*leaderRig
	occupants map[string]string
}

func newMembersRig(t *testing.T) membersRig {
	r := membersRig{newLeaderRig(t), map[string]string{}}
	r.DeadAfter, r.Occupant = time.Hour, func(_ context.Context, addr string) string { return r.occupants[addr] }
	r.trials = newTrials(nil)
	r.trials.try = func(context.Context, base.Descriptor, base.NodeID) error { return errors.New("a bad block") }
	for id := 2; id <= 5; id++ {
		r.apply(meta.Command{Join: &meta.Node{Addr: fmt.Sprint("a", id), Token: fmt.Sprint("t", id)}})
	}
	r.addTable("t", 2, 3, 4)
	return r
}

// answers has a node answer every roll call from now on.
func (r membersRig) answers(id base.NodeID, load meta.Load) {
	r.nodes[id] = &nodeReport{heard: time.Now().Add(time.Hour), load: load}
}

func (r membersRig) lost() (ids []base.NodeID) {
	for _, n := range r.members() {
		if n.Lost {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

func (r membersRig) refuses(req Request, why string) {
	r.t.Helper()
	before := r.members()
	if err := must.Get(r.dispatch(r.ctx, &req)).Result.Err; err == nil || !strings.Contains(err.Message, why) {
		r.t.Fatalf("the answer is %v, and should say %q", err, why)
	}
	must.Equal(r.t, "the members after a refusal", r.members(), before)
}

func (r membersRig) grants(req Request) meta.Result {
	r.t.Helper()
	result := must.Get(r.dispatch(r.ctx, &req)).Result
	if result.Err != nil {
		r.t.Fatal(result.Err)
	}
	return result
}

func joinAt(addr, token string) Request {
	return Request{Command: &meta.Command{Join: &meta.Node{Addr: addr, Token: token}}}
}

func TestAnEmptyNodeDisplacesOnlyAMemberThatCanBeSpared(t *testing.T) {
	t.Parallel()
	r := newMembersRig(t)
	r.occupants["a4"] = "new"
	r.answers(2, meta.Load{})
	r.nodes[3] = &nodeReport{heard: time.Now().Add(-time.Millisecond)} // it has only just died
	r.refuses(joinAt("a4", "new"), "node 4: 1 ranges need it, since the nodes [3] are down")
	r.answers(3, meta.Load{})
	must.Equal(t, "the new id", r.grants(joinAt("a4", "new")).Node, 6)
	must.Equal(t, "the lost nodes", r.lost(), []base.NodeID{4})
}

func TestAMemberThatWasRemovedAndIsDeadNeedNotBeSpare(t *testing.T) {
	t.Parallel()
	r := newMembersRig(t)
	r.occupants["a4"], r.nodes[4] = "new", &nodeReport{heard: time.Now().Add(-2 * r.DeadAfter)}
	r.apply(meta.Command{Drain: 4})
	r.grants(joinAt("a4", "new"))
	must.Equal(t, "the lost nodes", r.lost(), []base.NodeID{4})
}

func TestTwoLostDisksOfFourAreGivenUpOneAfterTheOther(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	r := newMembersRig(t)
	r.apply(meta.Command{Drain: 5})
	r.answers(2, meta.Load{})
	for _, id := range []base.NodeID{3, 4} {
		r.occupants[fmt.Sprint("a", id)], r.nodes[id] = fmt.Sprint("new", id), &nodeReport{heard: time.Now().Add(-2 * r.DeadAfter)}
	}
	remove := func(id base.NodeID) Request { return Request{Command: &meta.Command{Drain: id}} }
	r.grants(remove(3))
	r.refuses(remove(4), "add a node before removing this one")
	r.grants(joinAt("a3", "new3"))
	r.grants(remove(4))
	r.grants(joinAt("a4", "new4"))
	must.Equal(t, "the lost nodes", r.lost(), []base.NodeID{3, 4})
}

func TestNobodyTakesAnAddressAtWhichItDoesNotAnswer(t *testing.T) {
	r := newMembersRig(t)
	r.answers(2, meta.Load{})
	r.answers(3, meta.Load{})
	r.refuses(joinAt("a4", "new"), "--advertise")
	r.occupants["a4"] = "t4"
	r.refuses(joinAt("a4", "new"), "--advertise")
	r.refuses(joinAt("a4", "t5"), "--advertise")
	r.refuses(Request{Retire: &Retirement{Node: 4, Token: "t4", Addr: "elsewhere"}}, "node 4 is running at a4")
	r.occupants["a9"] = "t5"
	must.Equal(t, "the id after a move", r.grants(joinAt("a9", "t5")).Node, 5)
}

func TestAFolderAtAnotherAddressRetiresOnlyAMemberThatIsDead(t *testing.T) {
	r := newMembersRig(t)
	r.answers(2, meta.Load{})
	r.answers(3, meta.Load{})
	retire := Request{Retire: &Retirement{Node: 4, Token: "t4", Addr: "elsewhere"}}
	r.nodes[4] = &nodeReport{heard: time.Now().Add(-time.Minute)}
	r.refuses(retire, "not given up before --dead-after")
	r.DeadAfter = time.Nanosecond
	r.grants(retire)
	must.Equal(t, "the lost nodes", r.lost(), []base.NodeID{4})
}

func TestDamagedNodesRetireOneAtATime(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	r := newMembersRig(t)
	retire := func(id base.NodeID) Request {
		return Request{Retire: &Retirement{Node: id, Token: fmt.Sprint("t", id), Addr: fmt.Sprint("a", id), Running: true}}
	}
	r.answers(2, meta.Load{})
	r.answers(3, meta.Load{Damaged: true})
	r.answers(4, meta.Load{Damaged: true})
	r.refuses(retire(2), "[3 4] are down or damaged") // it has the only copy that can be read whole
	must.Equal(t, "the node that has forgotten its id", r.grants(Request{Retire: &Retirement{Addr: "a4"}}).Node, 4)
	r.refuses(retire(3), "[4] are down, damaged")
	r.grants(retire(4))
	r.grants(Request{Spare: new(base.NodeID(4))})
	must.Equal(t, "the lost nodes", r.lost(), []base.NodeID{4})
}

func TestNoMemberIsSparedOnTheStrengthOfOneThatIsStopping(t *testing.T) {
	t.Parallel()
	r := newMembersRig(t)
	retire := Request{Retire: &Retirement{Node: 2, Token: "t2", Addr: "a2", Running: true}}
	r.answers(3, meta.Load{})
	r.answers(4, meta.Load{Stopping: true})
	r.refuses(retire, "[4] are down")
	must.Equal(t, "the lost nodes", len(r.lost()), 0)
}

func TestAMemberIsSparedOnceItsRangesHaveBeenReadFromDamagedVoters(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	r := newMembersRig(t)
	r.addTable("u", 2, 3, 4)
	r.occupants["a2"] = "new"
	r.answers(3, meta.Load{Damaged: true})
	r.answers(4, meta.Load{Damaged: true})
	var tries atomic.Int32
	var mended atomic.Bool
	r.trials.try = func(_ context.Context, _ base.Descriptor, without base.NodeID) error {
		if without != 2 || tries.Add(1) > 1 && !mended.Load() {
			return errors.New("a bad block")
		}
		return nil
	}
	r.refuses(joinAt("a2", "new"), "until it has read 1 ranges")
	mended.Store(true)
	time.Sleep(restAfterTrial)
	r.grants(joinAt("a2", "new"))
	must.Equal(t, "the lost nodes", r.lost(), []base.NodeID{2})
}

func TestDataOfAnUnknownNodeIsSpareOnlyWhileEveryRangeWorks(t *testing.T) {
	t.Parallel()
	r := newMembersRig(t)
	unknown := Request{Spare: new(base.NodeID)}
	r.answers(1, meta.Load{})
	r.answers(2, meta.Load{})
	r.refuses(unknown, "1 ranges may need the data, since the nodes [3 4] are down")
	r.answers(3, meta.Load{})
	r.grants(unknown)
}

func TestALeaverIsForgottenOnlyWhenItIsEmptyAndIsThenKeptOut(t *testing.T) {
	r := newMembersRig(t)
	r.apply(meta.Command{Drain: 5})
	r.answers(5, meta.Load{Replicas: 1}) // which the range map does not show yet
	must.Equal(t, "the commands while it has a replica", len(r.forgettings()), 0)
	r.answers(5, meta.Load{})
	r.ranges[9] = &rangeReport{moving: &placement.Move{Add: 5}}
	must.Equal(t, "the commands while a replica is on its way", len(r.forgettings()), 0)
	delete(r.ranges, 9)
	r.apply(r.forgettings()[0])
	must.Equal(t, "whether it is a member", slices.ContainsFunc(r.members(), func(n meta.Node) bool { return n.ID == 5 }), false)

	r.apply(meta.Command{Join: &meta.Node{Addr: "a6", Token: "t6"}})
	r.apply(meta.Command{Lose: 6})
	r.apply(r.forgettings()[0])
	for id, removed := range map[base.NodeID]bool{5: true, 6: false} {
		token := fmt.Sprint("t", id)
		b, _ := r.heartbeat(&Heartbeat{Cluster: "c", Node: id, Token: token})
		must.Equal(t, "the briefing", *b, Briefing{Stranger: true, Removed: removed})
		r.refuses(Request{Member: token}, "no member")
		must.Equal(t, "whether a damaged one was removed", r.grants(Request{Retire: &Retirement{Node: id, Token: token}}).Removed, removed)
	}
}

func TestAStoreThatTheCatalogNeverHadIsNeitherAdmittedNorGivenUp(t *testing.T) {
	r := newMembersRig(t)
	r.occupants["a9"] = "leftover"
	for _, id := range []base.NodeID{5, 77} {
		r.refuses(Request{Heartbeat: &Heartbeat{Cluster: "c", Node: id, Token: "leftover"}}, "no record of this node")
		r.refuses(Request{Command: &meta.Command{Join: &meta.Node{ID: id, Addr: "a9", Token: "leftover"}}}, "no member")
		r.refuses(Request{Retire: &Retirement{Node: id, Token: "leftover", Addr: "a9"}}, "no record of this node")
	}
	r.refuses(Request{Member: "leftover"}, "no record of this node")
	r.grants(Request{Member: "t5"})
}

func TestNoMemberIsSparedOnTheWordOfAReplicaThatHasJustRestarted(t *testing.T) {
	t.Parallel()
	r := newMembersRig(t)
	r.occupants["a4"] = "new"
	r.answers(2, meta.Load{})
	r.answers(3, meta.Load{})
	r.nodes[3].unconfirmed = setOf([]base.RangeID{r.situation().ranges[1].Descriptor.ID})
	r.refuses(joinAt("a4", "new"), "since the nodes [3] are down, damaged or unconfirmed")
	r.nodes[3].unconfirmed = nil
	r.grants(joinAt("a4", "new"))
}

func TestOnlyANodeThatDoesNotAnswerIsGivenUp(t *testing.T) {
	t.Parallel()
	r := newMembersRig(t)
	giveUp := func(id base.NodeID) Request { return Request{Command: &meta.Command{GiveUp: id}} }
	r.occupants["a4"] = "t4"
	r.refuses(giveUp(4), "node 4 is running at a4")
	r.refuses(giveUp(9), "there is no node 9")
	r.occupants["a4"] = "its successor"
	r.grants(giveUp(4))
	r.grants(giveUp(4))
	must.Equal(t, "the lost nodes", r.lost(), []base.NodeID{4})
}

func TestANodeCanStopUnlessARangeNeedsIt(t *testing.T) {
	t.Parallel()
	r := newMembersRig(t)
	for id := range base.NodeID(5) {
		r.answers(id+1, meta.Load{DiskBytes: 1 << 40, DiskFree: 1 << 40})
	}
	without := func(ids ...base.NodeID) []meta.Outage {
		return must.Get(r.dispatch(r.ctx, &Request{Without: ids})).Usage.Outages
	}
	must.Equal(t, "the outages without 4 and 5", without(4, 5), nil)
	must.Equal(t, "the outages without 3 and 4", without(3, 4), []meta.Outage{{Table: "t", Ranges: 1, WaitingFor: []base.NodeID{3, 4}}})
	r.nodes[3].unconfirmed = setOf([]base.RangeID{r.situation().ranges[1].Descriptor.ID})
	must.Equal(t, "the outages without 4, once 3 has restarted", without(4), []meta.Outage{{Table: "t", Ranges: 1, WaitingFor: []base.NodeID{4}, Vouch: true}})
	r.nodes[3].unconfirmed, r.reportOf(r.situation().ranges[1].Descriptor.ID).behind = nil, []base.NodeID{3}
	must.Equal(t, "the outages without 4, while 3 is far behind", without(4), []meta.Outage{{Table: "t", Ranges: 1, WaitingFor: []base.NodeID{4}}})
	r.refuses(Request{Without: []base.NodeID{9}}, "there is no node 9")
}

func TestADeletedTableIsNamedWhileItsRangeWaits(t *testing.T) {
	t.Parallel()
	r := newMembersRig(t)
	r.apply(meta.Command{DeleteTable: "t", CloseFirst: true})
	r.nodes[3], r.nodes[4] = &nodeReport{}, &nodeReport{}
	r.answers(2, meta.Load{})
	must.Equal(t, "the outages", r.usage().Outages, []meta.Outage{{Table: "t (deleted)", Ranges: 1, WaitingFor: []base.NodeID{3, 4}}})
	r.apply(meta.Command{GiveUp: 3})
	r.apply(meta.Command{GiveUp: 4})
	must.Equal(t, "the outages, once nothing can be done about it", r.usage().Outages, nil)
}

func TestCallsToANewRangeAreNotRefusedWhileItsReplicasStart(t *testing.T) {
	t.Parallel()
	r := newMembersRig(t)
	id := r.situation().ranges[1].Descriptor.ID
	r.answers(2, meta.Load{})
	r.answers(3, meta.Load{})
	r.nodes[3].unconfirmed, r.nodes[4] = setOf([]base.RangeID{id}), &nodeReport{}
	r.reportOf(id).known = time.Now().Add(time.Hour)
	r.usage()
	must.Equal(t, "the ranges that are refused", r.outages.Ranges, nil)
	r.reportOf(id).known = time.Now().Add(-downAfter)
	r.usage()
	must.Equal(t, "the ranges that are refused later", r.outages.Ranges, []base.RangeID{id})
}
