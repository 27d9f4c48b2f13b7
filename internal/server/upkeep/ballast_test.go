package upkeep

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// unreserving is a file system that reserves nothing, whatever it answers.
type unreserving struct {
	vfs.FS
	answer error
}

type unreservingFile struct {
	vfs.File
	answer error
}

func (fs unreserving) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return unreservingFile{file, fs.answer}, err
}

func (f unreservingFile) Preallocate(int64, int64) error { return f.answer }

func TestBallastTakesRoomThoughTheFileSystemReservesNone(t *testing.T) {
	for name, fs := range map[string]vfs.FS{
		"it reserves": vfs.Default,
		"it cannot":   unreserving{vfs.Default, syscall.EOPNOTSUPP},
		"it pretends": unreserving{vfs.Default, nil},
	} {
		var b ballast
		must.Equal(t, name+": the error", b.resize(fs, filepath.Join(t.TempDir(), "ballast"), ballastStep), nil)
		must.Equal(t, name+": it has the room", must.Get(b.files[0].Stat()).Sys().(*syscall.Stat_t).Blocks*512 >= ballastStep, true)
		b.shrinkTo(0)
	}
}
