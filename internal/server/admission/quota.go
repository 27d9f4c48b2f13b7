// Package admission bounds the work that a node takes on at once. What is over a bound is refused with [base.Busy].
package admission

import (
	"sync"
	"sync/atomic"
)

// Quota counts something up to a limit, and never waits.
type Quota struct {
	Limit int64
	used  atomic.Int64
}

// Take counts n more, unless that would pass the limit.
func (q *Quota) Take(n int64) bool {
	if q.used.Add(n) > q.Limit {
		q.Give(n)
		return false
	}
	return true
}

// Give returns n that were taken.
func (q *Quota) Give(n int64) { q.used.Add(-n) }

// Quotas counts something up to the same limit for each export or key.
type Quotas[ID comparable] struct {
	Limit int

	mu   sync.Mutex
	used map[ID]int
}

// Take counts one more for id, unless that would pass the limit.
func (q *Quotas[ID]) Take(id ID) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.used[id] >= q.Limit {
		return false
	}
	if q.used == nil {
		q.used = map[ID]int{}
	}
	q.used[id]++
	return true
}

// Give returns one that was taken for id.
func (q *Quotas[ID]) Give(id ID) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.used[id]--
	if q.used[id] == 0 {
		delete(q.used, id)
	}
}

// Used returns how much is taken.
func (q *Quota) Used() int64 { return q.used.Load() }
