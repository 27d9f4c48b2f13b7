package governor

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Consumer is whoever a piece of background work is for. Consumers that wait get equal shares,
// however many goroutines each has.
type Consumer string

// Everyone is the consumer of work that is done once for all, such as rendering a piece.
// All other consumers depend on that work, so its share is as large as all of theirs together.
const Everyone Consumer = ""

// YieldingShare returns the part of another's share that each of some yielding consumers gets, besides whatever the others cannot use.
// It is a sixteenth, unless they are so many that together they would get over a quarter of what the others do.
func YieldingShare(yielding, others int) float64 {
	return min(1./16, float64(max(others, 1))/4/float64(yielding))
}

const yieldingPrefix = "yielding "

// Yielding returns the consumer of that part of c's work which yields to other consumers.
func (c Consumer) Yielding() Consumer { return yieldingPrefix + c }

func (c Consumer) yields() bool { return strings.HasPrefix(string(c), yieldingPrefix) }

// mostOwed bounds the work that all consumers together may make up for after a late turn.
const mostOwed = 4 * time.Millisecond

// queue is a token bucket of CPU time, which it shares between consumers by weighted fair queueing.
type queue struct {
	nudge chan struct{}

	mu    sync.Mutex
	share float64 // time handed out for each unit of time that passes
	// burst is the most work that is let go at once. A request that
	// arrives just after it may have to wait for about that long.
	burst    time.Duration
	credit   time.Duration // negative after a grant that it did not cover
	filledAt time.Time
	lines    map[Consumer]*line // of the consumers that wait
	turn     time.Duration      // the served time of the last grant, at which a newly waiting consumer starts
	used     time.Duration
	// owed is the credit that consumers have lost in this period by waiting for a turn that was due. They spend it without waiting again.
	// On full cores every turn is late by many slices' worth, so work that asked for each slice would get a fraction of its share.
	owed map[Consumer]time.Duration
}

type line struct {
	served  time.Duration // weighted; the line with the least goes next
	waiters []*waiter
}

type waiter struct {
	cost    time.Duration
	granted chan struct{}
}

func (q *queue) init() {
	q.nudge, q.lines, q.share = make(chan struct{}, 1), map[Consumer]*line{}, unlimited
	q.owed = map[Consumer]time.Duration{}
}

func (q *queue) wait(ctx context.Context, consumer Consumer, cost time.Duration) error {
	q.mu.Lock()
	if q.share == unlimited {
		q.used += cost // no debt is recorded, or it would have to be paid once live traffic began
		q.mu.Unlock()
		return nil
	}
	if owed := q.owed[consumer]; owed >= max(cost, 1) {
		q.owed[consumer], q.used = owed-cost, q.used+cost
		q.mu.Unlock()
		return nil
	}
	if len(q.lines) == 0 {
		q.refill() // nobody is owed what has spilled so far
	}
	l := q.lines[consumer]
	if l == nil {
		l = &line{served: q.turn}
		q.lines[consumer] = l
	}
	w := &waiter{cost, make(chan struct{})}
	l.waiters = append(l.waiters, w)
	first := len(q.lines) == 1 && len(l.waiters) == 1
	q.mu.Unlock()
	if first {
		q.wake()
	}

	select {
	case <-w.granted:
		wait.YieldThread()
		return nil
	case <-ctx.Done():
		q.mu.Lock()
		defer q.mu.Unlock()
		l.waiters = slices.DeleteFunc(l.waiters, func(o *waiter) bool { return o == w })
		return context.Cause(ctx)
	}
}

func (q *queue) wake() {
	wait.Signal(q.nudge)
}

// refill reports whether there is credit for more work. What the bucket cannot hold is owed to the consumers that wait.
func (q *queue) refill() bool {
	if q.share == unlimited {
		q.credit = 0
		return true
	}
	now := time.Now()
	credit := q.credit + time.Duration(q.share*float64(min(now.Sub(q.filledAt), time.Second)))
	if spilled := credit - q.burst - time.Duration(q.share*float64(burstTime)); spilled > 0 { // a timer may be late by burstTime on any machine
		among := time.Duration(len(q.lines))
		for consumer := range q.lines {
			q.owed[consumer] = min(q.owed[consumer]+spilled/among, mostOwed/among)
		}
	}
	q.credit, q.filledAt = min(credit, q.burst), now
	return q.credit > 0
}

// grant lets waiters go while there is credit, and returns how long
// until there will be more, or zero if nobody waits.
func (q *queue) grant() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 {
		if !q.refill() {
			return time.Duration(float64(-q.credit)/q.share) + time.Microsecond
		}
		consumer, l := q.next()
		// A consumer's empty line is kept until its turn comes round. Otherwise the consumer could jump the queue by leaving it and joining again.
		if len(l.waiters) == 0 {
			delete(q.lines, consumer)
			continue
		}
		w := l.waiters[0]
		weighted := w.cost
		if consumer == Everyone {
			weighted /= time.Duration(len(q.lines))
		} else if consumer.yields() {
			weighted = time.Duration(float64(weighted) / q.yieldingShare())
		}
		q.turn, l.served, l.waiters = l.served, l.served+weighted, l.waiters[1:]
		q.credit, q.used = q.credit-w.cost, q.used+w.cost
		close(w.granted)
	}
	return 0
}

func (q *queue) yieldingShare() float64 {
	var yielding, others int
	for consumer := range q.lines {
		if consumer.yields() {
			yielding++
		} else if consumer != Everyone {
			others++
		}
	}
	return YieldingShare(yielding, others)
}

func (q *queue) next() (consumer Consumer, next *line) {
	for p, l := range q.lines {
		if next == nil || l.served < next.served {
			consumer, next = p, l
		}
	}
	return consumer, next
}

// run grants work as credit allows. It always sleeps on an alarm first, which only rings once the
// scheduler has run out of goroutines and polled the network. So live requests go ahead of every slice.
func (q *queue) run(ctx context.Context, alarm wait.Alarm) {
	defer alarm.Close()
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.nudge:
		}
		for pause := time.Microsecond; pause > 0 && ctx.Err() == nil; pause = q.grant() {
			alarm.Sleep(min(pause, period))
		}
	}
}

// account returns what has been used since the last call.
func (q *queue) account() (used time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	used, q.used = q.used, 0
	clear(q.owed)
	return used
}

func (q *queue) setShare(share float64, burst time.Duration) {
	q.mu.Lock()
	q.share, q.burst = share, burst
	q.mu.Unlock()
	q.wake()
}
