package store

import (
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
)

// setReadahead leaves compactions' reads to the kernel, unless they are paced. Other scans always go in steps.
func setReadahead(config *pebble.ReadaheadConfig, paced bool) {
	compactions := objstorageprovider.FadviseSequential
	if paced {
		compactions = objstorageprovider.SysReadahead
	}
	config.Set(compactions, objstorageprovider.SysReadahead)
}

// steppingFS has scans read ahead a step at a time, as they come to each.
// Pebble would read 256 KiB ahead, and then leave it to the kernel, which may read 16 MiB.
type steppingFS struct{ vfs.FS }

func (fs steppingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return &steppingFile{File: file}, nil
}

func (fs steppingFS) Unwrap() vfs.FS { return fs.FS }

// maxPlannedSteps bounds what abandoned scans leave behind. Forgetting a step only makes a scan read it block by block.
const maxPlannedSteps = 64

type steppingFile struct {
	vfs.File

	mu      sync.Mutex
	planned []int64 // the offsets of steps that some scan is about to reach
}

// Prefetch reads up to the start of the next step, and plans the rest.
func (f *steppingFile) Prefetch(offset, length int64) error {
	next := stepAfter(offset)
	f.mu.Lock()
	for at := next; at < offset+length; at += diskStep {
		f.planned = base.KeepLast(f.planned, maxPlannedSteps, at)
	}
	f.mu.Unlock()
	return f.File.Prefetch(offset, next-offset)
}

func (f *steppingFile) ReadAt(p []byte, offset int64) (int, error) {
	for at := stepAfter(offset - 1); at < offset+int64(len(p)); at += diskStep {
		if f.reach(at) {
			_ = f.File.Prefetch(at, diskStep) // it is only a hint
		}
	}
	return f.File.ReadAt(p, offset)
}

// reach reports whether a step was planned, and forgets it.
func (f *steppingFile) reach(at int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	before := len(f.planned)
	f.planned = slices.DeleteFunc(f.planned, func(other int64) bool { return other == at })
	return len(f.planned) < before
}

// stepAfter returns the offset of the first step that starts after an offset.
func stepAfter(offset int64) int64 { return (offset + diskStep) / diskStep * diskStep }
