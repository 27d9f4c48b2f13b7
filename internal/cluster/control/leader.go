// Package control implements the meta group's leader, and the client through which other nodes call it.
//
// The leader issues timestamps, pins instants, runs schedules, ends exports, purges tables and moves replicas.
// All that it keeps in memory can be lost: it comes from heartbeats, and the next leader gathers it again.
package control

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control/forecast"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/placement"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Config is what a leader works with.
type Config struct {
	Host    *replica.Host
	Router  *route.Router
	Cluster txn.Cluster
	Book    *route.Book
	Logger  *slog.Logger

	// Occupant returns the token of the store that answers at an address, or "".
	Occupant func(ctx context.Context, addr string) string
	// Crashed returns those of some members whose processes are known to have died.
	Crashed func(context.Context, []meta.Node) []base.NodeID

	MaxExports  int
	MemoryLimit int64         // of this node, in bytes
	DeadAfter   time.Duration // how long a node may be silent before its replicas are rebuilt
	// ExportDeadAfter, unless it is zero, takes its place for export nodes, though one keeps its ranges for DeadAfter while each has another observer.
	ExportDeadAfter time.Duration
	// OneObserver gives no range a second observer.
	OneObserver bool
}

// Leader leads the meta group for one Raft term.
type Leader struct {
	Config
	ctx      context.Context // ends with the term
	replica  *replica.Replica
	machine  *meta.Machine // only for Window and Revoked; see inspect
	began    time.Time     // for measuring other nodes' silence, which must not count a suspension of this machine
	stopped  atomic.Bool   // the replica has stopped, so what was read from it may be incomplete
	editions editions      // only within inspect

	defining  atomic.Int64        // the size of the tables, keys and schedules that are being proposed
	unfetched *semaphore.Weighted // bytes of definitions that some node may lack

	beganOnHost time.Duration                 // the same moment as began, on the host's clock
	looked      atomic.Pointer[time.Duration] // the last reading of that clock to be believed
	inherited   map[base.NodeID]time.Duration // the silences by then
	crashed     []base.NodeID                 // see [Leader.noteCrashes]

	losing *semaphore.Weighted // held from finding that a member can be spared until it is marked as lost
	trials *trials

	oracleMu sync.Mutex
	oracle   meta.Oracle

	sets    placement.Sets      // only place changes it, and holds mu for that
	placing *semaphore.Weighted // held from choosing the nodes for a part of a load until the range map has it

	revocations revocations
	counting    *semaphore.Weighted // held from reading the exports' counts until the log has them

	pinner   pinner
	waitlist waitlist
	surveys  sync.Map           // the *survey of each table's lost ranges
	firings  singleflight.Group // by schedule

	mu        sync.Mutex
	clock     clock
	timers    meta.Timers // those that nodes have reported, until the log agrees with them
	presence  presence
	takeover  takeover
	firstTime base.Time       // at which the clock was settled, or the leader woke from a long stop
	lastTime  base.Time       // of the last briefing
	lastWalls meta.WallClocks // likewise
	nodes     map[base.NodeID]*nodeReport
	ranges    map[base.RangeID]*rangeReport
	exports   map[meta.ExportID]*exportReport
	sizes     tableSizes                     // follows ranges
	yielding  []meta.ExportID                // replaced, and never changed
	triage    forecast.Triage[meta.ExportID] // only [Leader.chooseYielding] uses it, and without mu
	ailing    []base.NodeID                  // see [slowness.ailing]
	outages   OutageList
	backlogs  backlogLog
	news      []meta.Range // not yet in the replicated map
	calm      int          // how many plans in a row have had nothing to do
	evicted   time.Time    // when a pin was last ended for want of disk
}

// outsiderPause is how often a node outside the meta group checks whether it has been given a replica of that group.
const outsiderPause = 200 * time.Millisecond

var errDeposed = errors.New("this node no longer leads the meta group")

// Lead acts as the meta leader whenever this node is elected, until ctx ends.
func (c *Client) Lead(ctx context.Context, cfg Config) {
	every(ctx, searchPause, func() {
		switch r := cfg.Host.Replica(base.MetaRange); {
		case r == nil:
			_ = wait.For(ctx, outsiderPause) // if ctx has ended, the loop in every stops
		case r.Leads():
			c.leadTerm(ctx, cfg, r)
		}
	})
}

func (c *Client) leadTerm(ctx context.Context, cfg Config, r *replica.Replica) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := &Leader{
		Config: cfg, ctx: ctx, replica: r, began: time.Now(), beganOnHost: cfg.Host.Clock(), oracle: meta.Oracle{Term: r.Leadership().Term},
		nodes: map[base.NodeID]*nodeReport{}, ranges: map[base.RangeID]*rangeReport{}, exports: map[meta.ExportID]*exportReport{},
	}
	l.presence.last, l.trials, l.unfetched = l.began, newTrials(cfg.Router), semaphore.NewWeighted(unfetchedBytes)
	l.inherited = c.told.Load().inherit(cfg.Host.Clock())
	l.revocations.wanted, l.counting = make(chan struct{}, 1), semaphore.NewWeighted(1)
	l.pinner.wake, l.losing, l.placing = make(chan struct{}, 1), semaphore.NewWeighted(1), semaphore.NewWeighted(1)
	for _, id := range cfg.Book.Down() {
		l.nodes[id] = &nodeReport{}
	}
	l.watchClock()
	// The new window starts above all that an earlier leader may have issued.
	if _, err := l.propose(ctx, &meta.Command{RaiseCeiling: true, Skip: meta.TermSkip(rand.Uint64())}); err != nil {
		return
	}
	l.inspect(func(m *meta.Machine) {
		l.machine, l.clock = m, clock{offset: m.Now}
		l.carryOn(m.Sent)
	})
	if l.machine == nil {
		return
	}
	l.Logger.Info("leading the meta group", "term", l.oracle.Term)
	c.local.Store(l)

	var loops sync.WaitGroup
	loops.Go(l.pinLoop)
	loops.Go(l.revocationLoop)
	loops.Go(l.runSchedules)
	loops.Go(l.watchSlowness)
	loops.Go(func() { every(ctx, recoverEvery, l.finishRecoveries) })
	loops.Go(func() { every(ctx, placeEvery, l.place) })
	loops.Go(func() { every(ctx, superviseEvery, l.supervise) })
	loops.Go(l.sweepLoop)
	loops.Go(l.trailLoop)
	loops.Go(l.retireLoop)
	loops.Go(func() { every(ctx, backlogEvery, l.sampleBacklog) })
	loops.Go(func() { every(ctx, purgeEvery, newPurger(l).round) })
	for l.leads() && ctx.Err() == nil {
		_ = wait.For(ctx, searchPause)
	}
	c.local.Store(nil)
	cancel()
	loops.Wait()
}

func (l *Leader) leads() bool {
	return l.replica.Leadership() == replica.Leadership{Node: l.Host.Node, Term: l.oracle.Term}
}

// confirm makes sure that this term was still the latest at some moment during the call.
func (l *Leader) confirm(ctx context.Context) error {
	if _, err := l.Book.Confirmer.Confirm(ctx, l.replica); err != nil || !l.leads() {
		return errDeposed
	}
	return nil
}

// inspect calls f between two commands. f must copy whatever it keeps of the state. If the
// replica has been stopped, f is not called, and [Leader.answer] gives no answer from then on.
func (l *Leader) inspect(f func(*meta.Machine)) {
	called := false
	l.replica.Inspect(func(m statemachine.Machine) {
		f(m.(*meta.Machine))
		called = true
	})
	if !called {
		l.stopped.Store(true)
	}
}

// propose applies a command. A refusal is in the result; an error means that the term is over.
func (l *Leader) propose(ctx context.Context, c *meta.Command) (meta.Result, error) {
	if bytes := int64(c.Defines()); bytes > 0 {
		pending := l.defining.Add(bytes)
		defer l.defining.Add(-bytes)
		var refusal *meta.Result
		l.inspect(func(m *meta.Machine) { refusal = m.RoomFor(c, int(pending)) })
		if refusal != nil {
			return *refusal, nil
		}
		grown, busy := l.admitGrowth(ctx, bytes)
		if busy != nil {
			return meta.Result{Err: busy}, nil
		}
		defer grown()
	}
	l.stamp(c)
	result, err := l.submit(statemachine.Encode(nil, c))(ctx)
	l.announce(result.Granted(c.Now))
	return result, err
}

// submit proposes an encoded command, and returns a wait for its result.
func (l *Leader) submit(command []byte) func(context.Context) (meta.Result, error) {
	type answer struct {
		result meta.Result
		err    error
	}
	answered := make(chan answer, 1)
	l.submitThen(command, func(result meta.Result, err error) { answered <- answer{result, err} })
	return func(ctx context.Context) (meta.Result, error) {
		select {
		case a := <-answered:
			return a.result, a.err
		case <-ctx.Done():
			return meta.Result{}, ctx.Err()
		}
	}
}

// submitThen is [Leader.submit] that gives the result to done, which must not block.
func (l *Leader) submitThen(command []byte, done func(meta.Result, error)) {
	l.replica.Propose(command, false, func(reply []byte, err error) {
		var result meta.Result
		if errors.Is(err, replica.ErrTooLarge) {
			result.Err, err = base.Errorf(base.TooLarge, "%v", err), nil
		} else if err == nil {
			_, err = result.UnmarshalMsg(reply)
		}
		done(result, err)
	})
}

// every calls f at intervals until ctx ends.
func every(ctx context.Context, interval time.Duration, f func()) {
	for wait.For(ctx, interval) == nil {
		f()
	}
}
