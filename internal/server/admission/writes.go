package admission

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

const (
	// After a stall or in a burst, up to longQueue transactions wait for one leader, each for up to MaxTurnWait.
	longQueue = 512
	// A failover is waited for and not refused. So up to silentQueue wait for a leader that is silent, and up to longestSilence of that time does not count.
	// They are not let through, since a leader that is only swamped is silent too.
	silentQueue, longestSilence = 2048, 5 * time.Second
	// mostWaiting leaves half of a node's calls to reads.
	mostWaiting = 4096
	// A queue that has refused one is a standing queue, which only adds delay. It is kept as short as its window until calmAfter after the refused are due back.
	calmAfter = 2 * time.Second
	// A range is crowded once it has minWindow transactions or half of a usual window, and one in crowdedShare of those that count against leaders.
	crowdedShare = 4
)

// Writes admits the transactions that a node coordinates, as fast as their leaders can commit them.
// The rest wait, the oldest first, and if too many wait the youngest are refused. A transaction keeps its age when it is sent again,
// and is at least as old as its date says, so a client that goes on asking is served. One that needs a crowded range counts only against that and any swamped leader,
// so a range that is hot or stuck takes no places from the others. Nor does one keep its place at a leader that has overtaken its range.
// journal/overload.md has the measurements.
type Writes struct {
	origin time.Time

	mu        sync.Mutex
	size      sizes
	lanes     map[base.NodeID][]*lane
	needing   map[base.RangeID]int           // the transactions that run or wait
	asked     map[base.RangeID]time.Duration // when the first of those began that a range has answered nothing since
	running   map[*Turn]struct{}
	all       int // that run or wait
	ordinary  int // how many of those count against leaders
	seniority seniority
	returns   returns
	watching  bool          // a timer will call watch
	watched   time.Duration // when that was set
}

// Target is a range, and the node that leads it.
type Target struct {
	Leader base.NodeID
	Range  base.RangeID
}

// lane is what this node has under way at, and waiting for, one crowded range, or else the rest of a leader's ranges.
type lane struct {
	window
	Target          // its Range is zero in the second case
	running         int
	users           int     // the transactions that count in it, or will once they run
	queue           []*Turn // oldest first
	overloadedUntil time.Duration
	backlogUntil    time.Duration // a transaction that came MaxTurnWait late may still be waiting
	excused         time.Duration // how long its leader has been silent while transactions waited, in all
	newest          time.Duration // when the latest round began that has been answered
	silenced        bool          // some of that was since the queue was last empty
}

// Turn is one transaction's passage through [Writes].
type Turn struct {
	// Waited is how long before its admission the transaction first came to this node.
	Waited time.Duration
	// WaitedFor is the leader, or the crowded range, that had no room for it. It is set even if the transaction is refused.
	WaitedFor Target

	writes         *Writes
	id             uint64
	targets        []Target
	lanes          []*lane
	ordinary       bool          // it counts against leaders
	since, arrived time.Duration // when it first came, and when this duplicate did
	began          time.Duration // since, or its date if that is earlier
	excused        time.Duration // of its lane, when it began to wait
	decided        chan error    // if it had to wait
}

// NewWrites returns a Writes with nothing under way.
func NewWrites() *Writes {
	return &Writes{
		origin: time.Now(), size: sizesAmong(1), lanes: map[base.NodeID][]*lane{},
		needing: map[base.RangeID]int{}, asked: map[base.RangeID]time.Duration{}, running: map[*Turn]struct{}{},
	}
}

// ShareLeaders says how many nodes coordinate transactions.
func (w *Writes) ShareLeaders(nodes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.size = sizesAmong(max(nodes, 1))
}

func (w *Writes) now() time.Duration { return time.Since(w.origin) }

// lane returns a target's lane, or nil.
func (w *Writes) lane(at Target) *lane {
	for _, l := range w.lanes[at.Leader] {
		if l.Target == at {
			return l
		}
	}
	return nil
}

// join puts a transaction in the lane of a target, unless it is there.
func (w *Writes) join(t *Turn, at Target, now time.Duration) {
	l := w.lane(at)
	if l == nil {
		l = &lane{window: newWindow(now, w.size.usual), Target: at}
		w.lanes[at.Leader] = append(w.lanes[at.Leader], l)
	}
	if !slices.Contains(t.lanes, l) {
		t.lanes = append(t.lanes, l)
	}
}

// swamped reports whether a leader's rounds have been so slow that its window is cut.
func (w *Writes) swamped(leader base.NodeID) bool {
	l := w.lane(Target{Leader: leader})
	return l != nil && l.limit < w.size.usual
}

// assign gives a transaction the lane of its most crowded range, or else those of its leaders.
// A range's lane hears only from its own leader, so it does not stand for another that is swamped.
func (w *Writes) assign(t *Turn, now time.Duration) {
	most := slices.MaxFunc(t.targets, func(a, b Target) int { return w.needing[a.Range] - w.needing[b.Range] })
	if w.needing[most.Range] >= max(min(minWindow, w.size.usual/2), w.ordinary/crowdedShare) {
		w.join(t, most, now)
		for _, at := range t.targets {
			if at.Leader != most.Leader && w.swamped(at.Leader) {
				w.join(t, Target{Leader: at.Leader}, now)
			}
		}
		t.targets = []Target{most}
	} else {
		t.ordinary = true
		for _, at := range t.targets {
			w.join(t, Target{Leader: at.Leader}, now)
		}
	}
	w.count(t, 1)
}

// count takes a transaction in, with 1, or out, with -1.
func (w *Writes) count(t *Turn, change int) {
	for _, at := range t.targets {
		w.needing[at.Range] += change
		if w.needing[at.Range] == 0 {
			delete(w.needing, at.Range)
			delete(w.asked, at.Range)
		}
	}
	for _, l := range t.lanes {
		l.users += change
		if l.users == 0 && l.Range != 0 {
			w.lanes[l.Leader] = slices.DeleteFunc(w.lanes[l.Leader], func(o *lane) bool { return o == l })
		}
	}
	w.all += change
	if t.ordinary {
		w.ordinary += change
	}
}

// Answered says how long a leader took over a Raft round. One lane hears of it, or the quick rounds of a leader's other ranges would widen a crowded one's window.
func (w *Writes) Answered(node base.NodeID, of base.RangeID, round time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.now()
	delete(w.asked, of)
	if l := cmp.Or(w.lane(Target{node, of}), w.lane(Target{Leader: node})); l != nil {
		l.demand, l.newest = max(l.demand, l.running+len(l.queue)), max(l.newest, now-round)
		l.answered(now, round, now < l.overloadedUntil, w.size)
		l.admitWaiting(now)
	}
}

// Enter returns once a transaction may begin, and the caller must then call [Turn.Leave]. id is the same for all duplicates of the transaction.
// late is how long ago its client dated it. targets are its ranges: at least one, and each once. It waits only in the fullest of its lanes, but counts in all.
func (w *Writes) Enter(ctx context.Context, id uint64, late time.Duration, targets []Target) (*Turn, error) {
	t := &Turn{writes: w, id: id, targets: targets, lanes: make([]*lane, 0, len(targets))}
	waitingFor := w.arrive(t, late)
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

// arrive admits a transaction, or else returns the lane that decides its turn.
func (w *Writes) arrive(t *Turn, late time.Duration) *lane {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.now()
	t.since, t.arrived = w.seniority.take(t.id, now), now
	t.began = min(t.since, now-late)
	w.assign(t, now)
	l := slices.MaxFunc(t.lanes, func(a, b *lane) int { return cmp.Compare(a.fullness(), b.fullness()) })
	if l.fullness() < 1 {
		t.start(now)
		return nil
	}
	t.decided, t.excused, t.WaitedFor = make(chan error, 1), l.excused, l.Target
	l.silenced = l.silenced && len(l.queue) > 0
	l.queue = slices.Insert(l.queue, sort.Search(len(l.queue), func(i int) bool { return l.queue[i].began > t.began }), t)
	if late > MaxTurnWait {
		l.backlogUntil = now + MaxTurnWait
	}
	if len(l.queue) > longQueue && !l.silenced || len(l.queue) > silentQueue || w.all > mostWaiting {
		l.overloadedUntil = now + calmAfter
	}
	w.shed(l, now)
	w.watchSoon()
	return l
}

func (l *lane) fullness() float64 { return float64(l.running+len(l.queue)) / float64(l.limit) }

func (t *Turn) start(now time.Duration) {
	t.Waited = now - t.since
	for _, l := range t.lanes {
		l.running++
	}
	t.writes.running[t] = struct{}{}
	for _, at := range t.targets {
		if _, waits := t.writes.asked[at.Range]; !waits {
			t.writes.asked[at.Range] = now
		}
	}
}

// stepAside gives up a running transaction's place at each leader that has answered rounds which began
// long after one of its ranges fell silent. It is waiting for that range, and is no load on such a leader.
func (t *Turn) stepAside() {
	for _, at := range t.targets {
		asked, waits := t.writes.asked[at.Range]
		t.lanes = slices.DeleteFunc(t.lanes, func(l *lane) bool {
			overtaken := waits && l.Range == 0 && l.newest-asked > longestRound
			if overtaken {
				l.running, l.users = l.running-1, l.users-1
			}
			return overtaken
		})
	}
}

func (l *lane) admitWaiting(now time.Duration) {
	for len(l.queue) > 0 && l.running < l.limit {
		t := l.queue[0]
		l.queue[0], l.queue = nil, l.queue[1:]
		t.start(now)
		t.decided <- nil
	}
}

// shed refuses the youngest of a standing queue. While its clients have a backlog of their own, it keeps all that fit:
// a refusal would shorten nobody's wait, and the leader would be idle until the refused were due back.
func (w *Writes) shed(l *lane, now time.Duration) {
	keep := min(l.limit, longQueue)
	if now < l.backlogUntil {
		keep = max(keep, min(silentQueue, len(l.queue)+mostWaiting-w.all))
	}
	if now >= l.overloadedUntil || len(l.queue) <= keep {
		return
	}
	for _, t := range l.queue[keep:] {
		w.refuse(t, l, now)
	}
	clear(l.queue[keep:])
	l.queue, l.overloadedUntil = l.queue[:keep], w.returns.last+calmAfter
}

func (w *Writes) refuse(t *Turn, l *lane, now time.Duration) {
	w.seniority.keep(t.id, t.since)
	w.count(t, -1)
	err := base.Errorf(base.Busy, "node %d has more writes than it can keep up with", l.Leader)
	err.RetryAfter = w.returns.next(now)
	t.decided <- err
}

// refuseIf reports whether it refused any.
func (w *Writes) refuseIf(l *lane, chosen func(*Turn) bool) bool {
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
		w.watching, w.watched = true, w.now()
		time.AfterFunc(minPeriod, w.watch)
	}
}

// watch runs for as long as any transaction waits, and does what falls due with time alone.
func (w *Writes) watch() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.now()
	passed := now - w.watched
	w.watching = false
	for t := range w.running {
		t.stepAside()
	}
	for _, l := range slices.Concat(slices.Collect(maps.Values(w.lanes))...) {
		l.admitWaiting(now)
		if len(l.queue) == 0 {
			continue
		}
		if l.silent(now) {
			l.excused, l.silenced = l.excused+passed, true
		}
		if w.refuseIf(l, func(t *Turn) bool { return now-t.arrived > MaxTurnWait+min(l.excused-t.excused, longestSilence) }) {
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
	for _, l := range t.lanes {
		l.running--
	}
	delete(w.running, t)
	w.count(t, -1)
	now := w.now()
	w.returns.noteEnd(now)
	for _, l := range t.lanes {
		l.admitWaiting(now)
	}
}
