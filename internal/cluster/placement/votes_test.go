package placement

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
)

// sketch returns a cluster with one range, which node 1 leads. Each word describes a node, by its state and then by its replica.
//
// The states are Up, Down for a moment, Silent, dead (X), Lost, draining (R) and Choked. The replicas are a voter (v), an unconfirmed one (u),
// an expelled one (e), a newcomer (n), a demoted one (d), one that was expelled and then demoted (x), and a demoted one that has caught up (c).
func sketch(t *testing.T, words string) *cluster {
	c := newCluster(t, 0, 1)
	r := &c.ranges[0]
	r.Descriptor.Replicas, c.live = nil, Liveness{Unconfirmed: map[base.NodeID]map[base.RangeID]bool{}, Expelled: map[base.Expulsion]bool{}}
	for i, word := range strings.Fields(words) {
		n := map[byte]Node{
			'U': {Up: true}, 'D': {}, 'S': {Silent: true}, 'X': {Silent: true, Leaving: true}, 'L': {Silent: true, Leaving: true, Removed: true, Lost: true},
			'R': {Up: true, Leaving: true, Removed: true}, 'C': {Up: true, Full: true, Choked: true},
		}[word[0]]
		n.ID = base.NodeID(i + 1)
		c.nodes = append(c.nodes, n)
		if len(word) == 1 {
			continue
		}
		id, kind := base.ReplicaID(n.ID), word[1:]
		r.Descriptor.Replicas = append(r.Descriptor.Replicas, base.Replica{ID: id, Learner: strings.ContainsAny(kind, "ndcx"), Demoted: strings.ContainsAny(kind, "dcx")})
		switch kind {
		case "u":
			c.live.Unconfirmed[n.ID] = map[base.RangeID]bool{r.Descriptor.ID: true, base.MetaRange: true}
		case "e", "x":
			c.live.Expelled[base.Expulsion{Range: r.Descriptor.ID, Replica: id}] = true
		case "c":
			r.Ready = append(r.Ready, n.ID)
		}
	}
	return c
}

func (c *cluster) steps() (steps []Step) {
	for _, m := range Plan(Sets{}, c.liveness(), c.nodes, c.ranges) {
		steps = append(steps, m.Steps()...)
	}
	return steps
}

func TestVotesFollowTheNodes(t *testing.T) {
	swap := func(in, out base.NodeID) []Step { return []Step{{Add: in, Replacing: out}, {Remove: out}} }
	for words, want := range map[string][]Step{
		"Uv Uv Dv U":    nil, // it may only be restarting
		"Uv Uv Sv U":    {{Demote: 3}},
		"Uv Uv Xv U":    {{Demote: 3}},
		"Uv Uu Sv U":    nil, // no quorum
		"Uv Uv Sd U":    nil,
		"Uv Uv Ud U":    nil,
		"Uv Uv Uc U":    {{Add: 3}},
		"Uv Uv Cd U":    {{Add: 4}},
		"Uv Uv Xd":      nil,
		"Uv Uv Xd U":    {{Add: 4}},
		"Uv Uv Xd Un":   {{Add: 4}},
		"Uv Uv Uc Un":   {{Add: 3}},
		"Uv Uv Uv Un":   {{Remove: 4}},
		"Uv Uv Xd Uv":   {{Remove: 3}},
		"Uv Rv Sd U":    {{Add: 4}}, // and the draining voter stays until then
		"Uv Rv Uc U":    {{Add: 3}},
		"Uv Rv Sd Uv U": nil,
		"Uv Sv Sd U":    nil, // a pair is never demoted
		"Uv Se Sd U":    swap(4, 2),
		"Uv Se Ud U":    swap(3, 2),
		"Uv Ue Sd U":    swap(4, 2),
		"Uv Uv Ux":      {{Remove: 3}}, // it will never catch up
		"Uv Ux":         {{Remove: 2}},
		"Uv Se Sd":      nil,
		"Uv Le Sd":      {{Remove: 2}},
		"Uv Ue Sd":      {{Remove: 2}},
		"Uv L Ud":       {{Add: 3}}, // what is left of a pair needs no second learner
		"Uv Xd U":       {{Add: 3}},
		"Uv Xd Un":      {{Add: 3}},
	} {
		if got := sketch(t, words).steps(); !slices.Equal(got, want) {
			t.Errorf("%s: the steps are %+v, and should be %+v", words, got, want)
		}
	}
}

func TestADemotionWaitsForNoSnapshotAndAFailedOneHoldsUpNoRepair(t *testing.T) {
	c := sketch(t, "Uv Uv Xv U")
	r := &c.ranges[0]
	r.Moving = &Move{Add: 4, Remove: 3}
	if got := c.steps(); !slices.Equal(got, []Step{{Demote: 3}}) {
		t.Errorf("beside a copy, the steps are %+v", got)
	}
	r.Moving, r.Demoting = nil, true
	if c.steps() != nil {
		t.Errorf("during a demotion, the steps are %+v", c.steps())
	}
	r.Demoting, r.DemotionFailed = false, true
	if got := c.steps(); len(got) == 0 || got[0] != (Step{Add: 4, Replacing: 3}) {
		t.Errorf("after a failed demotion, the steps are %+v", got)
	}
}

func TestOnlySoManyVotesChangeAtOnce(t *testing.T) {
	c := newCluster(t, 3, 3*voteChanges)
	c.nodes[2] = Node{ID: 3, Silent: true}
	c.ranges[0].Demoting = true
	if moves := c.plan(); len(moves) != voteChanges-1 {
		t.Errorf("%d demotions begin", len(moves))
	}
}

func TestARangeWithAnUnconfirmedOrDemotedReplicaIsNotBalanced(t *testing.T) {
	for words, steady := range map[string]bool{"Uv Uv Uv": true, "Uv Uv Uu": false, "Uv Uv Ud": false} {
		c := sketch(t, words+" U")
		c.ranges = slices.Repeat(c.ranges, 8)
		if got := slices.ContainsFunc(c.steps(), func(s Step) bool { return s.Add == 4 }); got != steady {
			t.Errorf("%s: steady is %v", words, got)
		}
	}
}

func TestOnlyTheSilentPartnerOfAConfirmedSurvivorIsExpelled(t *testing.T) {
	for words, want := range map[string]bool{
		"Uv Sv Sd U": true,
		"Uv Sv Ud":   true,
		"Uv Lv Sd":   true,
		"Uv Sv Sd":   false, // nobody could take its place
		"Uv Dv Sd U": false, // it may only be restarting
		"Uu Sv Sd U": false,
		"Uv Sv Sv U": false, // the other two may have writes that the survivor lacks
		"Uv Se Sd U": false, // it has been
		"Ue Sv Sd U": false,
	} {
		c := sketch(t, words)
		var wanted []Ruling
		if want {
			wanted = []Ruling{{base.Expulsion{Range: c.ranges[0].Descriptor.ID, Replica: 2}, 1}}
		}
		if got := PlanExpulsions(c.liveness(), c.nodes, c.ranges); !slices.Equal(got, wanted) {
			t.Errorf("%s: the rulings are %+v", words, got)
		}
	}
}

func TestAnOutageNamesTheWordsThatWouldEndIt(t *testing.T) {
	for words, want := range map[string]Outage{
		"Uv Uu Dv": {Absent: []base.NodeID{3}, Vouch: true},
		"Uv Dv Dv": {Absent: []base.NodeID{2, 3}},
		"Uv Dv Ud": {Absent: []base.NodeID{2}, GiveUp: true},
		"Uu Dv Dd": {Absent: []base.NodeID{2}, Vouch: true, GiveUp: true},
	} {
		c := sketch(t, words)
		d := c.ranges[0].Descriptor
		d.ID = base.MetaRange
		if got := c.liveness().Explain(d); c.liveness().Serves(d) || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: the outage is %+v, and should be %+v", words, got, want)
		}
	}
}
