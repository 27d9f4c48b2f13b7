package upkeep

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestTheReserveGrowsWithTheNodeUpToWhatAStartNeeds(t *testing.T) {
	large, small := vfs.DiskUsage{TotalBytes: 1 << 40}, vfs.DiskUsage{TotalBytes: 512 << 20}
	must.Equal(t, "that of a new node", reserveFor(large, 0), 1<<20)
	must.Equal(t, "that of a small one", reserveFor(large, 5<<20), 8<<20)
	must.Equal(t, "that of a large one", reserveFor(large, 1<<38), 80<<20)
	must.Equal(t, "that on a small disk", reserveFor(small, 1<<28), 4<<20)
}

func TestTheReserveIsDeletedOnlyForWantOfRoom(t *testing.T) {
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	path := filepath.Join(dir, reserveName)
	must.Equal(t, "what it takes of little room", must.Get(growReserve(vfs.Default, dir, 1<<20, 1<<20)), 1<<19)
	must.Equal(t, "what it takes of more", must.Get(growReserve(vfs.Default, dir, 1<<20, 1<<30)), 1<<20)
	SpendReserve(vfs.Default, dir, log)
	info := must.Get(os.Stat(path))
	must.Equal(t, "its size", info.Size(), 1<<20)
	must.Equal(t, "whether it has the room", info.Sys().(*syscall.Stat_t).Blocks*512 >= 1<<20, true)
	SpendReserve(unreserving{vfs.Default, syscall.EDQUOT}, dir, log)
	must.Equal(t, "the files that are left", len(must.Get(os.ReadDir(dir))), 0)
}
