package disktest

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Crashable is a disk in memory whose power can be cut while it is in use.
// Pebble's own takes its lock twice in Link, so it deadlocks if a CrashClone comes in between.
type Crashable struct {
	*vfs.MemFS
	linking sync.Mutex
}

// NewCrashable wraps a disk from [vfs.NewCrashableMem], or a clone of one.
func NewCrashable(disk *vfs.MemFS) *Crashable { return &Crashable{MemFS: disk} }

// Link implements [vfs.FS].
func (c *Crashable) Link(from, to string) error {
	c.linking.Lock()
	defer c.linking.Unlock()
	return c.MemFS.Link(from, to)
}

// CrashClone returns what a power cut would leave.
func (c *Crashable) CrashClone(cfg vfs.CrashCloneCfg) *vfs.MemFS {
	c.linking.Lock()
	defer c.linking.Unlock()
	return c.MemFS.CrashClone(cfg)
}
