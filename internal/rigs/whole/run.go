// Package whole runs real nodes in one process, on a simulated network, disks and clocks, and on the virtual time of testing/synctest.
// A story breaks the machines while the fault suite's clients run, and package history checks what those saw:
//
//	whole.Run(t, whole.Options{Storage: 3}, func(c *whole.Cluster) {
//		a, b := c.Storage[0], c.Storage[1]
//		old := a.Image()
//		c.Isolate(b)
//		c.MustServe(10 * time.Second)
//		a.PutBack(old)
//		a.Start()
//		time.Sleep(time.Minute) // which takes about a second
//	})
//
// When the story ends, the rig mends what it has broken, and the cluster must become whole with no operator.
// A seed fixes the faults and the clients' choices. It cannot fix how goroutines interleave, nor the nodes' own random numbers.
//
// Virtual time stands still while any goroutine waits for a [sync.Mutex]. So a node must not hold one that others want
// while it waits for time to pass, and disks take no time.
package whole

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/node"
)

// Options describe the cluster with which a story begins.
type Options struct {
	Seed            uint64
	Storage, Export int           // how many nodes of each role
	DeadAfter       time.Duration // zero for a minute
	Zones           int           // how many zones the machines of each role are dealt out to; zero for none
	Stumble         bool          // machines lose power while the cluster is being created
	LogLevel        slog.Level
	// Tune, if it is set, changes each node's settings at each start.
	Tune func(*node.Config)
}

// Outcome is what came of a story.
type Outcome struct {
	history.Verdict
	// Err is why the story or the healing after it failed.
	Err error
	// Logged counts what the nodes and the rig logged.
	Logged Tally
	// Stuck has the stacks of the goroutines that outlived their nodes.
	Stuck []string
	// Dir has the log and the clients' record. It is removed unless the test fails, or TIDEMARK_KEEP_LOGS is set.
	Dir string
}

// Failure describes all that went wrong, or is nil.
func (o Outcome) Failure() error {
	err := o.Err
	for _, promise := range slices.Sorted(maps.Keys(o.Broken)) {
		evidence := o.Broken[promise]
		err = errors.Join(err, fmt.Errorf("%q is broken %d times, first by: %.1500s", promise, len(evidence), evidence[0]))
	}
	return err
}

// Run tells a story, and fails the test if a promise is broken.
func Run(t *testing.T, o Options, story func(*Cluster)) Outcome {
	t.Helper()
	outcome := Try(t, o, story)
	if err := outcome.Failure(); err != nil {
		t.Errorf("%v\nThe log is in %s", err, outcome.Dir)
	}
	return outcome
}

// Try is [Run] for a story that may fail.
func Try(t *testing.T, o Options, story func(*Cluster)) (outcome Outcome) {
	o.DeadAfter = cmp.Or(o.DeadAfter, time.Minute)
	dir := must.Get(os.MkdirTemp("", "tidemark-whole-"))
	t.Cleanup(func() {
		if !t.Failed() && os.Getenv("TIDEMARK_KEEP_LOGS") == "" {
			_ = os.RemoveAll(dir) // it is only litter
		}
	})
	logFile := must.Get(os.Create(filepath.Join(dir, "log")))
	defer logFile.Close()
	t.Logf("the log is %s", logFile.Name())

	// A channel belongs to the bubble that made it, and libraries keep some in pools. Two collections empty those.
	runtime.GC()
	runtime.GC()
	var pulse atomic.Int64
	defer watch(&pulse, t.Name())()
	defer func() {
		if cause := recover(); cause != nil && len(outcome.Stuck) == 0 { // synctest panics if any are
			panic(cause)
		}
	}()
	synctest.Test(t, func(*testing.T) {
		c := &Cluster{
			Options: o, Rand: rand.New(rand.NewPCG(o.Seed, 0)), dir: dir, settling: make(chan struct{}, 1), net: newNetwork(rand.New(rand.NewPCG(o.Seed, 1<<32))),
			log: &logbook{began: time.Now(), out: logFile, counts: Tally{}, alarms: map[string]string{}},
		}
		stop := beat(&pulse)
		outcome = c.tell(story)
		stop()
		c.settle()
		outcome.Stuck = othersInBubble()
	})
	return outcome
}

func (c *Cluster) tell(story func(*Cluster)) (o Outcome) {
	o.Dir, c.outside = c.dir, c.net.open(c.net.addHost())
	o.Err = survive(func() {
		c.begin()
		story(c)
		c.Note("the story has ended")
		c.Mend()
		c.AwaitWhole()
	})
	if c.Clients != nil {
		if o.Err != nil {
			c.Mend()
		}
		var err error
		o.Verdict, err = c.Clients.Finish()
		o.Err = errors.Join(o.Err, err)
	}
	o.Logged = c.log.tally()
	if o.Logged.Of("has lost entries") > 0 && !slices.ContainsFunc(c.all, func(m *Machine) bool { return m.Harmed }) {
		o.Err = errors.Join(o.Err, errors.New("a leader has said that a follower lost entries, though no disk was harmed"))
	}
	for _, m := range c.all {
		m.PowerOff()
		if !m.Harmed && c.log.alarm(m.label) != "" {
			o.Err = errors.Join(o.Err, fmt.Errorf("a sound node has raised an alarm: %s", c.log.alarm(m.label)))
		}
	}
	c.outside.end(false)
	c.processes.Wait()
	time.Sleep(lingerTime)
	return o
}

func (c *Cluster) begin() {
	for range c.Options.Storage {
		c.Add(meta.StorageNode)
	}
	for range c.Options.Export {
		c.Add(meta.ExportNode)
	}
	for _, m := range c.Machines() {
		m.Start()
	}
	var stumbles sync.WaitGroup
	for _, m := range c.Machines() {
		if nth := 1 + c.Rand.IntN(60); c.Stumble && c.oneIn(2) {
			stumbles.Go(func() { m.PowerOffInSync(nth, time.Second); m.Start() })
		}
	}
	defer stumbles.Wait()
	c.init()
	stumbles.Wait()
	if flaw := c.WholeWithin(HealTime); flaw != nil {
		c.Fatalf("the cluster has not formed: %w", flaw)
	}
	var err error
	if c.Clients, err = faults.StartSmall(c.dir, c.Seed, c.outside.dial, c.urls(), c.key); err != nil {
		c.Fatalf("%w", err)
	}
	c.AwaitWhole()
}

// survive returns the error with which f calls [Cluster.Fatalf].
func survive(f func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case setback:
			err = cause.error
		default:
			panic(cause)
		}
	}()
	f()
	return nil
}
