package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// preloadStepBytes is how much one view reads. The rows that are written meanwhile spoil some of it.
	preloadStepBytes = 256 << 10
	// preloadShare says when preloading is worth its work: the cache is at least one part in so many of the rows' files.
	preloadShare = 2
	importPause  = time.Second
)

// preloader fills the row cache's free room from the store's files, after a start or an import.
// A scan brings in a row for a fiftieth of what a lookup costs. After a start it waits for a lookup, so an idle node reads nothing.
// After imports it waits only for a pause in them. Beside live traffic it would take minutes, and writes would spoil much of it.
type preloader struct {
	due     chan struct{} // has a token if the cache has lacked a row, or imports have paused
	running atomic.Bool

	mu    sync.Mutex
	cold  []statemachine.Interval
	pause *time.Timer // nil until the first import
}

func newPreloader() *preloader { return &preloader{due: make(chan struct{}, 1)} }

// add notes rows that the database has and the cache has not seen.
func (p *preloader) add(in statemachine.Interval) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cold = append(p.cold, in)
	if len(p.cold) > maxVoids {
		p.cold = []statemachine.Interval{spaceOf(statemachine.RowSpace[0])}
	}
}

// addImported is [preloader.add] for rows that have just arrived.
func (p *preloader) addImported(in statemachine.Interval) {
	p.add(in)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pause == nil {
		p.pause = time.AfterFunc(importPause, p.noteMiss)
	}
	p.pause.Reset(importPause)
}

// Preloading reports whether the row cache is being filled from the files.
func (s *Store) Preloading() bool { return s.preloader.running.Load() }

func (p *preloader) noteMiss() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.cold) > 0 {
		wait.Signal(p.due)
	}
}

func (p *preloader) run(ctx context.Context, s *Store) {
	for {
		select {
		case <-p.due:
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
		p.running.Store(true)
		for _, in := range cold {
			s.preload(ctx, in)
		}
		p.running.Store(false)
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
