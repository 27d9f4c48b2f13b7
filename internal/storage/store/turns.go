package store

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// turnLength is how long background work keeps a core before it yields. The kernel would let it run for 3 ms, and Go for 10.
const turnLength = 200 * time.Microsecond

// diskStep is the most that background work asks of the disk at once.
// A request that needs the disk may have to wait for that: 2 ms at 30 MB/s.
const diskStep = 64 << 10

const (
	// A turn that waits for the disk lasts longer, and so does its rest, up to this many times.
	mostStretch = 20
	// A step of writing takes at least this many rests. With long rests, that limits writing to 13 MB/s.
	restsPerStep = 6
)

// turn lets long work give way to the requests that are queued behind it. On an idle core, giving way costs the work nothing.
type turn struct {
	began   time.Time
	pacer   *pacer // nil for work that never rests
	awaited bool   // see [pacer.restNow]
}

func newTurn(p *pacer) turn { return turn{began: time.Now(), pacer: p} }

func (t *turn) endIfDue() {
	took := time.Since(t.began)
	if took <= turnLength {
		return
	}
	if rest := t.pacer.restNow(t.awaited); rest > 0 {
		time.Sleep(rest * min(took/turnLength, mostStretch))
	} else if !t.pacer.pressing(t.awaited) {
		wait.Yield()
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
	if err != nil || category != compactionWrites && category != flushWrites {
		return file, err
	}
	return &yieldingFile{File: file, name: name, pacer: fs.pacer, turn: newTurn(fs.pacer)}, nil
}

func (fs yieldingFS) Unwrap() vfs.FS { return fs.FS }

type yieldingFile struct {
	vfs.File
	name  string
	pacer *pacer
	turn  turn

	written, handed int64 // the disk has been handed the bytes up to there
	handedAt        time.Time
	onlySyncs       bool // the system cannot hand them over without a whole sync
}

func (f *yieldingFile) Write(p []byte) (total int, _ error) {
	for step := range slices.Chunk(p, diskStep) { // a block may hold a row of many steps
		f.turn.endIfDue()
		f.turn.awaited = f.pacer.awaitPlace(f.name)
		n, err := f.File.Write(step)
		f.written += int64(n)
		if err == nil && f.written-f.handed >= diskStep && !f.onlySyncs {
			err = f.handOver()
		}
		total += n
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// handOver gives the disk one step of bytes, once the disk has taken
// the last one. Pebble by itself would give it up to 1.5 MiB at once.
func (f *yieldingFile) handOver() (err error) {
	if !f.pacer.stepping() {
		return nil
	}
	worked := time.Since(f.turn.began)
	time.Sleep(restsPerStep*f.turn.pacer.restNow(f.turn.awaited) - time.Since(f.handedAt))
	f.handed = f.written / diskStep * diskStep
	f.handedAt = time.Now()
	f.onlySyncs, err = f.SyncTo(f.handed)
	f.turn.began = f.handedAt.Add(-worked) // waiting for room was no part of the turn
	return err
}
