package identity

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// In this model, node 1 is on an old disk, and is vouched for. Nodes 2 and 5 have the history that it forgot, and 5 is an export node.
// Any nodes may answer a round of questions, any node may ask or tell any other at any time, and a history spreads over every connection.
const (
	waiverNodes = 5
	forgotten   = 15 // a Seq
)

var waivedGaps = base.Gaps{{10, 20}}

func hasOldHistory(node int) bool { return node == 2 || node == 5 }

type waiverWorld struct {
	waivers [waiverNodes + 1]Waivers
	wentOn  [waiverNodes + 1]bool // it has the new history
	untold  [waiverNodes + 1]bool // it has answered, and the vouch waits until it has been told
	vouches uint64
}

func (w waiverWorld) self(node int) Self {
	s := Self{Report: Report{Cluster: "c", Node: base.NodeID(node), Token: fmt.Sprint(node), Process: uint64(node), Running: true, Waivers: w.waivers[node], SeenByRun: []uint64{10}}}
	for id := range base.NodeID(waiverNodes) {
		s.Roster.Members = append(s.Roster.Members, meta.Node{ID: id + 1, Token: fmt.Sprint(id + 1)})
	}
	s.Roster.Members[waiverNodes-1].Role = meta.ExportNode
	if node == waiverNodes {
		s.Role = meta.ExportNode
	}
	if hasOldHistory(node) {
		s.SeenByRun = []uint64{forgotten, 21} // it has heard of the new run too
	}
	s.MarksByRun = map[base.NodeID][]uint64{1: s.SeenByRun}
	return s
}

type waiverFlaw string

const (
	noTelling    waiverFlaw = "a vouch takes effect before the others are told"
	exportsHeard waiverFlaw = "an export node counts as heard if it answers"
	onlyOneAsks  waiverFlaw = "only the node that was vouched for refuses the unheard"
)

func (w waiverWorld) connects(a, b int, flaw waiverFlaw) bool {
	refuses := func(a, b int) bool { return (a == 1 || flaw != onlyOneAsks) && w.waivers[a].Awaits(base.NodeID(b)) }
	return !refuses(a, b) && !refuses(b, a)
}

// vouch has some nodes answer. If node 2 did, the vouch would lapse.
func (w waiverWorld) vouch(answering []int, flaw waiverFlaw) waiverWorld {
	answers := Answers{}
	w.untold, w.vouches = [waiverNodes + 1]bool{}, w.vouches+1
	for _, node := range answering {
		answers[fmt.Sprint(node)], w.untold[node] = w.self(node).Report, flaw != noTelling
	}
	waiver := Waive(w.self(1), 20+w.vouches, waivedGaps, answers)
	if flaw == exportsHeard {
		waiver.Unheard = slices.DeleteFunc(waiver.Unheard, func(node base.NodeID) bool { return slices.Contains(answering, int(node)) })
	}
	w.waivers[1] = w.self(1).WithWaivers(Waivers{waiver})
	return w
}

func (w waiverWorld) tell(from, to int) waiverWorld {
	w.waivers[to], w.untold[to] = HearWaivers(w.self(to), Answers{"peer": w.self(from).Report}), w.untold[to] && from != 1
	return w
}

func (w waiverWorld) successors(flaw waiverFlaw) (all []waiverWorld) {
	if w.vouches < 2 {
		for _, answering := range [][]int{{3}, {3, 4}, {3, 5}, {3, 4, 5}} {
			all = append(all, w.vouch(answering, flaw))
		}
	}
	if next := w; w.vouches > 0 && !slices.Contains(w.untold[:], true) {
		next.wentOn[1] = true
		all = append(all, next)
	}
	for a := 1; a <= waiverNodes; a++ {
		for b := 1; b <= waiverNodes; b++ {
			if a == b {
				continue
			}
			all = append(all, w.tell(a, b))
			if next := w; w.wentOn[a] && w.connects(a, b, flaw) {
				next.wentOn[b] = true
				all = append(all, next)
			}
		}
	}
	return all
}

// searchWaivers returns the first fault, if there is one.
func searchWaivers(flaw waiverFlaw) (fault string, states int) {
	seen := map[string]bool{}
	for queue := []waiverWorld{{}}; len(queue) > 0; queue = queue[1:] {
		w := queue[0]
		if w.wentOn[2] || w.wentOn[5] {
			return "the histories meet", len(seen)
		}
		for _, pair := range [][2]int{{1, 3}, {1, 4}, {3, 4}} {
			if a, b := pair[0], pair[1]; !w.tell(a, b).tell(b, a).tell(a, b).connects(a, b, flaw) {
				return "a node with no other history is kept out", len(seen)
			}
		}
		for _, next := range w.successors(flaw) {
			if key := fmt.Sprint(next); !seen[key] {
				seen[key], queue = true, append(queue, next)
			}
		}
	}
	return "", len(seen)
}

func TestNoOrderOfEventsLetsAVouchedHistoryReachItsWitness(t *testing.T) {
	fault, states := searchWaivers("")
	must.Equal(t, "the fault", fault, "")
	t.Log(states, "states")
	for _, flaw := range []waiverFlaw{noTelling, exportsHeard, onlyOneAsks} {
		fault, _ := searchWaivers(flaw)
		must.Equal(t, "the fault if "+string(flaw), fault, "the histories meet")
	}
}

func TestOnlyAWitnessThatDoesNotServeYieldsToAWaiver(t *testing.T) {
	w := waiverWorld{}.vouch([]int{3}, "")
	vouched := w.self(1).Report
	must.Equal(t, "a node with no other history", Start(w.self(4), Answers{"1": vouched}).Successor, "")
	witness := w.self(2)
	witness.Reached = true
	v := Start(witness, Answers{"1": vouched})
	must.Equal(t, "it waits, and keeps its place, beside a cluster that is down", v.Action == Wait && v.Successor == "", true)
	vouched.Serving = true
	must.Equal(t, "its successor", Watch(witness, base.Run{}, Answers{"1": vouched}).Successor, "1")
	witness.Serving = true
	must.Equal(t, "what it does while it serves", Watch(witness, base.Run{}, Answers{"1": vouched}).Action, Run)
}

func TestOnlyWaiversThatAwaitNoMemberAreDropped(t *testing.T) {
	self := waiverWorld{}.self(1)
	self.Waivers = Waivers{{Node: 3, Number: 1, Unheard: []base.NodeID{2}}}
	for number := range uint64(2 * keptWaivers) {
		self.Waivers = self.WithWaivers(Waivers{{Node: 3, Number: 2 + number, Unheard: []base.NodeID{1}}})
	}
	must.Equal(t, "waivers", len(self.WithWaivers(nil)), keptWaivers+1)
	must.Equal(t, "node 2 is awaited", self.Waivers.Awaits(2), true)
}

func TestAWaiverOutlastsAnyNumberOfRestartsIfItAwaitsAFormerMember(t *testing.T) {
	const former = 9
	self := waiverWorld{}.self(1)
	self.Waivers = Waivers{{Node: 1, Number: 1, Unheard: []base.NodeID{former}, Standing: Presumed}}
	for number := range uint64(2 * keptWaivers) {
		self.Waivers = self.WithWaivers(Waivers{{Node: 1, Number: 2 + number, Standing: Presumed}})
	}
	must.Equal(t, "it is awaited", self.Waivers.Awaits(former), true)
}

func TestANodeIsAdmittedHoweverManyVouchesItHasMissed(t *testing.T) {
	var w waiverWorld
	for range keptWaivers + 2 {
		w = w.vouch([]int{2, 3}, "")
		w.waivers[1][0].Unheard = []base.NodeID{4}
	}
	must.Equal(t, "they connect", w.tell(1, 4).tell(4, 1).connects(1, 4, ""), true)
}
