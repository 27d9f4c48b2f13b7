package ration

import (
	"context"
	"os"
	"time"

	"github.com/quarrytide/tidemark/internal/wait"
)

// writeBehindAfter lets small appends gather. Left alone, the kernel would
// wait for half a minute, and then write all that it has at once, ahead of the log's syncs.
const writeBehindAfter = 3 * time.Second

// Appended says that a file has grown from an offset on. [Disk.WriteBehind] will see to it.
func (d *Disk) Appended(path string, at int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, known := d.unwritten[path]; !known && canWriteBack {
		d.unwritten[path] = at
	}
}

// WriteBehind hands the disk what has been appended to files, a step at a time, until ctx ends.
func (d *Disk) WriteBehind(ctx context.Context) {
	for wait.For(ctx, writeBehindAfter) == nil {
		d.mu.Lock()
		files := d.unwritten
		d.unwritten = map[string]int64{}
		d.mu.Unlock()
		for path, at := range files {
			d.writeRest(ctx, path, at)
		}
	}
}

// writeRest does its best: the file may be gone, and the kernel writes what it leaves.
// It sets no price, since the kernel may have written some of it already.
func (d *Disk) writeRest(ctx context.Context, path string, at int64) {
	f, err := os.Open(path)
	if err != nil {
		return
	}
	defer f.Close()
	info, err := f.Stat()
	for ; err == nil && at < info.Size(); at += Step {
		bytes := int(min(Step, info.Size()-at))
		_, err = d.Write(ctx, bytes, func() { writeBack(f, at, bytes) })
	}
}
