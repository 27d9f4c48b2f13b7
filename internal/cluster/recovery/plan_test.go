package recovery

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// span takes its two ends as the two letters of a text.
func span(ends string) base.Span {
	return base.Span{Start: base.Key(ends[:1]), End: base.Key(ends[1:])}
}

// rangeOn describes a range whose observer is on node 9. Its id is that of its first key.
func rangeOn(ends string, generation uint32, voters ...base.NodeID) base.Descriptor {
	d := base.Descriptor{ID: base.RangeID(ends[0]), Span: span(ends), Generation: generation, Observer: 9}
	for _, node := range voters {
		d.Replicas = append(d.Replicas, base.Replica{ID: base.NewReplicaID(1, node)})
	}
	return d
}

func copyOf(d base.Descriptor, node base.NodeID, term, index uint64, doubtful ...string) Replica {
	c := Replica{Node: node, Descriptor: d, Term: term, Index: index, Observer: node == 9}
	for _, ends := range doubtful {
		c.Doubtful = append(c.Doubtful, span(ends))
	}
	return c
}

// nodes has the export node 9, and some storage nodes that are up. Any other is gone.
func nodes(sound []base.NodeID, damaged ...base.NodeID) map[base.NodeID]Node {
	all := map[base.NodeID]Node{9: {Up: true}}
	for _, id := range slices.Concat(sound, damaged) {
		bad := slices.Contains(damaged, id)
		all[id] = Node{Up: true, Storage: true, Damaged: bad, Roomy: !bad}
	}
	return all
}

func describe(plan []meta.Recovery) (all []string) {
	for _, r := range plan {
		all = append(all, fmt.Sprint(r.Range.Span, " era ", r.Range.Era(), " from ", r.Sources, " on ", r.Founder(), " ", r.Loss))
	}
	return all
}

func TestPlans(t *testing.T) {
	whole, left, right := rangeOn("az", 1, 1, 2, 3), rangeOn("am", 2, 1, 2, 3), rangeOn("mz", 2, 1, 2, 3)
	stuck := func(c Replica) Replica { c.Stuck = true; return c }
	recovered := rangeOn("az", base.Era(2).FirstGeneration(), 1)
	survivor, allDamaged := nodes([]base.NodeID{3, 4}), nodes(nil, 1, 2, 3)
	one, learning := []base.Descriptor{whole}, rangeOn("az", 2, 1, 2)
	learning.Replicas[1].Learner = true
	for name, tc := range map[string]struct {
		Situation
		replicas []Replica
		want     []string
	}{
		"a majority is left": {Situation{Ranges: one, Nodes: nodes([]base.NodeID{2, 3})}, nil, nil},
		"the survivor is ahead of the observer": {
			Situation{Ranges: one, Nodes: survivor}, []Replica{copyOf(whole, 9, 2, 7), copyOf(whole, 3, 2, 8)}, []string{"{a z} era 2 from [3] on 3 {[] []}"},
		},
		"its longer log is of an earlier term": {
			Situation{Ranges: one, Nodes: survivor}, []Replica{copyOf(whole, 9, 3, 7), copyOf(whole, 3, 2, 8)}, []string{"{a z} era 2 from [9] on 3 {[] []}"},
		},
		"every node is damaged, so one founds both ranges": {
			Situation{Ranges: []base.Descriptor{left, right}, Nodes: allDamaged},
			[]Replica{stuck(copyOf(left, 1, 1, 4)), stuck(copyOf(left, 2, 1, 5)), stuck(copyOf(left, 3, 1, 4)), stuck(copyOf(right, 1, 1, 4)), stuck(copyOf(right, 2, 1, 4)), stuck(copyOf(right, 3, 1, 5))},
			[]string{"{a m} era 2 from [2] on 1 {[] []}", "{m z} era 2 from [3] on 1 {[] []}"},
		},
		"no replica is left": {Situation{Ranges: one, Nodes: nodes([]base.NodeID{4})}, nil, []string{"{a z} era 2 from [] on 4 {[{a z}] []}"}},
		"two neighbours": {
			Situation{Ranges: []base.Descriptor{left, right}, Nodes: survivor}, []Replica{copyOf(right, 3, 1, 1)},
			[]string{"{a m} era 2 from [] on 3 {[{a m}] []}", "{m z} era 2 from [3] on 3 {[] []}"},
		},
		"the survivor has missed a split that the observer has half of": {
			Situation{Ranges: []base.Descriptor{left, right}, Nodes: survivor}, []Replica{copyOf(whole, 3, 5, 100), copyOf(right, 9, 1, 2)},
			[]string{"{a z} era 2 from [3 9] on 3 {[] []}"},
		},
		"the map has missed a split and a move": {
			Situation{Ranges: one, Nodes: survivor}, []Replica{copyOf(rangeOn("mz", 5, 1, 3, 4), 3, 5, 100)}, nil,
		},
		"the survivor's replica belongs to a neighbour that lives": {
			Situation{Ranges: []base.Descriptor{rangeOn("am", 9, 3, 4, 1), right}, Nodes: survivor}, []Replica{copyOf(whole, 3, 5, 100)},
			[]string{"{m z} era 2 from [3] on 4 {[] []}"},
		},
		"bad blocks that mend each other": {
			Situation{Ranges: one, Nodes: allDamaged}, []Replica{copyOf(whole, 1, 1, 9, "bd"), copyOf(whole, 2, 1, 9, "ce"), copyOf(whole, 3, 1, 9, "de")}, nil,
		},
		"a row that only the observer can read": {
			Situation{Ranges: one, Nodes: allDamaged},
			[]Replica{copyOf(whole, 1, 1, 9, "bd"), copyOf(whole, 2, 1, 9, "ce"), copyOf(whole, 3, 1, 9, "ce"), copyOf(whole, 9, 1, 9)},
			[]string{"{a z} era 2 from [1 2 9] on 1 {[] []}"},
		},
		"a sound learner has yet to get its rows": {
			Situation{Ranges: []base.Descriptor{learning}, Nodes: nodes([]base.NodeID{2}, 1)}, []Replica{copyOf(learning, 1, 1, 8, "bc")},
			[]string{"{a z} era 2 from [1] on 2 {[] [{b c}]}"},
		},
		"a sound learner has one": {
			Situation{Ranges: []base.Descriptor{learning}, Nodes: nodes([]base.NodeID{2}, 1)}, []Replica{stuck(copyOf(learning, 1, 1, 8, "bc")), copyOf(learning, 2, 1, 9)}, nil,
		},
		"the only voter has lost its state and dropped the block, and its learner is too far behind": {
			Situation{Ranges: []base.Descriptor{learning}, Nodes: map[base.NodeID]Node{1: {Up: true, Stateless: []base.RangeID{learning.ID}}, 2: {Up: true, Storage: true}, 9: {Up: true}}},
			[]Replica{copyOf(learning, 2, 1, 9)}, []string{"{a z} era 2 from [2] on 2 {[] []}"},
		},
		"every member is stuck": {
			Situation{Ranges: one, Nodes: allDamaged}, []Replica{stuck(copyOf(whole, 1, 1, 8, "bc")), stuck(copyOf(whole, 2, 1, 9, "de"))},
			[]string{"{a z} era 2 from [2 1] on 1 {[] [{d e}]}"},
		},
		"a founder is lost before it has finished": {
			Situation{Ranges: []base.Descriptor{recovered}, Begun: []meta.Recovery{{Range: recovered, Sources: []base.NodeID{3}}}, Nodes: survivor},
			[]Replica{copyOf(whole, 3, 2, 8)}, []string{"{a z} era 4 from [3] on 3 {[] []}"},
		},
		"a recovery is under way": {
			Situation{Ranges: []base.Descriptor{recovered}, Begun: []meta.Recovery{{Range: recovered, Sources: []base.NodeID{3}}}, Nodes: allDamaged}, nil, nil,
		},
	} {
		must.Equal(t, name, describe(tc.Plan(tc.replicas)), tc.want)
	}
}

func TestAPlanAwaitsEveryNodeThatMayHaveAReplica(t *testing.T) {
	s := Situation{Ranges: []base.Descriptor{rangeOn("az", 1, 1, 2, 3)}, Nodes: nodes([]base.NodeID{3})}
	s.Nodes[2], s.Nodes[5], s.Nodes[6], s.Nodes[9] = Node{}, Node{}, Node{}, Node{}
	must.Equal(t, "the nodes", s.Awaited([]Replica{copyOf(rangeOn("az", 2, 1, 2, 3, 5), 3, 1, 1)}), []base.NodeID{2, 5, 9})
}

func TestNothingIsLostOnlyIfTheNodesThatAreDownWouldMakeAMajority(t *testing.T) {
	for name, tc := range map[string]struct {
		up, down []base.NodeID
		heals    bool
	}{
		"one voter is up, and one is down":  {[]base.NodeID{3}, []base.NodeID{2}, true},
		"the only voter left is down":       {[]base.NodeID{4}, []base.NodeID{2}, false},
		"only the observer would come back": {[]base.NodeID{3}, []base.NodeID{9}, false},
	} {
		s := Situation{Ranges: []base.Descriptor{rangeOn("az", 1, 1, 2, 3)}, Nodes: nodes(tc.up)}
		for _, id := range tc.down {
			s.Nodes[id] = Node{}
		}
		must.Equal(t, name, s.Heals(), tc.heals)
	}
}

func TestASurveyIsOutOfDateOnceANodeHasReturnedOrARangeHasChanged(t *testing.T) {
	situation := func(generation uint32, up ...base.NodeID) Situation {
		return Situation{Ranges: []base.Descriptor{rangeOn("az", generation, 1, 2, 3)}, Nodes: nodes(up)}
	}
	then := situation(1, 4)
	must.Equal(t, "whether it holds", []bool{then.IsLike(situation(1, 4)), then.IsLike(situation(1, 3, 4)), then.IsLike(situation(2, 4))}, []bool{true, false, false})
}
