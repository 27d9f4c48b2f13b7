package transport

import (
	"fmt"
	"time"
)

const (
	maxPendingCalls = 1 << 17
	// expiryGrain is how late a timeout may be. It keeps a run of timeouts from costing a scan each.
	expiryGrain = 5 * time.Millisecond
)

var errTooManyCalls = fmt.Errorf("%d calls are waiting for replies", maxPendingCalls)

type call struct {
	done     func([]byte, error)
	deadline time.Duration // zero if none
	place    place         // of its request
}

// calls holds a link's requests that await replies. They share one timer, set for the earliest
// deadline and left alone when replies come: in the usual case it fires once per timeout, however
// many calls were made.
type calls struct {
	pending map[callID]call
	lastID  callID
	timer   *time.Timer
	timerAt time.Duration // zero if the timer is not running
}

func (l *link) request(m Method, body []byte, timeout time.Duration, done func([]byte, error)) (callID, error) {
	c := call{done: done}
	if timeout != 0 {
		c.deadline = max(1, l.t.now()+min(timeout, 1<<62))
	}
	defer l.flushFor(m)
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.calls.pending) >= maxPendingCalls {
		return 0, errTooManyCalls
	}
	id := l.calls.lastID + 1
	var err error
	if c.place, err = l.sendLocked(m.laneFor(len(body)), header{kindRequest, m, id}, body); err != nil {
		return 0, err
	}
	l.calls.lastID = id
	l.calls.pending[id] = c
	if c.deadline != 0 {
		l.expireByLocked(c.deadline)
	}
	return id, nil
}

func (cs *calls) awaits(id callID) bool {
	_, pending := cs.pending[id]
	return pending
}

// finish ends a call, unless it has ended already.
func (l *link) finish(id callID, body []byte, err error) {
	l.mu.Lock()
	c, ok := l.calls.pending[id]
	delete(l.calls.pending, id)
	l.mu.Unlock()
	if ok {
		c.done(body, err)
	}
}

// expireByLocked makes sure that expire runs no later than at.
func (l *link) expireByLocked(at time.Duration) {
	if l.calls.timerAt != 0 && l.calls.timerAt <= at {
		return
	}
	l.calls.timerAt = at
	if wait := at - l.t.now(); l.calls.timer == nil {
		l.calls.timer = time.AfterFunc(wait, l.expire)
	} else {
		l.calls.timer.Reset(wait)
	}
}

func (l *link) expire() {
	var expired []call
	l.mu.Lock()
	now := l.t.now()
	l.calls.timerAt = 0
	for id, c := range l.calls.pending {
		switch {
		case c.deadline > now:
			l.expireByLocked(max(c.deadline, now+expiryGrain))
		case c.deadline != 0:
			expired = append(expired, c)
			delete(l.calls.pending, id)
		}
	}
	l.mu.Unlock()
	for _, c := range expired {
		c.done(nil, ErrTimeout)
	}
}

// fail ends all the calls of a link that has closed.
func (cs *calls) fail(addr string, cause error, queue *sendQueue) {
	if cs.timer != nil {
		cs.timer.Stop()
	}
	unsent, lost := notSent(addr, cause), fmt.Errorf("lost the connection to %s: %w", addr, cause)
	for _, c := range cs.pending {
		if !queue.hasLeft(c.place) {
			c.done(nil, unsent)
		} else {
			c.done(nil, lost)
		}
	}
}

type outcome struct {
	body []byte
	err  error
}

// A waiter turns a call's callback into something to wait for. It can be reused once its outcome
// has been received.
type waiter struct {
	outcome chan outcome
	done    func([]byte, error)
}

func newWaiter() any {
	c := make(chan outcome, 1)
	return &waiter{c, func(body []byte, err error) { c <- outcome{body, err} }}
}
