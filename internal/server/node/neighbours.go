package node

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

const (
	// footprintEvery is how soon a node notices that it has been moved to other cores.
	footprintEvery = 5 * time.Second
	// syncProbeEvery gives the governor a sample or two in each of its periods.
	syncProbeEvery = 50 * time.Millisecond
)

// watchFootprint keeps up to date what the node uses of its machine. On an export node that shares
// a disk with live traffic it also times small syncs, which wait in the same queue as those of its neighbours' logs.
func (n *Node) watchFootprint() {
	if n.folder.Role() == meta.ExportNode {
		go n.probeDisk()
	}
	for ; n.life.Err() == nil; time.Sleep(footprintEvery) {
		n.footprint.Store(new(n.Cores.Footprint(n.Dir)))
	}
}

func (n *Node) probeDisk() {
	for ; n.life.Err() == nil; time.Sleep(syncProbeEvery) {
		if n.governor.Shared()&governor.SharesDisk == 0 {
			continue
		}
		began := time.Now()
		if syncByte(filepath.Join(n.Dir, "probe")) == nil { // the log and the store report a disk that fails
			n.governor.Observe(governor.Sync, time.Since(began))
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

// reportedFootprint returns the footprint of an export node, or of a storage node while that has live traffic.
func (n *Node) reportedFootprint() *control.Footprint {
	if n.folder.Role() == meta.StorageNode && !n.governor.Limited() {
		return nil
	}
	return (*control.Footprint)(n.footprint.Load())
}
