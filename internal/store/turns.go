package store

import (
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/wait"
)

// turnLength is how long background work keeps a core. The kernel would leave it for 3 ms, and Go for 10.
const turnLength = 200 * time.Microsecond

// turn lets long work give way to the requests that are queued behind it. On an idle core that costs it nothing.
type turn struct {
	began time.Time
	pacer *pacer // nil for work that never rests
}

func (t *turn) endIfDue() {
	if time.Since(t.began) <= turnLength {
		return
	}
	if rest := t.pacer.restNow(); rest > 0 {
		time.Sleep(rest)
	} else {
		runtime.Gosched()
		wait.YieldThread()
	}
	t.began = time.Now()
}

// yieldingFS has flushes and compactions take turns. Their writes are the only place where they call our code.
type yieldingFS struct {
	vfs.FS
	pacer *pacer
}

func (fs yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != "pebble-compaction" && category != "pebble-memtable-flush" {
		return file, err
	}
	return &yieldingFile{File: file, turn: turn{pacer: fs.pacer}}, nil
}

func (fs yieldingFS) Unwrap() vfs.FS { return fs.FS }

type yieldingFile struct {
	vfs.File
	turn turn
}

func (f *yieldingFile) Write(p []byte) (int, error) {
	f.turn.endIfDue()
	return f.File.Write(p)
}
