package clustertime

import (
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

const (
	tickEvery = meta.Agreement / 4
	// longestStep is the most that counts between two looks at the machine's clock. A process cannot
	// tell a pause from a leap of that clock, and one machine's leap must not shorten any lease.
	longestStep = 3 * tickEvery
)

// leaseTimers are a node's [meta.Timers]. They count only the time through which this process has run. Each method takes a reading of [boottime.Now].
type leaseTimers struct {
	mu     sync.Mutex
	timers meta.Timers
	looked time.Duration // the last reading
	ran    time.Duration
	asked  time.Duration // what ran was at the last heartbeat
	agreed bool          // that was answered, and no timer disputed the answer

	briefed time.Duration   // what ran was at the last answer
	settled time.Duration   // and at the last that no timer disputed
	saved   meta.Remainders // only [leaseTimers.save] uses it
}

// advance brings t.ran up to the present. The caller holds t.mu.
func (t *leaseTimers) advance(now time.Duration) time.Duration {
	if now > t.looked {
		t.ran, t.looked = t.ran+min(now-t.looked, longestStep), now
	}
	return t.ran
}

// hear counts on, and starts timers for any leases that the meta leader has announced.
func (t *leaseTimers) hear(now time.Duration, granted meta.Remainders) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timers.Hear(t.advance(now), granted)
}

// report returns what a heartbeat should carry, which is nothing while all is well.
func (t *leaseTimers) report(now time.Duration) meta.Remainders {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.asked = t.advance(now)
	if t.agreed {
		t.agreed = false
		return nil
	}
	return t.timers.Read(t.ran)
}

// brief takes in the catalog and the time that answered the last report.
func (t *leaseTimers) brief(now time.Duration, c *meta.Catalog, told base.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timers.KeepDisputed(t.asked, t.advance(now), c, told)
	t.briefed, t.agreed = t.ran, t.timers.Len() == 0
	if t.agreed {
		t.settled = t.ran
	}
	t.timers.HearCatalog(t.ran, c, told)
}

// unbriefed returns for how long the process has run since its last briefing, or without any.
func (t *leaseTimers) unbriefed(now time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.advance(now) - t.briefed
}

// save calls write if a lease has come or gone since the last time, or if the timers have counted a stretch that the cluster may lack.
func (t *leaseTimers) save(now time.Duration, write func(meta.Remainders) error) error {
	t.mu.Lock()
	left := t.timers.Read(t.advance(now))
	ahead := len(left) > 0 && t.ran-t.settled > meta.Agreement
	t.mu.Unlock()
	if !ahead && left.SameLeases(t.saved) {
		return nil
	}
	err := write(left)
	if err == nil {
		t.saved = left
	}
	return err
}
