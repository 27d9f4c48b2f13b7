package node

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/idle"
	"github.com/quarrytide/tidemark/internal/ranges"
	"github.com/quarrytide/tidemark/internal/replica"
	"github.com/quarrytide/tidemark/internal/store"
)

const (
	workerHeadroom = 192 << 20
	// An open checkpoint keeps its files on the disk, even after the node has removed them.
	closeAfter = time.Second
)

// RunWorker is the process that renders and sends a node's exports at idle priority.
// It returns when the node has gone.
func RunWorker(log *slog.Logger) error {
	shelf := &shelf{log: log, open: map[string]*openCheckpoint{}}
	jobs, err := export.NewJobServer(shelf.scan, idle.Yield)
	if err != nil {
		return err
	}
	go RelaxCollector(workerHeadroom)
	go func() {
		for range time.Tick(closeAfter) {
			shelf.closeIdle()
			jobs.Trim()
		}
	}()
	return idle.Serve(jobs.Serve)
}

// shelf holds the checkpoints that the worker has open, by folder.
type shelf struct {
	log  *slog.Logger
	mu   sync.Mutex
	open map[string]*openCheckpoint
}

type openCheckpoint struct {
	*store.Checkpoint
	users int
	used  time.Time
}

// scan is an [export.ScanFunc]. The pin, the span and the rows all come from the one view.
func (s *shelf) scan(from export.Checkpoint, ts base.Timestamp, span base.Span, read func(export.Rows) error) error {
	c, err := s.take(from.Dir)
	if err != nil {
		return err
	}
	defer s.release(c)
	scan := func(view *store.View) error {
		state := replica.SavedState(view, from.Range)
		if state == nil {
			return export.ErrNotHere
		}
		instant, ready, err := ranges.SavedAt(state, ts)
		if err != nil {
			return err
		}
		if !ready || !instant.Span.Contains(span.Start) {
			return export.ErrNotHere
		}
		span.End = min(span.End, instant.Span.End)
		return read(instant.Read(view, span))
	}
	if err := c.Read(scan); !errors.Is(err, export.ErrNotHere) {
		return err
	}
	if err := c.CatchUp(); err != nil {
		return err
	}
	return c.Read(scan)
}

func (s *shelf) take(dir string) (*openCheckpoint, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[dir] == nil {
		c, err := store.OpenCheckpoint(dir, s.log)
		if err != nil {
			return nil, err
		}
		s.open[dir] = &openCheckpoint{Checkpoint: c}
	}
	s.open[dir].users++
	return s.open[dir], nil
}

func (s *shelf) release(c *openCheckpoint) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.users, c.used = c.users-1, time.Now()
}

func (s *shelf) closeIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for dir, c := range s.open {
		if c.users > 0 || time.Since(c.used) < closeAfter {
			continue
		}
		if err := c.Close(); err != nil {
			s.log.Warn("cannot close a checkpoint", "error", err)
		}
		delete(s.open, dir)
	}
}
