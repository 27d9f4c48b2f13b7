package admission

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const (
	capacity = 1000 // transactions a second at one leader
	length   = 20 * time.Second
)

// model is a coordinator and its leaders on a simulated clock. A leader works through one queue at its capacity.
type model struct {
	*Writes
	began  time.Time
	serial atomic.Uint64
	delay  time.Duration // of every answer
	slower atomic.Int64  // how many more transactions' work each one costs

	mu             sync.Mutex
	busyUntil      map[base.NodeID]time.Time
	waits          map[base.NodeID][]time.Duration // of commits that ended in the second half
	refused        map[base.NodeID]int
	slowestRefusal time.Duration // in the second half
	worstWait      time.Duration
}

func runModel(t *testing.T, loads ...func(*model)) (m *model) {
	synctest.Test(t, func(*testing.T) {
		m = &model{
			Writes: NewWrites(), began: time.Now(), delay: 10 * time.Millisecond,
			busyUntil: map[base.NodeID]time.Time{}, waits: map[base.NodeID][]time.Duration{}, refused: map[base.NodeID]int{},
		}
		var all sync.WaitGroup
		for _, load := range loads {
			all.Go(func() { load(m) })
		}
		all.Wait()
		time.Sleep(time.Second)
	})
	must.Equal(t, "what is counted at the end", len(m.needing)+len(m.asked)+len(m.running)+m.ordinary, 0)
	for node, lanes := range m.lanes {
		if l := cmp.Or(append(lanes, &lane{})...); len(lanes) > 1 || l.running != 0 || len(l.queue) != 0 || m.watching {
			t.Errorf("at the end, leader %d has %d running and %d waiting, and watching is %t", node, l.running, len(l.queue), m.watching)
		}
	}
	return m
}

func (m *model) steady() bool { return time.Since(m.began) > length/2 && time.Since(m.began) <= length }

// occupy gives a leader some work, and returns how long it is until the answer.
func (m *model) occupy(node base.NodeID, work time.Duration) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.busyUntil[node] = time.Now().Add(max(time.Until(m.busyUntil[node]), 0) + work)
	return time.Until(m.busyUntil[node]) + m.delay
}

// commit sends a transaction, and again after each Retry-After, until it commits or patience has run out.
func (m *model) commit(patience time.Duration, nodes ...base.NodeID) {
	id, first := m.serial.Add(1), time.Now()
	for time.Since(first) < patience {
		sent := time.Now()
		turn, err := m.Enter(context.Background(), id, 0, spread(id, nodes...))
		if refusal, refused := errors.AsType[*base.Error](err); refused {
			m.mu.Lock()
			m.refused[nodes[0]]++
			if m.steady() {
				m.slowestRefusal = max(m.slowestRefusal, time.Since(sent))
			}
			m.mu.Unlock()
			time.Sleep(max(time.Second, refusal.RetryAfter))
			continue
		}
		for _, node := range nodes {
			round := m.occupy(node, time.Duration(1+m.slower.Load())*time.Second/capacity)
			time.Sleep(round)
			m.Answered(node, spread(id, node)[0].Range, round)
		}
		turn.Leave(true)
		m.mu.Lock()
		m.worstWait = max(m.worstWait, time.Since(first))
		if m.steady() {
			m.waits[nodes[0]] = append(m.waits[nodes[0]], time.Since(first))
		}
		m.mu.Unlock()
		return
	}
}

// spread returns one of twenty ranges on each node.
func spread(id uint64, nodes ...base.NodeID) (targets []Target) {
	for _, node := range nodes {
		targets = append(targets, Target{node, base.RangeID(100*uint64(node) + id%20)})
	}
	return targets
}

// openLoop offers a share of the capacity, and never repeats a transaction.
func openLoop(share float64, nodes ...base.NodeID) func(*model) {
	return func(m *model) {
		var all sync.WaitGroup
		for random := rand.New(rand.NewPCG(1, 2)); time.Since(m.began) < length; {
			time.Sleep(time.Duration(random.ExpFloat64() / share / capacity * float64(time.Second)))
			all.Go(func() { m.commit(time.Second, nodes...) })
		}
		all.Wait()
	}
}

func (m *model) wantBusy(t *testing.T, node base.NodeID) {
	t.Helper()
	if rate, most := float64(len(m.waits[node]))/(length/2).Seconds(), capacity/float64(1+m.slower.Load()); rate < 0.95*most {
		t.Errorf("leader %d committed %.0f a second, of %.0f", node, rate, most)
	}
}

func TestAnOverloadedLeaderStaysBusyAndTheRestAreRefusedPromptly(t *testing.T) {
	m := runModel(t, openLoop(3, 1), openLoop(0.5, 2))
	m.wantBusy(t, 1)
	if m.refused[1] == 0 || m.slowestRefusal > time.Second || slices.Max(m.waits[1]) > 1500*time.Millisecond {
		t.Errorf("%d were refused, after up to %v, and a commit took up to %v", m.refused[1], m.slowestRefusal, slices.Max(m.waits[1]))
	}
	if m.refused[2] > 0 || slices.Max(m.waits[2]) > 50*time.Millisecond {
		t.Errorf("at another leader, %d were refused, and a commit took up to %v", m.refused[2], slices.Max(m.waits[2]))
	}
}

func TestNobodyInACrowdStarves(t *testing.T) {
	const clients = 4 * capacity // so each has a turn in 4 s
	var crowd []func(*model)
	for c := range clients {
		nodes := [][]base.NodeID{{1}, {1, 2}, {1, 2, 3}}[c%3]
		crowd = append(crowd, func(m *model) {
			for time.Since(m.began) < length {
				m.commit(time.Hour, nodes...)
			}
		})
	}
	m := runModel(t, crowd...)
	m.wantBusy(t, 1)
	if m.refused[1] == 0 || m.worstWait > 12*time.Second {
		t.Errorf("%d were refused, and the worst wait was %v", m.refused[1], m.worstWait)
	}
}

func TestWhatCanBeServedIsNotRefused(t *testing.T) {
	midway := func(fault func(*model)) func(*model) {
		return func(m *model) {
			time.Sleep(length / 4)
			fault(m)
		}
	}
	slowDown := func(m *model) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.delay = 300 * time.Millisecond
	}
	for name, loads := range map[string][]func(*model){
		"a leader at 90%":          {openLoop(0.9, 1)},
		"a stall at 75%":           {openLoop(0.75, 1), midway(func(m *model) { m.occupy(1, time.Second) })},
		"a leader that slows down": {openLoop(0.75, 1), midway(slowDown)},
		// Transactions that wait for the dead one hold places at the live one too.
		"a leader that hangs": {openLoop(0.5, 1), openLoop(0.25, 2, 1), midway(func(m *model) { m.occupy(2, 3*time.Second) })},
	} {
		t.Run(name, func(t *testing.T) {
			must.Equal(t, "refusals", runModel(t, loads...).refused, map[base.NodeID]int{})
		})
	}
}

// These clients never fill the long queue, so only the time that they wait can show the overload.
func TestAFewClientsOfASwampedLeaderAreRefused(t *testing.T) {
	crowd := make([]func(*model), 500)
	for c := range crowd {
		crowd[c] = func(m *model) {
			for time.Since(m.began) < length {
				m.commit(time.Hour, 1)
				m.occupy(1, 9*time.Second/capacity) // so the leader commits a tenth of its usual rate
			}
		}
	}
	m := runModel(t, crowd...)
	if rate := float64(len(m.waits[1])) / (length / 2).Seconds(); m.refused[1] == 0 || m.slowestRefusal > MaxTurnWait+minPeriod || rate < 0.95*capacity/10 {
		t.Errorf("%d were refused, after up to %v, and %.0f a second committed", m.refused[1], m.slowestRefusal, rate)
	}
}

func TestATransactionKeepsItsAgeUntilItHasAnOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, nodes := NewWrites(), spread(0, 1)
		var waited []time.Duration
		for _, hasOutcome := range []bool{false, false, true, false} {
			turn := must.Get(w.Enter(t.Context(), 7, 0, nodes))
			waited = append(waited, turn.Waited)
			turn.Leave(hasOutcome)
			time.Sleep(time.Second)
		}
		must.Equal(t, "how long each duplicate had waited", waited, []time.Duration{0, time.Second, 2 * time.Second, 0})

		for id := range uint64(usualWindow) {
			defer must.Get(w.Enter(t.Context(), 100+id, 0, spread(id, 1))).Leave(true)
		}
		impatient, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := w.Enter(impatient, 8, 0, nodes)
		must.Equal(t, "one that hung up in the queue", base.CodeOf(err), base.Busy)
		must.Equal(t, "its next duplicate", must.Get(w.Enter(t.Context(), 8, 0, spread(0, 2))).Waited, time.Millisecond)
		time.Sleep(time.Second)
	})
}

func TestAnAgeGoesToOneDuplicateAndIsForgottenInTheEnd(t *testing.T) {
	var s seniority
	s.keep(0, 1)
	s.keep(0, 2)
	must.Equal(t, "two duplicates' times", []time.Duration{s.take(0, 8), s.take(0, 9)}, []time.Duration{1, 9})
	s.keep(0, 1)
	for id := range uint64(2 * seniorsKept) {
		s.keep(id+1, 1)
	}
	must.Equal(t, "an early one, and one of the last", []time.Duration{s.take(0, 9), s.take(seniorsKept, 9)}, []time.Duration{9, 1})
}

// stuckEvery offers transactions that need node 2, and a range on node 1 that never answers.
func stuckEvery(gap time.Duration) func(*model) {
	return func(m *model) {
		var all sync.WaitGroup
		for ; time.Since(m.began) < length; time.Sleep(gap) {
			all.Go(func() {
				id := m.serial.Add(1)
				if turn, err := m.Enter(context.Background(), id, 0, append(spread(id, 2), Target{1, 7})); err == nil {
					time.Sleep(5 * time.Second)
					turn.Leave(false)
				}
			})
		}
		all.Wait()
	}
}

func TestARangeThatIsStuckTakesNoPlacesAtAnOverloadedLeader(t *testing.T) {
	for _, gap := range []time.Duration{time.Millisecond, 20 * time.Millisecond} {
		for _, overloaded := range []base.NodeID{1, 2} {
			runModel(t, stuckEvery(gap), func(m *model) { m.slower.Store(9) }, openLoop(0.3, overloaded)).wantBusy(t, overloaded)
		}
	}
}

func TestARangeThatIsStuckTakesNoPlacesFromOthers(t *testing.T) {
	m := runModel(t, stuckEvery(time.Second/capacity), openLoop(0.5, 1), openLoop(0.5, 2))
	for _, node := range []base.NodeID{1, 2} {
		if m.refused[node] > 0 || m.worstWait > 50*time.Millisecond {
			t.Errorf("at node %d, %d others were refused, and a commit took up to %v", node, m.refused[node], m.worstWait)
		}
	}
}

func TestACrowdedRangeDoesNotHideThatAnotherLeaderIsSwamped(t *testing.T) {
	crowd := func(m *model) {
		for time.Since(m.began) < length {
			id := m.serial.Add(1)
			turn, err := m.Enter(context.Background(), id, 0, append(spread(id, 2), Target{1, 7}))
			if err != nil {
				time.Sleep(time.Second)
				continue
			}
			m.Answered(1, 7, m.delay)
			round := m.occupy(2, 10*time.Second/capacity)
			time.Sleep(round)
			m.Answered(2, spread(id, 2)[0].Range, round)
			turn.Leave(true)
			m.mu.Lock()
			if m.steady() {
				m.waits[2] = append(m.waits[2], round)
			}
			m.mu.Unlock()
		}
	}
	m := runModel(t, slices.Repeat([]func(*model){crowd}, 500)...)
	if rate, slowest := float64(len(m.waits[2]))/(length/2).Seconds(), slices.Max(m.waits[2]); slowest > 2*longestRound || rate < 0.95*capacity/10 {
		t.Errorf("the swamped leader's rounds took up to %v, and %.0f a second committed", slowest, rate)
	}
}

func TestAClientsBacklogIsServedOldestFirstAndNotRefused(t *testing.T) {
	const backlog = 3 * capacity / 2
	var served []time.Duration
	runModel(t, func(m *model) {
		var all sync.WaitGroup
		for id, nth := range rand.New(rand.NewPCG(1, 2)).Perm(backlog) {
			late := 3*time.Second + time.Duration(nth)*time.Millisecond
			all.Go(func() {
				turn, err := m.Enter(context.Background(), uint64(id), late, []Target{{1, 7}})
				if err != nil {
					return
				}
				m.mu.Lock()
				served = append(served, late)
				m.mu.Unlock()
				time.Sleep(m.occupy(1, time.Second/capacity))
				turn.Leave(true)
			})
			synctest.Wait()
		}
		all.Wait()
	})
	must.Equal(t, "served", len(served), backlog)
	queued := served[min(minWindow+usualWindow, len(served)):]
	slices.Reverse(queued)
	must.Equal(t, "whether the oldest went first", slices.IsSorted(queued), true)
}

func TestABacklogFillsNoMoreThanANodesRoom(t *testing.T) {
	runModel(t, func(m *model) {
		var all sync.WaitGroup
		var refused atomic.Int64
		for id := range uint64(2 * mostWaiting) {
			all.Go(func() {
				if turn, err := m.Enter(context.Background(), id, time.Minute, spread(id, base.NodeID(1+id%3))); err != nil {
					refused.Add(1)
				} else {
					time.Sleep(time.Millisecond)
					turn.Leave(true)
				}
			})
			synctest.Wait()
		}
		all.Wait()
		must.Equal(t, "refused", refused.Load(), mostWaiting)
	})
}
