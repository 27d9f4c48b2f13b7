package node

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/upkeep"
)

// settleDiskLimits fills in the default limits. The default for the cache leaves room for rows on a disk that is already partly full.
func (n *node) settleDiskLimits() error {
	disk, err := n.FS.GetDiskUsage(n.Dir)
	total, free := int64(disk.TotalBytes), int64(disk.AvailBytes)
	exports, cache := total/3, min(total/5, free/3)
	if n.folder.Role() == meta.ExportNode {
		exports, cache = total, free/3*2
	}
	n.ExportDiskBytes, n.CacheBytes = cmp.Or(n.ExportDiskBytes, exports), cmp.Or(n.CacheBytes, cache)
	return err
}

// segmentsToJoin is the room, in segments of the log, that a new store needs until it is a member. It is well within the disk guard's reserve.
const segmentsToJoin = 8

func fitsNewStore(disk vfs.DiskUsage) bool {
	return disk.AvailBytes >= segmentsToJoin*upkeep.LogSegmentBytes(disk)
}

func (n *node) hasRoomToJoin() (bool, error) {
	disk, err := n.FS.GetDiskUsage(n.Dir)
	return fitsNewStore(disk), err
}
