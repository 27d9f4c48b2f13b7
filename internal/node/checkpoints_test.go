package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/export"
)

// countingStore is a store that holds a number. A checkpoint has the number at the last flush.
type countingStore struct {
	*checkpoints
	t                         *testing.T
	written, flushed, flushes atomic.Int64
}

func newCountingStore(t *testing.T) *countingStore {
	s := &countingStore{t: t}
	var err error
	s.checkpoints, err = newCheckpoints(t.TempDir(), func(dir string, flush bool) (func(), error) {
		if flush {
			s.flushes.Add(1)
			s.flushed.Store(s.written.Load())
		}
		time.Sleep(50 * time.Millisecond)
		return func() {}, os.MkdirAll(filepath.Join(dir, strconv.FormatInt(s.flushed.Load(), 10)), 0o700)
	}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// need reads for a while from a checkpoint that has at least n.
func (s *countingStore) need(n int64, takes time.Duration) {
	err := s.use(s.t.Context(), func(dir string) error {
		time.Sleep(takes)
		entries, err := os.ReadDir(dir)
		if err != nil {
			return err
		}
		if has, _ := strconv.ParseInt(entries[0].Name(), 10, 64); has < n {
			return export.ErrNotHere
		}
		return nil
	})
	if err != nil {
		s.t.Errorf("reading %d: %v", n, err)
	}
}

func (s *countingStore) wantNoneLeft() {
	time.Sleep(checkpointIdle + time.Second)
	if left, err := os.ReadDir(s.dir); len(left) > 0 || err != nil {
		s.t.Errorf("checkpoints left: %v, %v", left, err)
	}
}

func TestNewInstantsShareFlushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newCountingStore(t)
		var readers sync.WaitGroup
		const instants, gap = 40, 100 * time.Millisecond
		for range instants {
			n := s.written.Add(1)
			readers.Go(func() { s.need(n, time.Millisecond) })
			time.Sleep(gap)
		}
		readers.Wait()
		if most := int64(instants*gap/flushGap) + 1; s.flushes.Load() > most {
			t.Errorf("%d flushes, want %d at most", s.flushes.Load(), most)
		}
		s.wantNoneLeft()
	})
}

func TestAnOldInstantNeedsNoFlushAndItsReaderKeepsTheFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newCountingStore(t)
		s.need(0, 2*checkpointLife)
		if s.flushes.Load() != 0 {
			t.Errorf("%d flushes", s.flushes.Load())
		}
		s.wantNoneLeft()
	})
}

func TestAStuckDiskIsNotWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, unstuck := newCountingStore(t), make(chan struct{})
		s.link = func(string, bool) (func(), error) { <-unstuck; return nil, errors.New("no room") }
		began := time.Now()
		for range 5 {
			if err := s.use(t.Context(), func(string) error { return nil }); err == nil {
				t.Error("a checkpoint that was never made was read")
			}
		}
		if waited := time.Since(began); waited != checkpointPatience {
			t.Errorf("five pieces waited for %v in all", waited)
		}
		close(unstuck)
		s.wantNoneLeft()
	})
}

func TestAShortDiskGetsItsFilesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newCountingStore(t)
		s.need(0, 0)
		s.shunned.Store(true)
		for range 10 {
			if err := s.use(t.Context(), func(string) error { return nil }); err == nil {
				t.Error("a checkpoint was read while the disk was short")
			}
			time.Sleep(50 * time.Millisecond)
		}
		if left, err := os.ReadDir(s.dir); len(left) > 0 || err != nil {
			t.Errorf("checkpoints left: %v, %v", left, err)
		}
		s.shunned.Store(false)
		s.need(0, 0)
		s.wantNoneLeft()
	})
}
