package export

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// SetMaxWait shortens how long a client is kept waiting, from now on.
func (s *Service) SetMaxWait(d time.Duration) { s.maxWait.Store(&d) }

// SetReadingPieces shrinks the memory that clients share.
func (s *Service) SetReadingPieces(n int64) { s.reading = piece.NewPool(n) }

// TakeSharedPieces takes for good all the memory that large slices and whole copies may have.
func (s *Service) TakeSharedPieces() {
	for taken := true; taken; {
		taken = s.reading.TryGet() != nil
	}
	ctx, cancel := context.WithTimeout(wait.WithAssurance(context.Background(), true), 100*time.Millisecond)
	defer cancel()
	for ctx.Err() == nil {
		_, _ = s.reading.Get(ctx) // it fails once none is left
	}
}

// SetAheadPieces shrinks the memory for reading ahead.
func (s *Service) SetAheadPieces(n int64) { s.ahead = piece.NewPool(n) }

// CanReadAhead asks for a buffer as a new download would.
func (s *Service) CanReadAhead() bool {
	b := s.ahead.TryGet()
	if b != nil {
		b.Release()
	}
	return b != nil
}

// CoolCache makes the next reads come from the disk, as they would after a long time.
func (s *Service) CoolCache() {
	for _, c := range s.supplier.Caches() {
		c.Cool()
	}
}

// PruneAfter does what a sweep would if so much time passed.
func (s *Service) PruneAfter(d time.Duration) {
	s.supplier.Prune(must.Get(s.source.View()), time.Now().Add(d))
}

// StopSweeping leaves pruning to [Service.PruneAfter].
func (s *Service) StopSweeping() {
	s.stop()
	s.sweeper.Wait()
}

// FlushMetrics makes the metrics show all the work so far.
func (s *Service) FlushMetrics() { s.pacer.Flush() }

// OnRetry has a new service call note each time that a download tries again.
func (s *Service) OnRetry(note func()) { s.metrics.Retries = notedCounter{s.metrics.Retries, note} }

type notedCounter struct {
	prometheus.Counter
	note func()
}

func (c notedCounter) Inc() {
	c.note()
	c.Counter.Inc()
}

// Prepare puts the piece at an offset into the cache, as a download with some key would.
func (f *File) Prepare(ctx context.Context, offset int64, key meta.KeyID, columns bool) error {
	b := f.service.reading.TryGet()
	defer b.Release()
	_, err := f.load(ctx, must.Get(f.pieceAt(ctx, offset)), form{f.service.entitled.of(key), columns}, 0, b, true)
	return err
}

// Fillers returns how many callers are making the node's own pieces, or waiting their turn to.
func (s *Service) Fillers() int { return s.supplier.Caches()[0].Fillers() }

// HoldCores takes every slot for work on rows, until release is called.
func (s *Service) HoldCores(ctx context.Context) (release func()) {
	var held []func()
	for range render.Slots(memory.Scale{}) {
		held = append(held, must.Get(s.renderer.Cores().Enter(ctx)))
	}
	return func() {
		for _, leave := range held {
			leave()
		}
	}
}
