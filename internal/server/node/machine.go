package node

import (
	"cmp"
	"io"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/system/bootfile"
	"github.com/quarrytide/tidemark/internal/system/boottime"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// Machine is what a node takes from the computer that it runs on, apart from its listener and Go's timers.
// The zero value is this computer. A test gives each of several nodes in one process a machine of its own.
type Machine struct {
	FS    vfs.FS
	Dial  transport.Dialer
	Clock boottime.Clock
	Cores governor.Machine
	// FixedPace, unless it is zero, takes the place of the pace that waiting for the cores would set. It is for cores on which work takes no time.
	FixedPace time.Duration
	// Release is the last version that the installed program knows.
	Release base.Version
	// CacheDir holds the rendered pieces. They are sent with sendfile, so it is a real folder whatever FS is.
	CacheDir string
	// OpenBootFile is [bootfile.Open].
	OpenBootFile func(name string) (bootfile.File, error)
	// AtExit is given what the node leaves open when [Run] returns, since requests may still be using it. The end of a process frees that.
	AtExit func(io.Closer)
}

// fillIn gives the fields that are not set their values on this computer, for a node whose folder is dir.
func (m *Machine) fillIn(dir string) {
	m.Release = cmp.Or(m.Release, base.LatestVersion)
	m.FS = cmp.Or(m.FS, vfs.Default)
	m.Cores = cmp.Or[governor.Machine](m.Cores, governor.ThisMachine{})
	m.CacheDir = cmp.Or(m.CacheDir, filepath.Join(dir, "cache"))
	if m.OpenBootFile == nil {
		m.OpenBootFile = bootfile.Open
	}
	if m.AtExit == nil {
		m.AtExit = func(io.Closer) {}
	}
}
