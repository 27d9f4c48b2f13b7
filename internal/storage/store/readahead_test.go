package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// watchedFS notes what its tables ask of the disk.
type watchedFS struct {
	vfs.FS
	mu               sync.Mutex
	sequential       bool // one has been left to the kernel
	fetched, longest int64
	handed           []int64
}

type watchedFile struct {
	vfs.File
	fs *watchedFS
}

func (fs *watchedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, opt := range opts {
		fs.sequential = fs.sequential || opt == vfs.SequentialReadsOption && strings.HasSuffix(name, ".sst")
	}
	file, err := fs.FS.Open(name, opts...)
	return watchedFile{file, fs}, err
}

func (f watchedFile) Prefetch(_, length int64) error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.fs.fetched, f.fs.longest = f.fs.fetched+length, max(f.fs.longest, length)
	return nil
}

func (f watchedFile) SyncTo(offset int64) (bool, error) {
	f.fs.handed = append(f.fs.handed, offset)
	return false, nil
}

func TestAScanReadsAheadInSteps(t *testing.T) {
	const records, size = 700, 1000
	fs := &watchedFS{FS: vfs.NewMem()}
	s, random, value := open(t, fs), rand.NewChaCha8([32]byte{}), make([]byte, size)
	for i := range records {
		must.Get(random.Read(value))
		must.Do(s.db.Set(fmt.Appendf(nil, "r%05d", i), value, pebble.NoSync))
	}
	s.Flush()
	view := s.View()
	defer view.Close()
	must.Equal(t, "records", len(scan(view, "r", "s", records+1)), records)

	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.sequential || fs.longest > diskStep || fs.fetched < 0.9*records*size {
		t.Errorf("it read %d bytes ahead, up to %d at once, and left that to the kernel: %t", fs.fetched, fs.longest, fs.sequential)
	}
}

func TestWorkIsHandedToTheDiskInStepsWhileThereAreRequests(t *testing.T) {
	var p pacer
	fs := &watchedFS{FS: vfs.NewMem()}
	file := &yieldingFile{File: watchedFile{must.Get(fs.Create("table", "")), fs}, pacer: &p, turn: turn{pacer: &p}}
	write := func(bytes int) { must.Equal(t, "bytes written", must.Get(file.Write(make([]byte, bytes))), bytes) }
	p.set(pressure{asked: true})
	write(5 * diskStep / 2)
	p.hurrying(func() { write(diskStep) })
	p.set(pressure{asked: true, filling: true, memTables: 2})
	write(diskStep)
	p.set(pressure{asked: true, memTables: 3})
	write(diskStep)
	for _, now := range []pressure{
		{}, {asked: true, memTables: 4}, {asked: true, filling: true, memTables: 3},
		{asked: true, diskShort: true}, {asked: true, sublevels: urgentSublevels + 1},
	} {
		p.set(now)
		write(3 * diskStep)
	}
	must.Equal(t, "handed up to", fmt.Sprint(fs.handed), fmt.Sprint([]int64{diskStep, 2 * diskStep, 3 * diskStep, 4 * diskStep, 5 * diskStep}))
}
