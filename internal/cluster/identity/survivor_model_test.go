package identity

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// In this model, an operator has given some nodes up while they were off, and the others go on without them. The folders of the first do not show that.
// Any node may start, stop, or hear any one other. Any that runs without an objection may serve, since it may be all of its meta group's voters.
// In the other kind of world the cluster has been rolled back on purpose, and only its last node is left over from when the first few were given up.
type stage uint8

const (
	off stage = iota
	booting
	refusing
	inRun
	inService
)

type partedWorld struct {
	nodes, givenUp        int // the first few are given up
	forgotten, rolledBack bool
	stages                [4]stage
	saved, told           [4]bool // it has saved the survivors, and it has heard one
}

func (w partedWorld) roster(later bool) (r Roster) {
	for i := range w.nodes {
		m := memberOf(base.NodeID(i + 1))
		m.Lost = later && i < w.givenUp
		r.Members = append(r.Members, m)
	}
	if w.forgotten {
		return r.With(r.storage())
	}
	return r
}

func (w partedWorld) report(i int) Report {
	r := starting(base.NodeID(i+1), w.roster(i >= w.givenUp && (!w.rolledBack || i == w.nodes-1)))
	r.Running, r.Serving = w.stages[i] > booting, w.stages[i] == inService
	return r
}

func (w partedWorld) at(i int, s stage) partedWorld { w.stages[i] = s; return w }

// survivorFlaw changes a node's decision about a peer.
type survivorFlaw func(self, peer Report, v *Decision)

func (w partedWorld) hear(i, other int, flaw survivorFlaw) partedWorld {
	self, peer := selfOf(w.report(i)), w.report(other)
	if w.saved[i] {
		self.Survivors = tokensOf(w.roster(true).storage())
	}
	v := Start(self, answersOf(peer))
	if self.Running {
		v = Watch(self, base.Run{}, answersOf(peer))
	}
	flaw(self.Report, peer, &v)
	w.saved[i], w.told[i] = len(v.Survivors) > 0, w.told[i] || !w.rolledBack && i < w.givenUp && other >= w.givenUp
	if v.Action == Wait {
		return w.at(i, min(w.stages[i], refusing))
	}
	return w.at(i, max(w.stages[i], inRun))
}

func (w partedWorld) successors(flaw survivorFlaw) (all []partedWorld, fault string) {
	for i := range w.nodes {
		all = append(all, w.at(i, off), w.at(i, booting))
		if w.stages[i] >= inRun {
			all = append(all, w.at(i, inRun), w.at(i, inService))
		}
		for other := range w.nodes {
			if other == i || w.stages[i] == off || w.stages[other] == off {
				continue
			}
			next := w.hear(i, other, flaw)
			isMember := i >= w.givenUp || w.rolledBack && w.givenUp <= other && other < w.nodes-1
			all = append(all, next)
			switch {
			case isMember && next.saved[i]:
				fault = "a member is stopped"
			case next.told[i] && next.stages[i] >= inRun:
				fault = "a node that has heard a survivor may serve"
			}
		}
	}
	return all, fault
}

func searchPartings(flaw survivorFlaw) (fault string, states int) {
	var queue []partedWorld
	for nodes := 2; nodes <= 3 || nodes == 4 && longSearches; nodes++ {
		for kind := range 4 * nodes {
			queue = append(queue, partedWorld{nodes: nodes, givenUp: kind / 4, forgotten: kind&1 != 0, rolledBack: kind&2 != 0})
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
	ignoring := func(ignores func(self, peer Report) bool) survivorFlaw {
		return func(self, peer Report, v *Decision) {
			if ignores(self, peer) {
				*v = Decision{}
			}
		}
	}
	for name, flaw := range map[string]survivorFlaw{
		"only a survivor that serves is heeded": ignoring(func(_, peer Report) bool { return !peer.Serving }),
		"only one that still lists the node":    ignoring(func(self, peer Report) bool { return !peer.Roster.entry(self.Token).Lost }),
		"only until the node serves":            ignoring(func(self, _ Report) bool { return self.Serving }),
		"nothing is saved":                      func(_, _ Report, v *Decision) { v.Survivors = nil },
	} {
		fault, _ := searchPartings(flaw)
		must.Equal(t, fmt.Sprint("the fault if ", name), fault, "a node that has heard a survivor may serve")
	}
}
