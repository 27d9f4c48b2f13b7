package ingest

import (
	"context"
	"errors"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// idleTime is how long a builder keeps an upload that gets no call, while its load goes on.
	idleTime = 5 * time.Minute
	// checkEvery is how often a builder looks whether an upload's load has ended.
	checkEvery = time.Second
	// answerTime is how long a call waits for its part to be stored. It is well within the time limits of clients and proxies.
	answerTime = 10 * time.Second
)

// upload is a part on its builder.
type upload struct {
	*Service
	id   UploadID
	load meta.LoadID
	ctx  context.Context // ends with the upload
	idle *time.Timer

	busy    chan struct{} // has a token while the fields below are in use
	rows    *builder      // nil while an attempt has it, and once the part is stored or has failed
	batches int64
	failure error
	ended   bool
	storing *attempt // the last, until a call has heard that it failed
}

// attempt is one try at storing a part.
type attempt struct {
	done chan struct{}
	err  error
}

func (s *Service) begin(ctx context.Context, c *call) error {
	view, err := s.View()
	if err == nil && view.Load(c.Load) == nil {
		view, err = s.Refresh(ctx)
	}
	if err != nil {
		return err
	}
	if view.Load(c.Load) == nil {
		return meta.ErrNoLoad(c.Load)
	}
	if err := s.checkRoom(0); err != nil {
		return err
	}
	if !s.places.TryAcquire(1) {
		return base.Errorf(base.Busy, "node %d has too many parts in progress", s.Host.Node)
	}
	life, end := context.WithCancel(s.life)
	u := &upload{
		Service: s, id: c.Upload, load: c.Load, ctx: life, idle: time.AfterFunc(idleTime, end), busy: make(chan struct{}, 1),
		rows: newBuilder(view, c.Load, *c.Begin, s.Host.Store.NewDraft()),
	}
	s.uploads.Store(u.id, u)
	go func() {
		u.awaitEnd()
		end()
		s.uploads.Delete(u.id)
		u.busy <- struct{}{}
		u.idle.Stop()
		u.dropRows()
	}()
	return nil
}

func (u *upload) awaitEnd() {
	for wait.For(u.ctx, checkEvery) == nil {
		if view, err := u.View(); err == nil && view.Load(u.load) == nil {
			return
		}
	}
}

func (u *upload) dropRows() {
	if u.rows != nil {
		u.free(u.rows)
		u.rows = nil
	}
}

func (s *Service) free(rows *builder) {
	rows.files.Discard()
	s.places.Release(1)
}

// enter waits for the upload's other calls.
func (u *upload) enter(ctx context.Context) error {
	select {
	case u.busy <- struct{}{}:
		u.idle.Reset(idleTime)
		return nil
	case <-u.ctx.Done():
		return errLost(u.id)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (u *upload) leave() { <-u.busy }

func (u *upload) add(ctx context.Context, batch int64, rows []byte) error {
	if err := u.enter(ctx); err != nil {
		return err
	}
	defer u.leave()
	switch {
	case u.failure != nil || batch < u.batches:
		return u.failure
	case u.ended:
		return base.Errorf(base.BadRequest, "the part has been finished, and takes no more rows")
	case batch > u.batches:
		return base.Errorf(base.BadRequest, "the part's next batch is number %d, not %d", u.batches, batch)
	}
	if err := u.checkRoom(int64(len(rows))); err != nil {
		return u.failIf(err)
	}
	u.batches++
	// A batch cannot be taken back, so it goes on if its client hangs up.
	return u.failIf(contain.Call(func() error {
		return u.rows.add(rows, func(cost time.Duration) error { return u.Governor.Wait(u.ctx, consumer, cost) })
	}))
}

// failIf ends the upload at an error. Unless the rows are at fault the part counts as lost, so that its client begins it again, on another node.
func (u *upload) failIf(err error) error {
	if err == nil {
		return nil
	}
	if code := base.CodeOf(err); code != base.BadRequest && code != base.TooLarge {
		err = base.Errorf(base.NotFound, "the part has been lost, so begin it again: %v", err)
	}
	u.failure = err
	u.dropRows()
	return err
}

func (u *upload) end(ctx context.Context) (stored bool, _ error) {
	a, err := u.startStoring(ctx)
	if err != nil {
		return false, err
	}
	select {
	case <-a.done:
	case <-time.After(answerTime):
		return false, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
	if a.err != nil && u.enter(ctx) == nil {
		if u.storing == a {
			u.storing = nil
		}
		u.leave()
	}
	return a.err == nil, a.err
}

// startStoring returns the attempt that is under way, or that nobody has heard the end of, or else a new one.
func (u *upload) startStoring(ctx context.Context) (*attempt, error) {
	if err := u.enter(ctx); err != nil {
		return nil, err
	}
	defer u.leave()
	if u.failure != nil || u.storing != nil {
		return u.storing, u.failure
	}
	a, rows := &attempt{done: make(chan struct{})}, u.rows
	if err := u.failIf(rows.finish()); err != nil {
		return nil, err
	}
	u.ended, u.storing, u.rows = true, a, nil // so that its files stay while they are read
	go func() {
		defer close(a.done)
		a.err = u.store(u.ctx, u.load, rows)
		if a.err != nil && u.enter(u.ctx) == nil {
			u.rows = rows
			if errors.Is(a.err, store.ErrSpoiltDraft) {
				a.err = u.failIf(a.err)
			}
			u.leave()
			return
		}
		u.free(rows)
	}()
	return a, nil
}
