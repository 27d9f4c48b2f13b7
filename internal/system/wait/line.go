package wait

import (
	"cmp"
	"container/list"
	"context"
	"math/bits"
	"sync"
	"time"
)

// Rank says how long the whole job is that some work belongs to. It rises by one each time that the job doubles.
type Rank uint8

// LastRank is that of work whose job is not known.
const LastRank Rank = 32

// RankOf returns the rank of a job of so many bytes. All jobs of under a mebibyte have the first.
func RankOf(bytes int64) Rank { return min(Rank(bits.Len64(uint64(bytes>>20))), LastRank) }

type rankKey struct{}

// WithRank returns a context under which work has a rank in every [Line].
func WithRank(ctx context.Context, rank Rank) context.Context {
	return context.WithValue(ctx, rankKey{}, min(rank, LastRank))
}

// RankIn returns the rank of the work under a context.
func RankIn(ctx context.Context) Rank {
	if rank, ok := ctx.Value(rankKey{}).(Rank); ok {
		return rank
	}
	return LastRank
}

type assuredKey struct{}

// WithAssurance returns a context under which work is, or is not, assured of a part of every [Line], however much other work outranks it.
func WithAssurance(ctx context.Context, assured bool) context.Context {
	return context.WithValue(ctx, assuredKey{}, assured)
}

// IsAssured reports what [WithAssurance] last said of a context.
func IsAssured(ctx context.Context) bool { return ctx.Value(assuredKey{}) == true }

// One part in eldestPart of the slots' time goes to whoever has waited longest, so that no job ever stops.
// Hundreds may be waiting for that, so one in assuredPart goes likewise to the assured.
const eldestPart, assuredPart = 16, 8

// The claims of a line.
const ofAll, ofAssured = 0, 1

var claimedParts = [...]time.Duration{ofAll: eldestPart, ofAssured: assuredPart}

// claim is the right of some waiters to a part of the time, whatever their ranks.
type claim struct {
	waiters list.List     // in the order of arrival
	owed    time.Duration // to the first
	paying  bool          // a slot has been lent for that
}

// Line lends a bounded number of slots: to the lowest [Rank] first, and within a rank in the order of arrival.
type Line struct {
	mu     sync.Mutex
	free   int64
	byRank [LastRank + 1]list.List // of *waiter
	claims [len(claimedParts)]claim
	shared *Line // see [Line.Widened]
}

type waiter struct {
	rank     Rank
	inRank   *list.Element
	inClaims [len(claimedParts)]*list.Element // nil for a claim that is not its
	granted  chan func()
}

// first returns nil for an empty list.
func first(waiters *list.List) *waiter {
	if front := waiters.Front(); front != nil {
		return front.Value.(*waiter)
	}
	return nil
}

// NewLine returns a line for so many slots.
func NewLine(slots int64) *Line { return &Line{free: slots} }

// Widened returns a line that has some slots of its own, and lends those of l when they are taken. So its users never wait for ever behind those of l, which must not be widened itself.
func (l *Line) Widened(slots int64) *Line { return &Line{free: slots, shared: l} }

// Enter waits for a slot. The caller calls leave once.
func (l *Line) Enter(ctx context.Context) (leave func(), _ error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if leave := l.TryEnter(); leave != nil {
		return leave, nil
	}
	own := l.join(ctx)
	defer l.withdraw(own)
	var borrowed chan func()
	if l.shared != nil {
		w := l.shared.join(ctx)
		defer l.shared.withdraw(w)
		borrowed = w.granted
	}
	select {
	case leave = <-own.granted:
	case leave = <-borrowed:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	return leave, nil
}

func (l *Line) join(ctx context.Context) *waiter {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := &waiter{rank: RankIn(ctx), granted: make(chan func(), 1)}
	w.inRank, w.inClaims[ofAll] = l.byRank[w.rank].PushBack(w), l.claims[ofAll].waiters.PushBack(w)
	if IsAssured(ctx) {
		w.inClaims[ofAssured] = l.claims[ofAssured].waiters.PushBack(w)
	}
	l.lend()
	return w
}

// withdraw takes a waiter out of the line, and gives back any slot that it has been granted and has not taken.
func (l *Line) withdraw(w *waiter) {
	l.mu.Lock()
	l.remove(w)
	l.mu.Unlock()
	if len(w.granted) > 0 {
		(<-w.granted)()
	}
}

// remove does nothing to a waiter that has left.
func (l *Line) remove(w *waiter) {
	l.byRank[w.rank].Remove(w.inRank)
	for i, place := range w.inClaims {
		if place != nil {
			l.claims[i].waiters.Remove(place)
		}
	}
}

// TryEnter is [Line.Enter], but returns nil if no slot is free.
func (l *Line) TryEnter() (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.free > 0:
		return l.take(func(time.Duration) {})
	case l.shared != nil:
		return l.shared.TryEnter()
	}
	return nil
}

// Waiting returns how many wait for a slot.
func (l *Line) Waiting() int {
	l = cmp.Or(l.shared, l) // where all of them are
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.claims[ofAll].waiters.Len()
}

// Outranked reports whether someone waits whose rank is lower than that of the work under a context.
func (l *Line) Outranked(ctx context.Context) bool {
	first, waits := l.FirstWaiting()
	return waits && first < RankIn(ctx)
}

// FirstWaiting returns the lowest rank of those who wait, if anyone does.
func (l *Line) FirstWaiting() (_ Rank, waits bool) {
	l = cmp.Or(l.shared, l)
	l.mu.Lock()
	defer l.mu.Unlock()
	for rank := range LastRank + 1 {
		if l.byRank[rank].Len() > 0 {
			return rank, true
		}
	}
	return 0, false
}

// take takes a free slot. When that is given back, account is called under mu.
func (l *Line) take(account func(held time.Duration)) (leave func()) {
	l.free--
	began := time.Now()
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.free++
		account(time.Since(began))
		l.lend()
	}
}

// lend gives a free slot to the waiter whose turn it is.
func (l *Line) lend() {
	if l.free == 0 || l.claims[ofAll].waiters.Len() == 0 {
		return
	}
	next, account := l.next()
	next.granted <- l.take(account)
	l.remove(next)
}

// next returns the waiter whose turn it is, and how the time that it holds its slot is to be counted.
func (l *Line) next() (next *waiter, account func(held time.Duration)) {
	for rank := 0; next == nil; rank++ {
		next = first(&l.byRank[rank])
	}
	var passedOver [len(claimedParts)]bool
	for i := range l.claims {
		c := &l.claims[i]
		eldest := first(&c.waiters)
		passedOver[i] = eldest != nil && eldest != next
		if passedOver[i] && c.owed > 0 && !c.paying {
			c.paying = true
			return eldest, func(held time.Duration) { c.owed, c.paying = c.owed-held, false }
		}
	}
	passedOver[ofAssured] = passedOver[ofAssured] && next.inClaims[ofAssured] == nil // the assured keep their ranks among themselves
	return next, func(held time.Duration) {
		for i, part := range claimedParts {
			if passedOver[i] {
				l.claims[i].owed += held / (part - 1)
			}
		}
	}
}
