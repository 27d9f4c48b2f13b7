package route_test

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
)

// This is a model of the other half of a read. The range's own voters have been given up on a false word, so they agree and know of nothing.
// Only the meta group's voters can stop the read. They change meanwhile, any of them may stand still for any time, and the reader may have an old list of them.

const (
	asksNoMetaVoter   flaw = "a read hears only from its range"
	asksTooFew        flaw = "a read hears from one voter too few"
	ignoresLog        flaw = "a voter answers although it has logged a change"
	ignoresGeneration flaw = "a voter answers for an earlier generation"
	wordForVoter      flaw = "a voter that was given up counts as briefed"
	listBeforeVersion flaw = "a reader takes in the voters before the version"
)

type metaVoter struct {
	logged, applied uint8 // generations
	unconfirmed     bool
	news            news
	ack             quorum.State
}

type metaState struct {
	nodes     [mostNodes]metaVoter
	committed uint8
	restarts  uint8

	deleted, complete, begun bool

	listed uint8 // the generation that the reader was last briefed with
	agreed nodeSet
	news   news
}

type metaModel model

func (m metaModel) steps(s metaState, to func(string, base.NodeID, metaState)) {
	for n := range base.NodeID(mostNodes) {
		if model(m).uses(n) {
			m.follow(s, n, to)
			m.hear(s, n, to)
		}
	}
	next, voters := s, m.generations[s.committed]
	next.committed++
	if quorum.Reached(voters, func(n base.NodeID) quorum.State {
		if v := s.nodes[n]; v.logged > s.committed {
			return voter{unconfirmed: v.unconfirmed}.standing()
		}
		return quorum.Silent
	}) {
		to("misses that a change is committed", 0, next)
	}
	next = s
	next.deleted, next.begun = true, s.complete
	next.complete = s.complete || s.deleted && quorum.Reached(voters, func(n base.NodeID) quorum.State { return s.nodes[n].ack })
	for n := 0; next.complete && n < mostNodes; n++ {
		next.nodes[n].ack = quorum.Silent
	}
	to("misses the next step of the deletion, or is sent the read", 0, next)
	if !s.begun && (!s.deleted || m.flaw == listBeforeVersion) { // a reader that has heard of the deletion is no danger
		s.listed = s.committed
		to("is told of the voters", 0, s)
	}
}

func (m metaModel) follow(s metaState, n base.NodeID, to func(string, base.NodeID, metaState)) {
	change := func(event string, edit func(*metaVoter)) {
		next := s
		edit(&next.nodes[n])
		to(event, n, next)
	}
	change("logs a change", func(v *metaVoter) { v.logged = min(v.logged+1, s.committed+1, uint8(len(m.generations)-1)) })
	change("applies a change", func(v *metaVoter) { v.applied = min(v.logged, s.committed) })
	change("is confirmed", func(v *metaVoter) { v.unconfirmed = v.unconfirmed && v.logged < s.committed })
	if int(s.restarts) < m.restarts {
		s.restarts++
		change("restarts", func(v *metaVoter) { v.unconfirmed, v.news = true, noCatalog })
		change("restarts on an old disk", func(v *metaVoter) { *v = metaVoter{unconfirmed: true, news: noCatalog, ack: v.ack} })
	}
}

func (m metaModel) hear(s metaState, n base.NodeID, to func(string, base.NodeID, metaState)) {
	next, v := s, s.nodes[n]
	if !s.complete && m.flaw == wordForVoter {
		next.nodes[n].ack = quorum.Confirmed
		to("is given up", n, next)
	}
	next = s
	if s.deleted {
		next.nodes[n].news = heard
		if !s.complete {
			next.nodes[n].ack = voter{unconfirmed: v.unconfirmed}.standing()
		}
	} else {
		next.nodes[n].news = notYet
	}
	to("is briefed", n, next)
	settled := v.logged == v.applied || m.flaw == ignoresLog
	listed := v.applied == s.listed || m.flaw == ignoresGeneration
	if s.begun && settled && listed && (!v.unconfirmed || m.flaw == unconfirmedAnswers) {
		s.agreed, s.news = s.agreed.with(n), max(s.news, v.news)
		to("agrees", n, s)
	}
}

func (m metaModel) serves(s metaState) bool {
	if m.flaw == asksTooFew {
		s.agreed = s.agreed.with(0)
	}
	return s.begun && s.news == notYet && (m.generations[s.listed].HasQuorum(s.agreed.has) || m.flaw == asksNoMetaVoter)
}

func TestNoFalseWordGivesAWrongRead(t *testing.T) {
	for name, c := range map[string]struct {
		scenario
		long bool
	}{
		"three voters":            {scenario: three},
		"five voters":             {scenario: scenario{generations: five.generations, restarts: 1}},
		"a lone voter that grows": {scenario: growth},
		"a demotion":              {scenario: scenario{generations: generations("vvv", "vvd", "vvl"), restarts: 1}},
		"a move":                  {move, true},
	} {
		t.Run(name, func(t *testing.T) {
			if c.long {
				needLongTests(t)
			}
			t.Parallel()
			m := metaModel{c.scenario, none}
			states, wrong := search(metaState{}, m.steps, m.serves)
			t.Log(states, "states")
			if wrong != nil {
				t.Error(strings.Join(wrong, "; "))
			}
		})
	}
}

func TestEachRuleForTheMetaGroupsVotersIsNeeded(t *testing.T) {
	shrinks := scenario{generations: generations("vvv", "vdd", "vll"), restarts: 1}
	for planted, in := range map[flaw]scenario{
		asksNoMetaVoter: three, asksTooFew: three, wordForVoter: three,
		ignoresLog: growth, ignoresGeneration: growth, listBeforeVersion: growth, unconfirmedAnswers: shrinks,
	} {
		m := metaModel{in, planted}
		if _, wrong := search(metaState{}, m.steps, m.serves); wrong == nil {
			t.Errorf("no read goes wrong if %s", planted)
		}
	}
}
