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

// resume guesses the cluster's time after a restart. This is the only place where the
// wall clock counts, and a new meta leader never goes by one node's guess alone.
func (c *clock) resume(epoch time.Time) {
	if !epoch.IsZero() {
		c.set(base.Time(time.Since(epoch)))
	}
}

// epoch returns when the cluster's time began, by the wall clock as it is now.
func (c *clock) epoch() time.Time { return time.Now().Round(0).Add(-time.Duration(c.now())).UTC() }
