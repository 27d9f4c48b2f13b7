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
	// seatEvery is how soon a node notices that it has been moved to other cores.
	seatEvery = 5 * time.Second
	// syncProbeEvery gives the governor a sample or two in each of its periods.
	syncProbeEvery = 50 * time.Millisecond
)

// watchSeat keeps up to date what the node uses of its machine. On an export node that shares
// a disk with live traffic it also times small syncs, which wait in the same queue as those of its neighbours' logs.
func (n *Node) watchSeat() {
	if n.folder.Role() == meta.ExportNode {
		go n.probeDisk()
	}
	for ; n.life.Err() == nil; time.Sleep(seatEvery) {
		n.seat.Store(new(n.Cores.Seat(n.Dir)))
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

// reportedSeat returns the seat of an export node, or of a storage node while that has live traffic.
func (n *Node) reportedSeat() *control.Seat {
	if n.folder.Role() == meta.StorageNode && !n.governor.Limited() {
		return nil
	}
	return (*control.Seat)(n.seat.Load())
}
