// Package footprint watches which cores and which disk a node uses, so that an export node can make way for the storage nodes that share them.
package footprint

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// Config says which node a [Watcher] looks at.
type Config struct {
	Role     meta.NodeRole
	Dir      string
	Machine  governor.Machine
	Governor Governor
}

// Governor is the part of a [governor.Governor] that a [Watcher] uses.
type Governor interface {
	Limited() bool
	Shared() governor.Sharing
	Observe(governor.Signal, time.Duration)
}

// Watcher has a node's latest [governor.Footprint].
type Watcher struct {
	cfg       Config
	footprint atomic.Pointer[governor.Footprint]
}

// New returns a watcher that knows nothing until it runs.
func New(cfg Config) *Watcher { return &Watcher{cfg: cfg} }

const (
	// footprintEvery is how soon a node notices that it has been moved to other cores.
	footprintEvery = 5 * time.Second
	// syncProbeEvery gives the governor a sample or two in each of its periods.
	syncProbeEvery = 50 * time.Millisecond
)

// Run keeps up to date what the node uses of its machine. On an export node that shares
// a disk with live traffic it also times small syncs, which wait in the same queue as those of its neighbours' logs.
func (w *Watcher) Run(ctx context.Context) {
	if w.cfg.Role == meta.ExportNode {
		go w.probeDisk(ctx)
	}
	for ; ctx.Err() == nil; time.Sleep(footprintEvery) {
		w.footprint.Store(new(w.cfg.Machine.Footprint(w.cfg.Dir)))
	}
}

func (w *Watcher) probeDisk(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(syncProbeEvery) {
		if w.cfg.Governor.Shared()&governor.SharesDisk == 0 {
			continue
		}
		began := time.Now()
		if syncByte(filepath.Join(w.cfg.Dir, "probe")) == nil { // the log and the store report a disk that fails
			w.cfg.Governor.Observe(governor.Sync, time.Since(began))
		}
	}
}

func syncByte(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|syscall.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.Close())
}

// Report returns the footprint of an export node, or of a storage node while that has live traffic.
func (w *Watcher) Report() *control.Footprint {
	if w.cfg.Role == meta.StorageNode && !w.cfg.Governor.Limited() {
		return nil
	}
	return (*control.Footprint)(w.footprint.Load())
}
