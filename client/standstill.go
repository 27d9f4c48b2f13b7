package client

import (
	"fmt"
	"sync/atomic"
	"time"
)

// defaultWorkWait stands in for a [Config.RetryFor] of zero while the cluster answers that it is at work. Such work may wait its turn for minutes.
const defaultWorkWait = time.Hour

// standstill bounds a wait for the cluster's work. It is safe for concurrent use.
type standstill struct {
	client *Client
	since  atomic.Pointer[time.Time]
}

func (c *Client) newStandstill() *standstill {
	s := &standstill{client: c}
	s.noteProgress()
	return s
}

func (s *standstill) noteProgress() { s.since.Store(new(time.Now())) }

// check returns the error that ends the wait, if it has been too long without progress.
func (s *standstill) check(cause error) error {
	stalled := time.Since(*s.since.Load())
	if stalled > s.client.workWait {
		return gaveUp(stalled, cause)
	}
	if s.client.onStall != nil {
		s.client.onStall(cause, stalled)
	}
	return nil
}

func gaveUp(after time.Duration, cause error) error {
	return fmt.Errorf("gave up after %s: %w", after.Round(time.Millisecond), cause)
}

// watchPreparing returns a function that is shown an export again and again, and fails once that has been preparing for too long without progress.
// The figure falls when a node takes the work over, so any change is progress. Zero is not: a node that cannot learn the figure says that too.
func (c *Client) watchPreparing() func(Export) error {
	s, last := c.newStandstill(), 0.0
	return func(e Export) error {
		if e.Progress != nil && *e.Progress > 0 && *e.Progress != last {
			last = *e.Progress
			s.noteProgress()
			return nil
		}
		return s.check(&Error{Code: Unavailable, Message: fmt.Sprintf("export %s is preparing, and has not got beyond %.0f%%", e.ID, 100*last)})
	}
}
