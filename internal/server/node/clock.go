package node

import (
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/boottime"
)

// clock is a node's copy of the cluster's time. It runs on [boottime.Now] between heartbeats.
type clock struct{ offset atomic.Int64 }

func (c *clock) now() base.Time { return base.Time(c.offset.Load()).Add(boottime.Now()) }

func (c *clock) set(now base.Time) { c.offset.Store(int64(now.Add(-boottime.Now()))) }

// resume guesses the time after a restart. Only here does the wall clock count,
// and the guess is only ever one opinion among those that a new meta leader hears.
func (c *clock) resume(epoch time.Time) {
	if !epoch.IsZero() {
		c.set(base.Time(time.Since(epoch)))
	}
}

// epoch returns when the cluster's time began, by the wall clock as it is now.
func (c *clock) epoch() time.Time { return time.Now().Round(0).Add(-time.Duration(c.now())).UTC() }
