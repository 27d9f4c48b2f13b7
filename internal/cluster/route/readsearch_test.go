package route_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
)

func (m model) search() (states int, wrong []string) {
	var first state
	for n := range first.nodes {
		first.nodes[n] = voter{term: 1, shown: 1}
	}
	return search(first, m.steps, m.serves)
}

// search returns how many states a model has, and the shortest way to a wrong read if there is one.
func search[S comparable](first S, steps func(S, func(string, base.NodeID, S)), serves func(S) bool) (states int, wrong []string) {
	type visit struct {
		state S
		from  int32
		node  base.NodeID
		event string
	}
	visits, seen := []visit{{state: first}}, map[S]struct{}{first: {}}
	for i := 0; i < len(visits); i++ {
		s := visits[i].state
		if serves(s) {
			for ; i != 0; i = int(visits[i].from) {
				wrong = append(wrong, fmt.Sprint(visits[i].node, " ", visits[i].event))
			}
			slices.Reverse(wrong)
			break
		}
		steps(s, func(event string, n base.NodeID, next S) {
			if next == s {
				return
			}
			if _, known := seen[next]; !known {
				seen[next], visits = struct{}{}, append(visits, visit{next, int32(i), n, event})
			}
		})
	}
	return len(visits), wrong
}

// generations takes a letter for each node of each: a voter, a learner, joining, going, being demoted, or - for no replica.
func generations(all ...string) (list []base.Descriptor) {
	for _, roles := range all {
		var d base.Descriptor
		for n, role := range roles {
			if role != '-' {
				d.Replicas = append(d.Replicas, base.Replica{ID: base.ReplicaID(n), Learner: role == 'l', Joining: role == 'j', Leaving: role == 'g' || role == 'd'})
			}
		}
		list = append(list, d)
	}
	return list
}

var (
	three     = scenario{generations: generations("vvv"), restarts: 1, oldDisk: true, clone: true}
	five      = scenario{generations: generations("vvvvv")}
	pair      = scenario{generations: generations("vvl"), restarts: 1, oldDisk: true, survivor: true}
	split     = scenario{generations: generations("vvv", "vvv"), splitsAt: 1}
	growth    = scenario{generations: generations("vll", "vjj", "vvv")}
	move      = scenario{generations: generations("vvvl", "vvgj", "vv-v")}
	recovered = scenario{generations: generations("vvv"), giveUp: true, recovers: true}
)

func TestNoOrderOfEventsGivesAWrongRead(t *testing.T) {
	for name, c := range map[string]struct {
		scenario
		long bool
	}{
		"three voters":            {scenario: three},
		"a pair and its survivor": {scenario: pair},
		"a split":                 {scenario: split},
		"a lone voter that grows": {scenario: growth},
		"a recovery":              {scenario: recovered},
		"nodes that are given up": {scenario: scenario{generations: generations("vvv"), giveUp: true}},
		"two restarts":            {scenario{generations: generations("vvv"), restarts: 2, oldDisk: true, clone: true}, true},
		"a demotion":              {scenario{generations: generations("vvv", "vvd", "vvl"), restarts: 1, oldDisk: true}, true},
		"a promotion":             {scenario{generations: generations("vvl", "vvj", "vvv"), restarts: 1, oldDisk: true}, true},
		"a move":                  {move, true},
		"five voters":             {five, true},
	} {
		t.Run(name, func(t *testing.T) {
			if c.long {
				needLongTests(t)
			}
			t.Parallel()
			states, wrong := model{c.scenario, none}.search()
			t.Log(states, "states")
			if wrong != nil {
				t.Error(strings.Join(wrong, "; "))
			}
		})
	}
}

func TestEachRuleOfAReadIsNeeded(t *testing.T) {
	for planted, in := range map[flaw]scenario{
		joinsSentQuestion: three, votesBeforePublishing: three, unconfirmedAnswers: three, learnerAnswers: pair, oneSideOfJoint: move, oneOfFive: five,
		ignoresCommitted: split, metaGroupOnly: three, plainMajority: three, answersUnbriefed: three, answerLacksVersion: three, replyLacksVersion: three,
		trustsLaggingMap: move, mapBeforeVersion: move, keepsReplacedRow: recovered, falseWord: recovered, anyGeneration: growth,
	} {
		t.Run(string(planted), func(t *testing.T) {
			if len(in.generations[0].Replicas) > 3 {
				needLongTests(t)
			}
			t.Parallel()
			_, wrong := model{in, planted}.search()
			t.Log(strings.Join(wrong, "; "))
			if wrong == nil {
				t.Error("no read goes wrong")
			}
		})
	}
}

func needLongTests(t *testing.T) {
	if os.Getenv("TIDEMARK_LONG_TESTS") == "" {
		t.Skip("set TIDEMARK_LONG_TESTS=1 to run it")
	}
}
