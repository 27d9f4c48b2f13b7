package client

import (
	"container/list"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/format/stream"
)

const txnPath = "/v1/txn"

// commitRoom bounds the commits that a client has under way at one node, to what its stream or its kept connections carry.
// The others wait. If each opened a connection instead, then in an overload both ends would spend their CPU on connections and refusals.
type commitRoom struct {
	streamed, plain      places
	refused              atomic.Bool   // the address has refused a stream, and granted none since
	detours              chan struct{} // has a token for each plain request that a stream could have carried
	readLine, commitLine chan struct{} // each has a token while a call looks for room on the stream
	usual                atomic.Int64  // how long commits have lately taken, in nanoseconds
	origin               time.Time
	latest, resumed      atomic.Int64 // when the last commit was answered, and the first since a stall, in nanoseconds after origin
}

func newCommitRoom() *commitRoom {
	return &commitRoom{
		streamed: places{size: stream.MaxCalls - keptForReads}, plain: places{size: idleConnsPerNode},
		detours: make(chan struct{}, mostDetours), readLine: make(chan struct{}, 1), commitLine: make(chan struct{}, 1), origin: time.Now(),
	}
}

// places are given out in the order in which commits began, except that a range may have only twice as many as are free.
// So ranges that are hot or stuck, however many, leave some for the others. A commit counts against the most wanted of its ranges.
type places struct {
	size int

	mu      sync.Mutex
	used    int
	wanted  map[rangeName]int // by the commits that have a place, or wait for one
	held    map[rangeName]int
	waiting map[rangeName]*list.List // of *ticket, oldest first
}

// ticket is a commit's place, or its wait for one.
type ticket struct {
	among   *places
	ranges  []rangeName
	against rangeName     // zero if none is known, and it then needs only a free place
	crowded bool          // more than a few places were in use when it came
	began   time.Time     // its commit, and not this attempt
	queued  *list.Element // nil once it has been given
	given   chan struct{} // nil if it did not have to wait
}

func (p *places) few() int { return p.size / 8 }

func (p *places) allows(name rangeName) bool {
	free := p.size - p.used
	return free > 0 && (name == rangeName{} || p.held[name] < 2*free)
}

func adjust(counts map[rangeName]int, by int, names ...rangeName) {
	for _, name := range names {
		counts[name] += by
		if counts[name] == 0 {
			delete(counts, name)
		}
	}
}

// ask returns a place, which may have yet to be given. While there are plenty, it does not work out the commit's ranges.
func (p *places) ask(began time.Time, ranges func() []rangeName) *ticket {
	me := &ticket{among: p, began: began}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held == nil {
		p.wanted, p.held, p.waiting = map[rangeName]int{}, map[rangeName]int{}, map[rangeName]*list.List{}
	}
	me.crowded = p.used >= p.few()
	if me.crowded {
		p.mu.Unlock()
		me.ranges = ranges()
		p.mu.Lock()
	}
	if len(me.ranges) > 0 {
		me.against = slices.MaxFunc(me.ranges, func(a, b rangeName) int { return p.wanted[a] - p.wanted[b] })
	}
	if p.wanted[me.against] >= p.few() { // it must not make its other ranges look crowded too
		me.ranges = append(me.ranges[:0], me.against)
	}
	adjust(p.wanted, 1, me.ranges...)
	if p.allows(me.against) { // so nothing waits for that range
		p.used++
		adjust(p.held, 1, me.against)
		return me
	}
	if p.waiting[me.against] == nil {
		p.waiting[me.against] = list.New()
	}
	me.given, me.queued = make(chan struct{}), me.joinByAge(p.waiting[me.against])
	return me
}

// joinByAge searches from both ends, since a new commit belongs near the back and a repeat near the front.
func (me *ticket) joinByAge(line *list.List) *list.Element {
	for front, back := line.Front(), line.Back(); front != nil; front, back = front.Next(), back.Prev() {
		if !me.began.Before(back.Value.(*ticket).began) {
			return line.InsertAfter(me, back)
		} else if me.began.Before(front.Value.(*ticket).began) {
			return line.InsertBefore(me, front)
		}
	}
	return line.PushBack(me)
}

func (p *places) dequeue(w *ticket) {
	line := p.waiting[w.against]
	line.Remove(w.queued)
	if line.Len() == 0 {
		delete(p.waiting, w.against)
	}
	w.queued = nil
}

// next returns the oldest waiting commit that may have a place, or nil.
func (p *places) next() (oldest *ticket) {
	for name, line := range p.waiting {
		if first := line.Front().Value.(*ticket); (oldest == nil || first.began.Before(oldest.began)) && p.allows(name) {
			oldest = first
		}
	}
	return oldest
}

// leave gives a place back, or ends the wait for it.
func (me *ticket) leave() {
	p := me.among
	p.mu.Lock()
	defer p.mu.Unlock()
	adjust(p.wanted, -1, me.ranges...)
	if me.queued != nil {
		p.dequeue(me)
		return
	}
	p.used--
	adjust(p.held, -1, me.against)
	for w := p.next(); w != nil; w = p.next() {
		p.dequeue(w)
		p.used++
		adjust(p.held, 1, w.against)
		close(w.given)
	}
}

// enter waits for a place, which the caller must leave. It returns nil at until, or once too little of ctx is left for a commit.
// In a standing queue every commit would otherwise be sent just before its deadline, and none would be answered in time.
func (r *commitRoom) enter(ctx context.Context, streamed bool, ranges func() []rangeName, began, until time.Time) *ticket {
	among := &r.plain
	if streamed {
		among = &r.streamed
	}
	taken := among.ask(began, ranges)
	if taken.given == nil {
		return taken
	}
	select {
	case <-taken.given:
		if deadline, limited := ctx.Deadline(); !limited || time.Until(deadline) >= r.timeNeeded(began) {
			return taken
		}
	case <-ctx.Done():
	case <-time.After(time.Until(until)):
	}
	taken.leave()
	return nil
}

// attemptInTurn is [Client.attempt] once there is room for it. Only commits need any.
func (c *Client) attemptInTurn(ctx context.Context, n *node, call *call, retry *retrier) ([]byte, *failure) {
	if call.path != txnPath {
		return c.attempt(ctx, n, call, retry)
	}
	taken := n.room.enter(ctx, c.useStreams && n.own.Load(), func() []rangeName { return c.rangesOf(call.ops) }, retry.since, retry.since.Add(c.retryFor))
	if taken != nil {
		defer taken.leave()
	}
	if body, f := c.hearLate(call); call.settled {
		return body, f
	}
	if taken == nil || (taken.crowded || call.metBacklog) && call.isWithdrawn() {
		return nil, &failure{code: Busy, err: &Error{Code: Busy, Message: fmt.Sprintf("too many of this client's transactions are waiting for %s", n.url.Host)}}
	}
	if taken.given != nil && !n.up.Load() && c.nodes.hasOther([]*node{n}) {
		return nil, unsent(n, "stopped answering while the transaction waited for it")
	}
	if call.tooLate() {
		return nil, &failure{code: OutcomeUnknown, uncertain: true, err: ErrTooLate}
	}
	began, givenUp := time.Now(), len(call.unheard)
	call.stalled = n.room.stalledSince(retry.since)
	call.openCommit.send()
	body, f := c.attempt(ctx, n, call, retry)
	call.metBacklog = call.metBacklog || f != nil && f.code == Busy || len(call.unheard) > 0
	if len(call.unheard) > givenUp {
		f.uncertain = false // see [Client.doCommit]
		return nil, f
	}
	call.land(f)
	if f == nil {
		n.room.noteCommit(began)
	} else if f.code == Busy && call.isWithdrawn() {
		f.transient = false
	}
	return body, f
}

// longGap is a gap between a node's commits that says nothing of how long the next will take.
const longGap = time.Second

// stalledSince reports whether a long gap has ended since some time, or has yet to end.
func (r *commitRoom) stalledSince(began time.Time) bool {
	return int64(began.Sub(r.origin)) < r.resumed.Load() || int64(time.Since(r.origin))-r.latest.Load() > int64(longGap)
}

// timeNeeded returns how long a commit must have left to be worth sending. One that a stall has held up will pass the later ones at its node.
func (r *commitRoom) timeNeeded(began time.Time) time.Duration {
	needed := 2 * time.Duration(r.usual.Load())
	if r.stalledSince(began) {
		return min(needed, longGap)
	}
	return needed
}

// noteCommit times a commit from when it was sent, or from the end of a stall that it has waited through.
func (r *commitRoom) noteCommit(sent time.Time) {
	now, usual := int64(time.Since(r.origin)), r.usual.Load()
	if now-r.latest.Swap(now) > int64(longGap) {
		r.resumed.Store(now)
	}
	r.usual.Store(usual + (min(int64(time.Since(sent)), now-r.resumed.Load())-usual)/16)
}
