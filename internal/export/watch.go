package export

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// watchEvery is well under the shortest idle limit, which is a second.
const watchEvery = 200 * time.Millisecond

// watched is a request as its watch sees it. Its methods are called on the watch's goroutine.
type watched interface {
	// poll reports whether the request keeps its export from being idle.
	poll() (active bool)
	// interrupt is called when the request must stop, in case it is blocked on its client.
	interrupt()
}

// waitingClient has asked for bytes, and is waiting for the server.
type waitingClient struct{}

func (waitingClient) poll() bool { return true }
func (waitingClient) interrupt() {}

// pollingClient has asked about the export, which does not keep it alive.
type pollingClient struct{}

func (pollingClient) poll() bool { return false }
func (pollingClient) interrupt() {}

// watch follows one request, even while that is blocked. It reports activity, and cancels
// ctx when the export ends, the view goes stale, or the client has been kept waiting too long.
type watch struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	done   chan struct{}
	count  func(requests, writing int) // see [activity.count]

	started      time.Time
	waitingSince atomic.Int64 // nanoseconds after started; negative while the client sets the pace
}

func (f *File) watch(ctx context.Context, request watched) *watch {
	w := &watch{done: make(chan struct{}), started: time.Now()}
	w.ctx, w.cancel = context.WithCancelCause(f.withConsumer(ctx))
	s := f.service
	w.count = func(requests, writing int) { s.activity.count(f.export.ID, requests, writing) }
	w.count(1, 0)
	report := func() {
		if request.poll() {
			s.activity.note(f.export.ID, 0)
		}
	}
	report()
	contain.Go(func() error {
		tick := time.NewTicker(watchEvery)
		defer tick.Stop()
		for {
			select {
			case <-w.ctx.Done():
				return nil
			case <-tick.C:
			}
			report()
			if _, _, err := s.active(f.export.ID); err != nil {
				w.cancel(err)
			} else if limit := *s.maxWait.Load(); w.waited() > limit {
				w.cancel(base.Errorf(base.Unavailable, "part of the table could not be read for %v: try again", limit))
			}
		}
	}, func(err error) {
		s.logPanic(err)
		w.cancel(err)
		request.interrupt()
		close(w.done)
	})
	return w
}

// waited returns how long the client has been waiting for the server.
func (w *watch) waited() time.Duration {
	since := time.Duration(w.waitingSince.Load())
	if since < 0 {
		return 0
	}
	return time.Since(w.started) - since
}

// onClientTime runs send, during which any delay is the client's.
func (w *watch) onClientTime(send func() error) error {
	w.waitingSince.Store(-1)
	w.count(0, 1)
	err := send()
	w.count(0, -1)
	w.served()
	return err
}

// served notes that the client has just been sent something.
func (w *watch) served() { w.waitingSince.Store(int64(time.Since(w.started))) }

func (w *watch) close() {
	w.cancel(nil)
	<-w.done
	w.count(-1, 0)
}
