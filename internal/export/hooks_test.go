package export

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/meta"
	"github.com/quarrytide/tidemark/internal/must"
)

// SetMaxWait shortens how long a client is kept waiting.
func (s *Service) SetMaxWait(d time.Duration) { s.maxWait = d }

// SetReadingPieces shrinks the memory that clients share.
func (s *Service) SetReadingPieces(n int64) { s.reading = newPool(n) }

// SetAheadPieces shrinks the memory for reading ahead.
func (s *Service) SetAheadPieces(n int64) { s.ahead = newPool(n) }

// CanReadAhead asks for a buffer as a new download would.
func (s *Service) CanReadAhead() bool {
	b := s.ahead.tryGet()
	if b != nil {
		b.release()
	}
	return b != nil
}

// CoolCache makes the next reads come from the disk, as they would after a long time.
func (s *Service) CoolCache() {
	for _, c := range []*cache{s.cache, s.borrowed} {
		c.retain(func(e *entry, _ standing) bool {
			e.checked.Store(new(time.Time))
			return true
		})
		c.hot.mu.Lock()
		c.hot.recent.Purge()
		c.hot.mu.Unlock()
	}
}

// RenewChecks makes it seem that no time has passed since the cache was checked.
func (s *Service) RenewChecks() {
	s.cache.retain(func(e *entry, _ standing) bool {
		e.checked.Store(new(time.Now()))
		return true
	})
}

// PruneAfter does what a sweep would if so much time passed.
func (s *Service) PruneAfter(d time.Duration) { s.prune(must.Get(s.source.View()), time.Now().Add(d)) }

// StopSweeping leaves pruning to [Service.PruneAfter].
func (s *Service) StopSweeping() {
	s.stop()
	s.sweeper.Wait()
}

// SettleTabs makes the metrics show all the work so far.
func (s *Service) SettleTabs() {
	for w := range s.tabs {
		s.count(work(w), s.tabs[w].Swap(0))
	}
}

// BlockBytes is about how much text a block has.
const BlockBytes = blockBytes

// Prepare puts the piece at an offset into the cache, as a download with some key would.
func (f *File) Prepare(ctx context.Context, offset int64, key meta.KeyID) error {
	b := f.service.reading.tryGet()
	defer b.release()
	_, err := f.load(ctx, must.Get(f.pieceAt(ctx, offset)), f.service.entitled.of(key), 0, b, true)
	return err
}

// Await makes the service believe that it waits for many renderings from a node.
func (s *Service) Await(node base.NodeID) { s.awaited.add(node, 1000) }
