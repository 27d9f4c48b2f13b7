package meta

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

func positionAt(n int64) base.Position {
	return base.Position{LSN: base.LSN(n), Time: time.Unix(1_700_000_000+n, 0)}
}

func stepTo(action Action, step uint64, n int64) Command {
	return Command{Step: &Step{Source: "pg", Turn: base.Turn{Follower: "f", Step: step}, Action: action, Position: positionAt(n)}}
}

// newSourceRig has the table "t" in a source that is whole at 1, and whose follower is at step 1.
func newSourceRig(t *testing.T) *rig {
	r := newRig(t)
	r.expect("", Command{Format: CurrentFormat, OpenSource: &OpenSource{Name: "pg", Follower: "f", Tables: []string{"t"}, Adopt: true, Lease: time.Hour}})
	r.expect("", stepTo(Commit, 1, 1))
	return r
}

// followerCommits asks for the verdict on a follower's write, with the given timestamp.
func (r *rig) followerCommits(ts base.Timestamp, step uint64, whole *base.Position) bool {
	requests := r.writeTo(uint64(ts), "t")
	requests[0].Source = &SourceWrite{Source: "pg", Turn: base.Turn{Follower: "f", Step: step}, Whole: whole}
	return r.commits(ts, requests)
}

func (r *rig) cutPin() base.Timestamp {
	ts := r.expect("", Command{OpenPin: &OpenPin{Tables: []base.TableID{1}}}).TS
	r.expect("", Command{Cut: ts})
	return ts
}

func (r *rig) finishPinFor(ts base.Timestamp, c Claim) Result {
	return r.expect("", Command{FinishPin: &FinishPin{TS: ts, Sections: []Sections{sections()}, Claims: []Claim{c}}}).Claims[0]
}

func (r *rig) splitAt(step uint64, upTo int64) {
	split := stepTo(Split, step, upTo)
	must.Equal(r.t, "the hold's refusal", r.finishPinFor(r.cutPin(), *r.HoldNeededBy(split.Step)).Err, nil)
	r.expect("", split)
}

func TestAnInstantHasTheSourcesPositionAtItsCut(t *testing.T) {
	r := newSourceRig(t)
	ts := r.cutPin()
	must.Equal(t, "a write from before the cut commits", r.followerCommits(ts-1, 2, new(positionAt(2))), false)
	must.Equal(t, "a write from after it commits", r.followerCommits(ts+1, 2, new(positionAt(2))), true)
	r.restart()
	must.Equal(t, "the export's position", r.finishPinFor(ts, export("e", "")).Export.Source.LSN, 1)
}

func TestNoInstantIsGivenThatWasCutInASplit(t *testing.T) {
	for name, then := range map[string]Command{"whole": {}, "released": {ReleaseSource: &ReleaseSource{Name: "pg", Force: true}}} {
		r := newSourceRig(t)
		r.splitAt(2, 2)
		ts := r.cutPin()
		r.expect("", stepTo(Commit, 3, 2))
		r.expect("", then)
		if name == "released" {
			r.expect(base.Unavailable, Command{FinishPin: &FinishPin{TS: ts, Sections: []Sections{sections()}, Claims: []Claim{export("e", "")}}})
		} else {
			must.Equal(t, "the claim is tried again", r.finishPinFor(ts, export("e", "")).Moved, true)
		}
	}
}

func TestASplitNeedsAHoldOfThePresentPosition(t *testing.T) {
	r := newSourceRig(t)
	split := stepTo(Split, 3, 3)
	r.expect(base.Unavailable, split)
	hold, ts := *r.HoldNeededBy(split.Step), r.cutPin()
	r.expect("", stepTo(Commit, 2, 2))
	must.Equal(t, "a hold of an earlier position is taken again", r.finishPinFor(ts, hold).Moved, true)
	r.splitAt(3, 3)
	r.expect("", stepTo(Commit, 4, 3))
	must.Equal(t, "the pins once it is whole", len(r.Catalog.Pins), 0)
}

func TestLateStepsChangeNothing(t *testing.T) {
	r := newSourceRig(t)
	r.expect("", stepTo(Restart, 2, 0))
	r.expect("", stepTo(Split, 2, 5))
	r.expect("", stepTo(Restart, 2, 0))
	r.expect(base.OutOfTurn, stepTo(Commit, 3, 4))
	r.expect("", stepTo(Commit, 3, 5))
	r.expect("", stepTo(Commit, 3, 5))
	for _, late := range []Command{stepTo(Restart, 2, 0), stepTo(Split, 2, 5), stepTo(Commit, 1, 1)} {
		r.expect(base.OutOfTurn, late)
	}
	must.Equal(t, "a write of the split commits", r.followerCommits(r.Catalog.Ceiling-1, 2, nil), false)

	r.now = 100
	open := func(follower string, sent base.Time) Command {
		return Command{Origin: &Origin{ID: fmt.Append(nil, follower), Key: 1, Sent: sent}, OpenSource: &OpenSource{Name: "pg", Follower: follower, Tables: []string{"t"}}}
	}
	r.expect("", open("next", 100))
	r.expect(base.Conflict, open("dead", 99))
	must.Equal(t, "the follower and the position", fmt.Sprint(r.following("pg").Turn, r.following("pg").Position.LSN), "{next 0} 0/5")
}

func TestARequestToReleaseLapses(t *testing.T) {
	r := newSourceRig(t)
	release := func(request uint64) Command {
		c := stepTo(Release, 1, 0)
		c.Step.Serial = request
		return c
	}
	r.expect("", Command{ReleaseSource: &ReleaseSource{Name: "pg"}})
	r.now = r.now.Add(releaseLease)
	r.expect("", Command{ReleaseSource: &ReleaseSource{Name: "pg", Renew: true}})
	r.expect(base.ConditionFailed, release(1))
	r.expect("", Command{ReleaseSource: &ReleaseSource{Name: "pg"}})
	r.expect(base.ConditionFailed, release(1)) // the follower has caught up only with the first
	r.expect("", release(2))
	must.Equal(t, "the table's owner", r.Catalog.OwnerOf("t"), "")
}

// The file has a split source with a note and a hold, and the commands and verdicts that then end the split.
func TestAnOldGroupWithASourceCarriesOn(t *testing.T) {
	records := machinetest.Golden("source.txt")
	r := openRig(t, records["state"])
	for key, value := range records {
		if key != "state" && key != "step" && key != "verdict" {
			r.store.Set(key, value)
		}
	}
	describe := func() string {
		s := r.Sources(SourceQuery{Name: "pg", Note: true}, 0, time.Time{})[0]
		return fmt.Sprint(s.Source.Tables, s.Following.Turn, s.Following.Position.LSN, s.Following.Split, s.Following.Reach.LSN, s.Pinned, s.Note)
	}
	must.Equal(t, "the source", describe(), "[t] {f 2} 0/1 true 0/2 truekept")
	must.Equal(t, "an export's position", r.expect("", Command{Claim: new(export("e", ""))}).Export.Source.LSN, 1)
	r.Apply(1, records["step"])
	must.Equal(t, "the source after the step", describe(), "[t] {f 2} 0/1 true 0/3 truekept")
	r.Apply(1, records["verdict"])
	must.Equal(t, "the source after the verdict", describe(), "[t] {f 3} 0/3 false 0/0 falsekept")
}
