package identity

import (
	"fmt"
	"os"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// In this model, nodes 1 and 2 have restarted together, and go on with node 3. Node 4 was away, and may have seen a Seq that either or both have skipped.
// Either may make its waiver at any time, any node may ask any other, and an operator's vouch may reach any node.
const lateNode = 4

// longSearches makes some up to a hundred times larger.
var longSearches = os.Getenv("TIDEMARK_LONG_TESTS") != ""

type presumingWorld struct {
	saw     [3]bool // of node 1 and of node 2
	waivers [lateNode + 1]Waivers
	made    [3]bool
	vouched bool
}

func (w presumingWorld) self(node int) Self {
	s := selfOf(starting(base.NodeID(node), rosterOf(1, 2, 3, lateNode)))
	s.Waivers, s.MarksByRun = w.waivers[node], map[base.NodeID][]uint64{}
	s.Running, s.Serving = true, node != lateNode && s.Waivers.Objection() == ""
	for of := range base.NodeID(len(w.saw)) {
		if node == lateNode && w.saw[of] {
			s.MarksByRun[of] = []uint64{forgotten, 21}
		}
	}
	return s
}

func (w presumingWorld) ask(asker, asked int) (presumingWorld, Decision) {
	answers := answersOf(w.self(asked).Report)
	w.waivers[asker] = HearWaivers(w.self(asker), answers)
	v := Watch(w.self(asker), base.Run{}, answers)
	w.waivers[asked] = w.self(asked).WithWaivers(v.Refuted)
	return w, v
}

func (w presumingWorld) successors(waiver func(node base.NodeID) Waiver) (all []presumingWorld) {
	for a := 1; a <= lateNode; a++ {
		if next := w; (a == 1 || a == 2 && longSearches) && !w.made[a] {
			next.made[a] = true
			for told := 1; told < lateNode; told++ {
				next.waivers[told] = w.self(told).WithWaivers(Waivers{waiver(base.NodeID(a))})
			}
			all = append(all, next)
		}
		all = append(all, w.vouchAt(a))
		for b := 1; b <= lateNode; b++ {
			if a != b {
				next, _ := w.ask(a, b)
				all = append(all, next)
			}
		}
	}
	return all
}

func (w presumingWorld) vouchAt(node int) presumingWorld {
	w.waivers[node], w.vouched = w.self(node).WithWaivers(w.waivers[node].As(Vouched)), w.vouched || len(w.waivers[node]) > 0
	return w
}

func (w presumingWorld) fault() string {
	lost, wentOn := w.saw[1] && w.saw[2], w.made[1] || w.made[2]
	for node := 1; node < lateNode && wentOn; node++ {
		asked, v := w.ask(lateNode, node)
		settled, _ := asked.ask(node, lateNode)
		excused, leaves := w.vouchAt(node).ask(lateNode, node)
		switch {
		case !lost && (!asked.self(node).Serving || v.Action != Run || settled.waivers[node].Awaits(lateNode)):
			return "a cluster that has lost nothing is stopped, or keeps a node out"
		case !lost:
		case !w.waivers[node].Awaits(lateNode):
			return "the histories meet"
		case !w.vouched && (asked.self(node).Serving || v.Successor != ""):
			return "the cluster goes on with no operator's word"
		case !excused.self(node).Serving || leaves.Successor == "":
			return "a vouch does not end the wait"
		}
	}
	return ""
}

func searchPresumptions(change func(*Waiver)) (fault string, states int) {
	waiver := func(node base.NodeID) Waiver {
		return with(Waiver{Node: node, Number: 21, Gaps: waivedGaps, Unheard: []base.NodeID{lateNode}, With: []Fellow{{3 - node, waivedGaps}}, Standing: Presumed}, change)
	}
	seen := map[string]bool{}
	for queue := []presumingWorld{{}, {saw: [3]bool{1: true}}, {saw: [3]bool{2: true}}, {saw: [3]bool{1: true, 2: true}}}; len(queue) > 0; queue = queue[1:] {
		if fault := queue[0].fault(); fault != "" {
			return fault, len(seen)
		}
		for _, next := range queue[0].successors(waiver) {
			if key := fmt.Sprint(next); !seen[key] {
				seen[key], queue = true, append(queue, next)
			}
		}
	}
	return "", len(seen)
}

func TestALateWitnessStopsTheClusterExactlyIfTwoDisksWentBackTogether(t *testing.T) {
	fault, states := searchPresumptions(func(*Waiver) {})
	must.Equal(t, "the fault", fault, "")
	t.Log(states, "states")
	for want, flaw := range map[string]func(*Waiver){
		"a cluster that has lost nothing is stopped, or keeps a node out": func(w *Waiver) { w.With = nil },
		"the histories meet":                          func(w *Waiver) { w.Unheard = nil },
		"the cluster goes on with no operator's word": func(w *Waiver) { w.Standing = Vouched },
	} {
		fault, _ := searchPresumptions(flaw)
		must.Equal(t, "the fault of a planted flaw", fault, want)
	}
}
