package client

import (
	"cmp"
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/boottime"
)

// freshReading is how long a reading is good enough to date an admin's change, which is compared with the times of other changes.
const freshReading = 10 * time.Second

// oldestDate leaves an attempt the minute that its body may take, within [base.RequestLifetime].
const oldestDate = 20 * time.Second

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

// date returns what to send as [base.SentHeader], or "" if the call needs no date or no reading can give one.
// A commit that a stall has held up is dated when it began, so that its node serves no later ones first. That is as safe as any late duplicate.
func (c *clusterClock) date(call *call) string {
	if last := c.last.Load(); last == nil || !call.admin && (call.repeatFor == 0 || !last.canDateCommit()) {
		return ""
	}
	now := c.now()
	call.began = cmp.Or(call.began, now)
	if !call.stalled {
		return now.Header()
	}
	return min(now, max(call.began, now.Add(-oldestDate))).Header()
}

// canDateCommit is false once a date from the reading could outlast the outcome of a commit that is made now, as it would
// if the cluster has been frozen since. A node then asks for the date. An admin's change is remembered for good, and would be taken without one.
func (r *reading) canDateCommit() bool { return boottime.Now()-r.at <= base.RepeatWindow }

// now returns zero if no node has given the time.
func (c *clusterClock) now() base.Time {
	if last := c.last.Load(); last != nil {
		return last.time.Add(boottime.Now() - last.at)
	}
	return 0
}

// readClock asks a node for the time, unless one has given it lately. Any answer has it, but a proxy may answer /healthz by itself.
func (c *Client) readClock(ctx context.Context) error {
	if last := c.clock.last.Load(); last != nil && boottime.Now()-last.at < freshReading {
		return nil
	}
	_, err := c.Keys(ctx)
	return err
}
