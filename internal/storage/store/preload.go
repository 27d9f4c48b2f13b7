package store

import (
	"context"
	"sync"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// preloadStepBytes is how much one view reads. The rows that are written meanwhile spoil some of it.
	preloadStepBytes = 256 << 10
	// preloadShare says when preloading is worth its work: the cache is at least one part in so many of the rows' files.
	preloadShare = 2
)

// preloader fills the row cache's free room from the store's files, after a start or an import.
// A scan brings in a row for a fiftieth of what a lookup costs. It waits for a lookup, so an idle node reads nothing.
type preloader struct {
	missed chan struct{} // has a token if the cache has lacked a row

	mu   sync.Mutex
	cold []statemachine.Interval
}

func newPreloader() *preloader { return &preloader{missed: make(chan struct{}, 1)} }

// add notes rows that the database has and the cache has not seen.
func (p *preloader) add(in statemachine.Interval) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cold = append(p.cold, in)
	if len(p.cold) > maxVoids {
		p.cold = []statemachine.Interval{spaceOf(statemachine.RowSpace[0])}
	}
}

func (p *preloader) noteMiss() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.cold) > 0 {
		wait.Signal(p.missed)
	}
}

func (p *preloader) run(ctx context.Context, s *Store) {
	for {
		select {
		case <-p.missed:
		case <-ctx.Done():
			return
		}
		p.mu.Lock()
		cold := p.cold
		p.cold = nil
		p.mu.Unlock()
		if s.DiskBytes(statemachine.RowSpace[0]) > preloadShare*int64(len(s.rows.memory)) {
			continue
		}
		for _, in := range cold {
			s.preload(ctx, in)
		}
	}
}

// preload caches the rows of an interval, until the cache is full or a bad block is in the way. It takes rests as a compaction does.
func (s *Store) preload(ctx context.Context, in statemachine.Interval) {
	turn := newTurn(&s.pacer)
	for more := true; more && ctx.Err() == nil; {
		keep, read := s.rows.filler(), 0
		more = false
		view := s.View()
		_ = view.TryScan(in.Start, in.End, func(key, value []byte) bool {
			if read >= preloadStepBytes {
				in.Start, more = string(key), true
				return false
			}
			read += len(key) + len(value)
			turn.endIfDue()
			return keep(string(key), value)
		})
		view.Close()
	}
}
