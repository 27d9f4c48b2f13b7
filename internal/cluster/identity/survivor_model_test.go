package identity

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// In this model, an operator has given some nodes up while they were off, and the others go on without them. The folders of the first do not show that.
// Any node may start, stop, or hear any one other, and a side begins to serve whenever most of its voters run and have no objection.
type stage uint8

const (
	off stage = iota
	booting
	refusing
	inRun
	inService
)

type partedWorld struct {
	nodes, givenUp int // the first few are given up
	stages         [5]stage
}

func (w partedWorld) report(i int) Report {
	var roster Roster
	for other := range w.nodes {
		m := memberOf(base.NodeID(other + 1))
		m.Lost = other < w.givenUp && i >= w.givenUp
		roster.Members = append(roster.Members, m)
	}
	r := starting(base.NodeID(i+1), roster)
	r.Running, r.Serving = w.stages[i] > booting, w.stages[i] == inService
	return r
}

func (w partedWorld) at(i int, s stage) partedWorld { w.stages[i] = s; return w }

// survivorFlaw changes a node's decision about a peer.
type survivorFlaw func(self, peer Report, v *Decision)

func (w partedWorld) hear(i, other int, flaw survivorFlaw) partedWorld {
	self, peer := w.report(i), w.report(other)
	v := Start(selfOf(self), answersOf(peer))
	if self.Running {
		v = Watch(selfOf(self), base.Run{}, answersOf(peer))
	}
	switch flaw(self, peer, &v); {
	case v.Dismisser != "":
		return w.at(i, off)
	case v.Action == Wait:
		return w.at(i, min(w.stages[i], refusing))
	}
	return w.at(i, max(w.stages[i], inRun))
}

func (w partedWorld) hasQuorumWith(i int) bool {
	from, to, voters, count := w.givenUp, w.nodes, w.nodes-w.givenUp, 0
	if i < w.givenUp {
		from, to, voters = 0, w.givenUp, w.nodes
	}
	for _, s := range w.stages[from:to] {
		if s >= inRun {
			count++
		}
	}
	return 2*count > voters
}

func (w partedWorld) successors(flaw survivorFlaw) (all []partedWorld, fault string) {
	for i := range w.nodes {
		all = append(all, w.at(i, off), w.at(i, booting))
		if w.stages[i] == inService {
			all = append(all, w.at(i, inRun))
		} else if w.stages[i] == inRun && w.hasQuorumWith(i) {
			all = append(all, w.at(i, inService))
		}
		for other := range w.nodes {
			if other == i || w.stages[i] == off || w.stages[other] == off {
				continue
			}
			next := w.hear(i, other, flaw)
			switch all = append(all, next); {
			case i >= w.givenUp && next.stages[i] < inRun:
				fault = "a survivor is stopped"
			case i < w.givenUp && other >= w.givenUp && next.stages[i] >= inRun && next.hasQuorumWith(i):
				fault = "a node that has heard a survivor is in a quorum of its old cluster"
			}
		}
	}
	return all, fault
}

func searchPartings(flaw survivorFlaw) (fault string, states int) {
	var queue []partedWorld
	for nodes := 2; nodes <= 4 || nodes == 5 && longSearches; nodes++ {
		for givenUp := range nodes {
			queue = append(queue, partedWorld{nodes: nodes, givenUp: givenUp})
		}
	}
	seen := map[partedWorld]bool{}
	for ; len(queue) > 0 && fault == ""; queue = queue[1:] {
		var all []partedWorld
		all, fault = queue[0].successors(flaw)
		for _, next := range all {
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		}
	}
	return fault, len(seen)
}

func TestNoNodeThatWasGivenUpServesOnceItHasHeardASurvivor(t *testing.T) {
	fault, states := searchPartings(func(_, _ Report, _ *Decision) {})
	must.Equal(t, "the fault", fault, "")
	t.Log(states, "states")
	for name, ignores := range map[string]func(self, peer Report) bool{
		"only a survivor that serves is heeded": func(_, peer Report) bool { return !peer.Serving },
		"only at a start":                       func(self, _ Report) bool { return self.Running },
		"only until the node serves":            func(self, _ Report) bool { return self.Serving },
	} {
		fault, _ := searchPartings(func(self, peer Report, v *Decision) {
			if ignores(self, peer) {
				v.Action = Run
			}
		})
		must.Equal(t, fmt.Sprint("the fault if ", name), fault, "a node that has heard a survivor is in a quorum of its old cluster")
	}
}
