// Package sim runs the transaction and pinning protocols through faults, on one thread and in
// virtual time, and checks what happened against a naive model. A seed decides everything.
//
// The real code is the state machines of ranges and of the meta group, the oracle, the
// coordinator, arming and sealing, and the range map. Raft, the store, the network, and the
// loops of the keeper, the pinner and the observers are models of what those promise.
//
// A run is a storm, then fair weather in which all must make progress, then quiet
// in which all must be cleaned up.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const (
	stormTime  = 4 * time.Second
	healTime   = 5 * time.Second  // outlasts every message, deadline and lease
	rushTime   = 10 * time.Second // what a real node gives a transaction
	auditEvery = 100 * time.Millisecond
	nodeCount  = 3
)

// Result describes a run.
type Result struct {
	Marks  map[string]int // how often each thing of note happened
	Digest uint64         // of every entry's time and effect
}

type world struct {
	scheduler
	rand     *rand.Rand
	origin   base.Time // of the cluster's clock
	weather  weather
	mix      mix
	stormy   bool
	pinning  bool
	padding  int  // of every memo
	retiring bool // empty ranges are retired

	keys       []key
	nodes      []*node
	groups     []*group // the meta group first
	lastRange  base.RangeID
	metaLeader *metaLeader

	exportDisk *disk   // the observers'
	backup     records // an old copy of that

	truth   *disk // the witnesses'
	history *history
	marks   map[string]int
	digest  uint64
	trace   io.Writer
	scratch []byte
}

// Run simulates one seed. It writes every committed entry to trace, if that is not nil.
func Run(seed uint64, trace io.Writer) (Result, error) { return runWith(seed, 0, false, trace) }

// RunWide is [Run] with rows so wide that history has only the cells that an add changes.
func RunWide(seed uint64, trace io.Writer) (Result, error) { return runWith(seed, 120, false, trace) }

// RunRetiring is [Run] with many deletions, in which ranges are retired as soon as they are empty.
func RunRetiring(seed uint64, trace io.Writer) (Result, error) { return runWith(seed, 0, true, trace) }

func runWith(seed uint64, padding int, retiring bool, trace io.Writer) (result Result, err error) {
	w := &world{
		rand: rand.New(rand.NewPCG(seed, 0)), trace: trace, padding: padding, retiring: retiring,
		truth: newDisk(), exportDisk: newDisk(), history: newHistory(), marks: map[string]int{},
	}
	defer func() {
		if p := recover(); p != nil {
			err = withStack(p)
		}
		for _, n := range w.nodes {
			n.die()
		}
		result = Result{w.marks, w.digest}
	}()
	w.build()
	w.storm()
	w.heal()
	w.letAllExpire()
	w.history.check(w.keys)
	w.checkNothingLeft()
	return result, nil
}

func (w *world) build() {
	// Outcomes are filed by periods of whole minutes, so start shortly before one.
	w.origin = base.Time(pick(w, 12*time.Minute, 13*time.Minute) - w.upTo(stormTime))
	w.keys, w.weather = makeKeys(pick(w, 2, 4, 10)), w.someWeather()
	segmentBytes := pick[int64](w, 100, 250, 1000)
	disks := [3]*disk{newDisk(), newDisk(), newDisk()}
	create := func(id base.RangeID, state []byte) {
		for _, r := range w.newGroup(id, state, disks).replicas {
			r.install(state)
		}
		w.lastRange = id
	}

	create(base.MetaRange, statemachine.Encode(nil, new(meta.Genesis("sim", meta.Node{}, meta.Key{Name: "admin"}, 3, segmentBytes))))
	for table := base.TableID(1); table <= tableCount; table++ {
		command := meta.Command{CreateTable: &meta.CreateTable{Definition: definition(table), Range: w.lastRange + 1}}
		w.metaGroup().commit(entry{command: statemachine.Encode(nil, &command)})
		first, _ := w.meta().Ranges.Find(base.TableSpan(table).Start)
		create(first.Descriptor.ID, ranges.EmptyState(first.Descriptor, definition(table), segmentBytes))
	}
	for id := base.NodeID(1); id <= nodeCount; id++ {
		w.nodes = append(w.nodes, w.newNode(id))
	}
}

func (w *world) storm() {
	w.stormy, w.pinning = true, true
	w.startClients()
	w.startFaults()
	w.startObservers()
	if w.retiring {
		w.startRetiring()
	}
	w.every(auditEvery, w.audit)
	w.runFor(stormTime, nil)
}

// heal ends the faults, and requires that every row can be read, written and pinned again.
func (w *world) heal() {
	w.stormy, w.pinning, w.weather = false, false, fair
	w.runFor(healTime, nil)
	w.rush()

	reads := len(w.history.reads)
	for _, k := range w.keys {
		w.read(k)
	}
	if !w.runFor(healTime, func() bool { return len(w.history.reads) == reads+len(w.keys) }) {
		failf("not every row can be read after the faults have ended")
	}
	several := w.marks[severalRead]
	w.readSeveral()
	if !w.runFor(healTime, func() bool { return w.marks[severalRead] > several }) {
		failf("several rows cannot be read after the faults have ended")
	}
	pins := w.marks[pinFinished]
	w.pinning = true
	if !w.runFor(healTime, func() bool { return w.marks[pinFinished] > pins }) {
		failf("no instant can be pinned after the faults have ended")
	}
	w.pinning = false
	c := w.send(w.putAll(w.keys), healTime)
	w.runFor(2*healTime, func() bool { return c.answered != 0 })
	if c.ts == 0 {
		failf("a transaction was answered %q after the faults had ended", c.code)
	}
	w.audit()
}

// rush requires that transactions that fight over rows all get an outcome,
// though their ranges split, connections break, and what is sent in the background gets lost.
func (w *world) rush() {
	const transactions, splits, during = 24, 6, 60 * time.Millisecond
	before := len(w.history.calls)
	w.weather.breaks, w.weather.loss = 0.1, 0.3
	defer func() { w.weather = fair }()
	// Puts share their keys, and so wait for each other in many ranges at once.
	hot, mixed := []key{w.keys[0], w.keys[1], w.keys[len(w.keys)-2], w.keys[len(w.keys)-1]}, pick(w, 0, 0.5, 1)
	for range transactions {
		req := w.putAll(hot)
		if w.chance(mixed) {
			req = w.someRequest()
		}
		req.repeat = w.newRepeat()
		for range 1 + w.rand.IntN(2) {
			w.after(w.upTo(during), func() { w.send(req, rushTime) })
		}
	}
	for range splits {
		w.after(w.upTo(during), w.split)
	}
	w.runFor(during, nil)
	w.runFor(2*rushTime, func() bool { return w.inFlight() == 0 })
	for _, c := range w.history.calls[before:] {
		if c.ts == 0 && c.code != base.ConditionFailed && c.code != base.Overflow {
			failf("a transaction starved or deadlocked in fair weather, and was answered %q", c.code)
		}
	}
}

// letAllExpire lets all leases end, and all outcomes grow too old to keep.
func (w *world) letAllExpire() {
	w.runFor(healTime, nil)
	w.origin = w.origin.Add(time.Hour)
	for _, g := range w.rangeGroups() {
		g.commit(entry{command: statemachine.Encode(nil, &ranges.Command{Key: g.span().Start, Now: w.nodes[0].Now()})})
	}
	for _, g := range w.groups {
		for _, r := range g.replicas {
			r.catchUp()
		}
	}
	w.settleObservers()
	w.audit()
}

func (w *world) mark(what string)      { w.marks[what]++ }
func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

func pick[T any](w *world, choices ...T) T { return choices[w.rand.IntN(len(choices))] }

// violation ends a run.
type violation struct{ error }

func failf(format string, args ...any) { panic(violation{fmt.Errorf(format, args...)}) }

// withStack turns any other panic, such as a state machine's own assertion, into a violation.
func withStack(p any) violation {
	if v, ok := p.(violation); ok {
		return v
	}
	return violation{fmt.Errorf("panic: %v\n%s", p, debug.Stack())}
}
