package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/export"
)

const (
	// A checkpoint keeps the files that compactions replace, so it is short-lived.
	checkpointLife = 30 * time.Second
	checkpointIdle = 3 * time.Second
	// flushGap spaces the flushes that new instants need, since each adds to the store's compactions.
	flushGap = time.Second
	// checkpointPatience is how long pieces wait for a checkpoint to be made. Their downloads pause meanwhile.
	checkpointPatience = flushGap + time.Second/2
)

// linkFunc makes a checkpoint of what the store has flushed. If follow is set it flushes first,
// and later writes reach the checkpoint too, until stop is called or for as long as they can.
type linkFunc func(dir string, follow bool) (stop func(), err error)

// checkpoints makes copies of the store for the worker, while there is something to render.
// One serves every instant. It follows the store only if an instant was too new for one that did not.
type checkpoints struct {
	dir  string
	link linkFunc
	log  *slog.Logger
	// shunned is set while the disk is short. Behind a checkpoint's links, ending a pin would free nothing.
	shunned atomic.Bool

	mu      sync.Mutex
	serial  int
	current *checkpoint // nil if there is none
	next    *checkpoint // one whose flush has not begun; it will replace current
	flushed time.Time   // when the last flush began
}

type checkpoint struct {
	dir  string
	born time.Time
	made chan struct{} // closed once err is set
	err  error

	users int // with one for being current or next; guarded by the set's mu
	used  time.Time
}

func newCheckpoints(dir string, link linkFunc, log *slog.Logger) (*checkpoints, error) {
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
		return nil, fmt.Errorf("removing old checkpoints: %w", err)
	}
	return &checkpoints{dir: dir, link: link, log: log}, nil
}

// use calls read with a checkpoint's folder. If that fails with [export.ErrNotHere],
// it calls it again with one that has all that the store had when use was called.
func (cs *checkpoints) use(ctx context.Context, read func(dir string) error) error {
	if cs.shunned.Load() {
		return errors.New("the disk has no room for a checkpoint")
	}
	err := cs.read(ctx, cs.take(&cs.current, false), read)
	if errors.Is(err, export.ErrNotHere) {
		err = cs.read(ctx, cs.take(&cs.next, true), read)
	}
	return err
}

// take returns the checkpoint in a slot, which it starts to make if that is empty.
func (cs *checkpoints) take(slot **checkpoint, follow bool) *checkpoint {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if *slot == nil {
		cs.serial++
		*slot = &checkpoint{dir: filepath.Join(cs.dir, strconv.Itoa(cs.serial)), born: time.Now(), made: make(chan struct{}), users: 1}
		go cs.keep(*slot, follow)
	}
	(*slot).users++
	return *slot
}

func (cs *checkpoints) read(ctx context.Context, c *checkpoint, read func(dir string) error) error {
	defer cs.release(c)
	if err := c.await(ctx); err != nil {
		return err
	}
	return read(c.dir)
}

func (c *checkpoint) await(ctx context.Context) error {
	ctx, cancel := context.WithDeadlineCause(ctx, c.born.Add(checkpointPatience), errors.New("the checkpoint is taking too long"))
	defer cancel()
	select {
	case <-c.made:
	case <-ctx.Done():
	}
	select {
	case <-c.made:
		return c.err
	default:
		return context.Cause(ctx)
	}
}

// keep makes a checkpoint, and holds it until it is old, idle, shunned or replaced.
func (cs *checkpoints) keep(c *checkpoint, follow bool) {
	defer cs.release(c)
	if follow {
		cs.awaitFlushTurn()
	}
	stop, err := cs.link(c.dir, follow)
	if c.err = err; err != nil {
		cs.log.Warn("cannot make a checkpoint", "error", err)
	} else {
		defer stop()
	}
	close(c.made)
	for retired := false; !retired; retired = cs.retire(c) {
		time.Sleep(checkpointIdle / 8)
	}
}

// awaitFlushTurn makes next current. Those who want something newer from now on start another.
func (cs *checkpoints) awaitFlushTurn() {
	cs.mu.Lock()
	due := cs.flushed.Add(flushGap)
	cs.mu.Unlock()
	time.Sleep(time.Until(due))
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.current, cs.next, cs.flushed = cs.next, nil, time.Now()
}

func (cs *checkpoints) retire(c *checkpoint) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	idle := c.users == 1 && time.Since(c.used) > checkpointIdle
	if cs.current == c && (c.err != nil || idle || time.Since(c.born) > checkpointLife || cs.shunned.Load()) {
		cs.current = nil
	}
	return cs.current != c
}

func (cs *checkpoints) release(c *checkpoint) {
	cs.mu.Lock()
	c.users, c.used = c.users-1, time.Now()
	unused := c.users == 0
	cs.mu.Unlock()
	if !unused {
		return
	}
	if err := os.RemoveAll(c.dir); err != nil {
		cs.log.Warn("cannot remove a checkpoint", "error", err)
	}
}
