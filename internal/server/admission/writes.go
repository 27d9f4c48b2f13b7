package admission

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

const (
	// After a stall or in a burst, up to longQueue transactions wait for one leader, each for up to MaxTurnWait.
	longQueue = 512
	// A queue that has refused one is a standing queue, which only adds delay. It is kept as short as its window until calmAfter after the refused are due back.
	calmAfter = 2 * time.Second
)

// Writes admits the transactions that a node coordinates, as fast as their leaders can commit them.
// The rest wait, the oldest first, and if too many wait the youngest are refused. A transaction keeps its age when it is sent again,
// so a client that goes on asking is served. journal/overload.md has the measurements.
type Writes struct {
	origin time.Time

	mu        sync.Mutex
	leaders   map[base.NodeID]*leader
	seniority seniority
	returns   returns
	watching  bool // a timer will call watch
}

// leader is what this node has under way at, and waiting for, one leader.
type leader struct {
	window
	node            base.NodeID
	running         int
	queue           []*Turn // oldest first
	overloadedUntil time.Duration
}

// Turn is one transaction's passage through [Writes].
type Turn struct {
	// Waited is how long before its admission the transaction first came to this node.
	Waited time.Duration

	writes         *Writes
	id             uint64
	leaders        []*leader
	since, arrived time.Duration // of its first copy, and of this one
	decided        chan error    // if it had to wait
}

// NewWrites returns a Writes with nothing under way.
func NewWrites() *Writes {
	return &Writes{origin: time.Now(), leaders: map[base.NodeID]*leader{}}
}

func (w *Writes) now() time.Duration { return time.Since(w.origin) }

func (w *Writes) leader(node base.NodeID, now time.Duration) *leader {
	l := w.leaders[node]
	if l == nil {
		l = &leader{window: newWindow(now), node: node}
		w.leaders[node] = l
	}
	return l
}

// Answered says how long a leader took over a Raft round.
func (w *Writes) Answered(node base.NodeID, round time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.now()
	l := w.leader(node, now)
	l.demand = max(l.demand, l.running+len(l.queue))
	l.answered(now, round, now < l.overloadedUntil)
	l.admitWaiting(now)
}

// Enter returns once a transaction may begin, and the caller must then call [Turn.Leave]. id is the same for all copies of the transaction.
// nodes are the leaders of its ranges: at least one, and each once. It waits only for the fullest of them, but counts at all.
func (w *Writes) Enter(ctx context.Context, id uint64, nodes []base.NodeID) (*Turn, error) {
	t := &Turn{writes: w, id: id, leaders: make([]*leader, len(nodes))}
	waitingFor := w.arrive(t, nodes)
	if waitingFor == nil {
		return t, nil
	}
	select {
	case err := <-t.decided:
		return t, err
	case <-ctx.Done():
		w.mu.Lock()
		w.refuseIf(waitingFor, func(o *Turn) bool { return o == t })
		w.mu.Unlock()
		return t, <-t.decided
	}
}

// arrive admits a transaction, or else returns the leader that decides its turn.
func (w *Writes) arrive(t *Turn, nodes []base.NodeID) *leader {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.now()
	t.since, t.arrived = w.seniority.take(t.id, now), now
	var l *leader
	for i, node := range nodes {
		if t.leaders[i] = w.leader(node, now); i == 0 || t.leaders[i].fullness() > l.fullness() {
			l = t.leaders[i]
		}
	}
	if l.fullness() < 1 {
		t.start(now)
		return nil
	}
	t.decided = make(chan error, 1)
	l.queue = slices.Insert(l.queue, sort.Search(len(l.queue), func(i int) bool { return l.queue[i].since > t.since }), t)
	if len(l.queue) > longQueue {
		l.overloadedUntil = now + calmAfter
	}
	w.shed(l, now)
	w.watchSoon()
	return l
}

func (l *leader) fullness() float64 { return float64(l.running+len(l.queue)) / float64(l.limit) }

func (t *Turn) start(now time.Duration) {
	t.Waited = now - t.since
	for _, l := range t.leaders {
		l.running++
	}
}

func (l *leader) admitWaiting(now time.Duration) {
	for len(l.queue) > 0 && l.running < l.limit {
		t := l.queue[0]
		l.queue[0], l.queue = nil, l.queue[1:]
		t.start(now)
		t.decided <- nil
	}
}

// shed refuses the youngest of a standing queue.
func (w *Writes) shed(l *leader, now time.Duration) {
	keep := min(l.limit, longQueue)
	if now >= l.overloadedUntil || len(l.queue) <= keep {
		return
	}
	for _, t := range l.queue[keep:] {
		w.refuse(t, l, now)
	}
	clear(l.queue[keep:])
	l.queue, l.overloadedUntil = l.queue[:keep], w.returns.last+calmAfter
}

func (w *Writes) refuse(t *Turn, l *leader, now time.Duration) {
	w.seniority.keep(t.id, t.since)
	err := base.Errorf(base.Busy, "node %d has more writes than it can keep up with", l.node)
	err.RetryAfter = w.returns.next(now)
	t.decided <- err
}

// refuseIf reports whether it refused any.
func (w *Writes) refuseIf(l *leader, chosen func(*Turn) bool) bool {
	before := len(l.queue)
	l.queue = slices.DeleteFunc(l.queue, func(t *Turn) bool {
		refused := chosen(t)
		if refused {
			w.refuse(t, l, w.now())
		}
		return refused
	})
	return len(l.queue) < before
}

func (w *Writes) watchSoon() {
	if !w.watching {
		w.watching = true
		time.AfterFunc(minPeriod, w.watch)
	}
}

// watch runs for as long as any transaction waits, and does what falls due with time alone.
func (w *Writes) watch() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.now()
	w.watching = false
	for _, l := range w.leaders {
		if len(l.queue) == 0 {
			continue
		}
		l.widenIfSilent(now)
		l.admitWaiting(now)
		if w.refuseIf(l, func(t *Turn) bool { return now-t.arrived > MaxTurnWait }) {
			l.overloadedUntil = now + calmAfter
		}
		w.watchSoon()
	}
}

// Leave ends a turn. A transaction that has no outcome yet keeps its age for when it is sent again.
func (t *Turn) Leave(hasOutcome bool) {
	w := t.writes
	w.mu.Lock()
	defer w.mu.Unlock()
	if !hasOutcome {
		w.seniority.keep(t.id, t.since)
	}
	for _, l := range t.leaders {
		l.running--
	}
	now := w.now()
	w.returns.noteEnd(now)
	for _, l := range t.leaders {
		l.admitWaiting(now)
	}
}
