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

// lastRank is that of work whose job is not known.
const lastRank Rank = 32

// RankOf returns the rank of a job of so many bytes. All jobs of under a mebibyte have the first.
func RankOf(bytes int64) Rank { return min(Rank(bits.Len64(uint64(bytes>>20))), lastRank) }

type rankKey struct{}

// WithRank returns a context under which work has a rank in every [Line].
func WithRank(ctx context.Context, rank Rank) context.Context {
	return context.WithValue(ctx, rankKey{}, min(rank, lastRank))
}

// RankIn returns the rank of the work under a context.
func RankIn(ctx context.Context) Rank {
	if rank, ok := ctx.Value(rankKey{}).(Rank); ok {
		return rank
	}
	return lastRank
}

// One part in eldestPart of the slots' time goes to whoever has waited longest, so that no job ever stops.
const eldestPart = 16

// Line lends a bounded number of slots: to the lowest [Rank] first, and within a rank in the order of arrival.
type Line struct {
	mu       sync.Mutex
	free     int64
	byRank   [lastRank + 1]list.List // of *waiter
	arrivals uint64
	waiting  int
	owed     time.Duration // to the eldest
	paying   bool          // a slot has been lent out of rank
	shared   *Line         // see [Line.Widened]
}

type waiter struct {
	arrival uint64
	rank    Rank
	place   *list.Element // nil once it has left the line
	granted chan func()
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
	w := &waiter{arrival: l.arrivals, rank: RankIn(ctx), granted: make(chan func(), 1)}
	w.place = l.byRank[w.rank].PushBack(w)
	l.arrivals, l.waiting = l.arrivals+1, l.waiting+1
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

func (l *Line) remove(w *waiter) {
	if w.place != nil {
		l.byRank[w.rank].Remove(w.place)
		w.place, l.waiting = nil, l.waiting-1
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
	return l.waiting
}

// Outranked reports whether someone waits whose rank is lower than that of the work under a context.
func (l *Line) Outranked(ctx context.Context) bool {
	l = cmp.Or(l.shared, l)
	l.mu.Lock()
	defer l.mu.Unlock()
	for rank := range RankIn(ctx) {
		if l.byRank[rank].Len() > 0 {
			return true
		}
	}
	return false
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
	if l.free == 0 || l.waiting == 0 {
		return
	}
	head := func(queue *list.List) *waiter { return queue.Front().Value.(*waiter) }
	var next, eldest *list.List
	for i := range l.byRank {
		switch queue := &l.byRank[i]; {
		case queue.Len() == 0:
		case next == nil:
			next, eldest = queue, queue
		case head(queue).arrival < head(eldest).arrival:
			eldest = queue
		}
	}
	account := func(held time.Duration) { l.owed += held / (eldestPart - 1) }
	switch {
	case next == eldest:
		account = func(time.Duration) {}
	case l.owed > 0 && !l.paying:
		next, l.paying = eldest, true
		account = func(held time.Duration) { l.owed, l.paying = l.owed-held, false }
	}
	head(next).granted <- l.take(account)
	l.remove(head(next))
}
