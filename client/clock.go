package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/boottime"
)

// freshReading is how long a reading is good enough to date an admin's change, which is compared with the times of other changes.
const freshReading = 10 * time.Second

// clusterClock follows the cluster's time, by which each attempt at a change is dated. A duplicate that is held up
// on its way is then refused. If the clock drifts, a node says so with its next answer or refusal.
type clusterClock struct{ last atomic.Pointer[reading] }

type reading struct {
	time base.Time
	at   time.Duration // by [boottime.Now]
}

// note takes the time from a node's answer, if it has one and is from our own cluster.
func (c *clusterClock) note(resp *http.Response) {
	if told := resp.Header[base.TimeHeader]; told != nil && resp.StatusCode != http.StatusUnauthorized {
		if t, ok := base.ParseTime(told[0]); ok {
			c.last.Store(&reading{t, boottime.Now()})
		}
	}
}

// date returns what to send as [base.SentHeader], or "" if the call needs no date or no node has given the time.
func (c *clusterClock) date(call *call) string {
	last := c.last.Load()
	if last == nil || !call.admin && call.repeatFor == 0 {
		return ""
	}
	return last.time.Add(boottime.Now() - last.at).Header()
}

// readClock asks a node for the time, unless one has given it lately. Any answer has it, but a proxy may answer /healthz by itself.
func (c *Client) readClock(ctx context.Context) error {
	if last := c.clock.last.Load(); last != nil && boottime.Now()-last.at < freshReading {
		return nil
	}
	_, err := c.Keys(ctx)
	return err
}
