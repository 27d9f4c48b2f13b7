package meta

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const (
	modelStep  = 2 * Agreement
	modelLease = 2              // steps
	untimed    = modelLease + 1 // for a lease that is not known
)

var modelExports = []ExportID{"a", "b"}

// stepsLeft is what somebody takes to be left of each lease.
type stepsLeft [2]int8

var noLeases = stepsLeft{untimed, untimed}

func (s stepsLeft) after(counted bool) stepsLeft {
	for i, left := range s {
		if counted && left != untimed {
			s[i] = max(left-1, 0)
		}
	}
	return s
}

func (s stepsLeft) least(o stepsLeft) stepsLeft { return stepsLeft{min(s[0], o[0]), min(s[1], o[1])} }

// catalog has the leases as they stand at the time zero.
func (s stepsLeft) catalog() *Catalog {
	c := new(Catalog)
	for i, left := range s {
		if left != untimed {
			c.Exports = append(c.Exports, Export{ID: modelExports[i], Deadline: base.Time(time.Duration(left) * modelStep)})
		}
	}
	return c
}

func stepsOf(rs Remainders) stepsLeft {
	s := noLeases
	for _, r := range rs {
		s[slices.Index(modelExports, r.Lease.Export)] = int8(r.Left / modelStep)
	}
	return s
}

type timedNode struct {
	timers   stepsLeft
	recent   [2]bool   // the timer was set since the node asked for a briefing
	proof    stepsLeft // what the process would know, if it never dropped a timer
	briefing stepsLeft // on its way
}

// timedWorld is a state of the model. It holds only what is left of leases, and no times, so the states are finite.
type timedWorld struct {
	truth, cluster stepsLeft
	report         stepsLeft // on its way to the log
	nodes          [2]timedNode
}

func (n timedNode) briefed() timedNode {
	var timers Timers
	timers.HearCatalog(-1, n.timers.catalog(), -1)
	for i, id := range modelExports {
		if lease := (LeaseID{Export: id}); n.recent[i] {
			timers.byLease[lease] = timer{ends: timers.byLease[lease].ends}
		}
	}
	timers.KeepDisputed(0, 0, n.briefing.catalog(), 0)
	timers.HearCatalog(0, n.briefing.catalog(), 0)
	n.timers, n.proof = stepsOf(timers.Read(0)), n.proof.least(n.briefing)
	return n
}

// next returns the worlds that one event leads to. A message may come at any time, many times, or never.
func (w timedWorld) next(nodes int) (worlds []timedWorld) {
	event := func(change func(*timedWorld)) {
		worlds = append(worlds, w)
		change(&worlds[len(worlds)-1])
	}
	for counters := range 8 { // a step passes, which any of the nodes and the cluster may miss
		event(func(w *timedWorld) {
			w.truth, w.cluster = w.truth.after(true), w.cluster.after(counters&4 != 0)
			for i, n := range w.nodes {
				w.nodes[i].timers, w.nodes[i].proof = n.timers.after(counters>>i&1 != 0), n.proof.after(counters>>i&1 != 0)
			}
		})
	}
	for hearers, lease := 0, slices.Index(w.truth[:], untimed); lease >= 0 && hearers < 1<<nodes; hearers++ {
		event(func(w *timedWorld) {
			w.truth[lease], w.cluster[lease] = modelLease, modelLease
			for i := range w.nodes {
				if n := &w.nodes[i]; hearers>>i&1 != 0 {
					n.timers[lease], n.proof[lease], n.recent[lease] = modelLease, modelLease, true
				}
			}
		})
	}
	for i, n := range w.nodes[:nodes] {
		event(func(w *timedWorld) { w.nodes[i] = newTimedNode })
		event(func(w *timedWorld) { w.report = n.timers })
		event(func(w *timedWorld) { w.nodes[i].briefing, w.nodes[i].recent = w.cluster, [2]bool{} })
		event(func(w *timedWorld) { w.nodes[i] = n.briefed() })
	}
	event(func(w *timedWorld) { w.cluster = w.logged() })
	return worlds
}

var newTimedNode = timedNode{timers: noLeases, proof: noLeases, briefing: noLeases}

func (w timedWorld) logged() stepsLeft {
	c := w.cluster.catalog()
	c.shorten(0, w.report.catalog().remainders(0))
	return stepsOf(c.remainders(0))
}

func TestTimersEndNoLeaseEarlyAndLoseNoProofInAnyOrderOfEvents(t *testing.T) {
	nodes := 1
	if os.Getenv("TIDEMARK_LONG_TESTS") != "" {
		nodes = 2
	}
	start := timedWorld{noLeases, noLeases, noLeases, [2]timedNode{newTimedNode, newTimedNode}}
	seen := map[timedWorld]bool{start: true}
	for queue := []timedWorld{start}; len(queue) > 0; queue = queue[1:] {
		w := queue[0]
		if w.cluster.least(w.truth) != w.truth {
			t.Fatalf("a lease ends early in %+v", w)
		}
		for _, n := range w.nodes {
			heard := timedWorld{cluster: w.cluster, report: n.timers}.logged()
			if heard.least(n.proof) != heard {
				t.Fatalf("a lease would outlast what a node has counted in %+v", w)
			}
		}
		for _, next := range w.next(nodes) {
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		}
	}
	t.Logf("%d states", len(seen))
}

func TestATimerShortensItsLeaseOnceAndNoOther(t *testing.T) {
	r := newRig(t)
	ts := r.pin(snapshot("s"), export("e", ""))
	r.exportOf("of-s", "s", "")
	hear := func(lease LeaseID, left time.Duration, want ...time.Duration) {
		t.Helper()
		r.expect("", Command{Timers: Remainders{{lease, left}}})
		r.restart()
		var got []time.Duration
		for _, remainder := range r.Catalog.remainders(r.now) {
			got = append(got, remainder.Left)
		}
		must.Equal(t, "what is left of the exports and the snapshot", got, want)
	}
	const hour, minute, second = time.Hour, time.Minute, time.Second
	hear(LeaseID{Export: "e"}, hour-Agreement, hour, minute, minute)
	hear(LeaseID{Snapshot: "s", TS: ts - 1}, 0, hour, minute, minute)
	must.Equal(t, "losses, with nothing shortened", r.Catalog.Losses(), 0)
	hear(LeaseID{Export: "e"}, 2*minute, 2*minute, minute, minute)
	hear(LeaseID{Export: "e"}, 2*minute, 2*minute, minute, minute)
	hear(LeaseID{Export: "e"}, hour, 2*minute, minute, minute)
	hear(LeaseID{Snapshot: "s", TS: ts}, second, 2*minute, second, second)
	hear(LeaseID{Snapshot: "s", TS: ts}, -second, 2*minute)
	must.Equal(t, "why the snapshot's export ended", r.exportNamed("of-s").Ended, base.EndLease)
	must.Equal(t, "losses", r.Catalog.Losses(), 3)
	must.Equal(t, "the cluster's time and era", []any{r.Now, r.Catalog.Era}, []any{r.now, Era{}})
}
