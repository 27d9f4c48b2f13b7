package recovery

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// The model is one range whose members were two nodes that count as gone, and a survivor. The gone nodes may come back at any moment.
// The operator may recover the range twice, on the survivor or on a spare node. Any node may restart, and any order may be delayed.
const (
	goneA = iota
	goneB
	survivor
	spare
	modelNodes

	lastEra = 2
	none    = -1
)

type modelNode struct {
	holds   int8 // the era of its replica, or none
	hasData bool // that has the survivor's writes
	retired bool
	knows   int8 // the era of its catalog
	serving bool // it takes clients' calls
	// These are for a founder that has read the replicas, and has yet to install them.
	reading  int8 // an era, or zero
	readData bool
}

type world struct {
	nodes    [modelNodes]modelNode
	era      int8
	founders [lastEra + 1]int8
	done     bool
}

// rules can each be left out, to show that the model needs them.
type rules struct {
	eraInRequests, awaitCatalog, atomicInstall, keepUntilDone, onlyRetiredSources bool
}

func (w world) steps(r rules, next func(world)) {
	for i := range w.nodes {
		with := func(change func(*world, *modelNode)) { after := w; change(&after, &after.nodes[i]); next(after) }
		n := w.nodes[i]
		with(func(w *world, n *modelNode) { // it hears the catalog
			n.knows, n.serving, n.retired = w.era, true, n.holds != none && n.holds < w.era
			if n.retired && (w.done || !r.keepUntilDone) {
				n.holds, n.hasData, n.retired = none, false, false
			}
		})
		with(func(_ *world, n *modelNode) { n.serving = false })
		with(func(_ *world, n *modelNode) { *n = modelNode{holds: n.holds, hasData: n.hasData} }) // it restarts
		if i >= survivor && w.era < lastEra {
			with(func(w *world, _ *modelNode) { w.era++; w.founders[w.era], w.done = int8(i), false })
		}
		if era := n.knows; era > 0 && w.founders[era] == int8(i) && n.holds < era && w.sourcesReady(r, era) {
			with(func(w *world, n *modelNode) {
				n.reading, n.readData = era, w.nodes[survivor].hasData || w.nodes[spare].hasData
			})
		}
		if n.reading > n.holds && n.reading > 0 {
			with(func(_ *world, n *modelNode) {
				n.holds, n.hasData, n.retired, n.reading = n.reading, n.readData, false, 0
			})
			if !r.atomicInstall {
				with(func(_ *world, n *modelNode) { n.holds, n.hasData, n.retired = none, false, false })
			}
		}
	}
	if w.era > 0 && w.nodes[w.founders[w.era]].holds == w.era && (!r.awaitCatalog || w.allKnow()) {
		w.done = true
		next(w)
	}
}

func (w world) sourcesReady(r rules, era int8) bool {
	for _, n := range w.nodes[survivor:] {
		if r.onlyRetiredSources && (n.knows != era || n.holds != none && !n.retired) {
			return false
		}
	}
	return true
}

func (w world) allKnow() bool {
	for _, n := range w.nodes {
		if n.serving && n.knows < w.era {
			return false
		}
	}
	return true
}

// commits reports whether a node's replica could lead and commit.
func (w world) commits(n modelNode) bool {
	running := 0
	for _, other := range w.nodes {
		if other.holds == n.holds && !other.retired {
			running++
		}
	}
	return n.holds != none && !n.retired && (n.holds > 0 || running >= 2)
}

func (w world) breach(r rules) string {
	if !w.nodes[survivor].hasData && !w.nodes[spare].hasData || w.done && !w.nodes[w.founders[w.era]].hasData {
		return "the best replica is lost"
	}
	for _, sender := range w.nodes {
		for _, n := range w.nodes {
			if w.done && sender.serving && w.commits(n) && n.holds < w.era && (!r.eraInRequests || n.holds >= sender.knows) {
				return "a second group answers a client"
			}
		}
	}
	for _, founder := range w.nodes {
		// What such a source went on to acknowledge would be missing, although its node is there.
		if n := w.nodes[survivor]; founder.reading == w.era && w.era > 0 && n.serving && n.knows < w.era && w.commits(n) {
			return "a source goes on after it was read"
		}
	}
	return ""
}

// explore returns the first breach in any order of events, and how many states it has visited.
func explore(r rules) (breach string, states int, finished bool) {
	first := world{nodes: [modelNodes]modelNode{goneA: {}, goneB: {}, survivor: {hasData: true}, spare: {holds: none}}}
	seen, queue := map[world]bool{first: true}, []world{first}
	for ; len(queue) > 0 && breach == ""; queue = queue[1:] {
		w := queue[0]
		breach, finished = w.breach(r), finished || w.done && w.era == lastEra
		w.steps(r, func(after world) {
			if !seen[after] {
				seen[after], queue = true, append(queue, after)
			}
		})
	}
	return breach, len(seen), finished
}

func TestNoOrderOfEventsLosesTheBestReplicaOrLeavesTwoGroups(t *testing.T) {
	breach, states, finished := explore(rules{true, true, true, true, true})
	t.Log(states, "states")
	must.Equal(t, "the breach, and whether two recoveries can finish", []any{breach, finished}, []any{"", true})
}

func TestTheModelNeedsEachRule(t *testing.T) {
	for r, want := range map[rules]string{
		{false, true, true, true, true}: "a second group answers a client",
		{true, false, true, true, true}: "a second group answers a client",
		{true, true, false, true, true}: "the best replica is lost",
		{true, true, true, false, true}: "the best replica is lost",
		{true, true, true, true, false}: "a source goes on after it was read",
	} {
		breach, _, _ := explore(r)
		must.Equal(t, fmt.Sprintf("the breach with %+v", r), breach, want)
	}
}
