package raftlog

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestSmallSegmentsGiveBackTheirReserves(t *testing.T) {
	const segmentBytes, sealed = 1 << 20, 5
	dir := t.TempDir()
	log := must.Get(Open(vfs.Default, dir, segmentBytes))
	for range sealed {
		must.Do(log.files.moveOn(log.Seq()))
	}
	must.Do(log.Close())

	keepsReserve := func(id segmentID) bool {
		info := must.Get(vfs.Default.Stat(log.files.path(id.fileName())))
		return info.Sys().(*syscall.Stat_t).Blocks*512 >= segmentBytes+reserve
	}
	if !keepsReserve(sealed + 1) {
		t.Skip("this file system does not preallocate")
	}
	for id := segmentID(1); id <= sealed; id++ {
		if got := keepsReserve(id); got != (id <= shortChain) {
			t.Errorf("segment %d keeps its reserve: %v", id, got)
		}
	}
	must.Do(must.Get(Open(vfs.Default, dir, segmentBytes)).Close())
}
