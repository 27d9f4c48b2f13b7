package store

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// deepFS gives a store the least unit, so that a gigabyte has as many levels as a production node's table. It counts what is written.
type deepFS struct {
	vfs.FS
	written *atomic.Int64
}

func (deepFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 20}, nil
}

func (d deepFS) Remove(path string) error {
	if info, err := d.Stat(path); err == nil {
		d.written.Add(info.Size())
	}
	return d.FS.Remove(path)
}

// everWritten adds the files that are there to those that have been removed.
func (d deepFS) everWritten(dir string) (bytes int64) {
	for _, folder := range []string{dir, d.PathJoin(dir, "runs")} {
		names, _ := d.List(folder) // there may be no runs
		for _, name := range names {
			if info, err := d.Stat(d.PathJoin(folder, name)); err == nil && info.Mode()&fs.ModeDir == 0 {
				bytes += info.Size()
			}
		}
	}
	return bytes + d.written.Load()
}

// BenchmarkPinCost replaces whole rows at random, before and under a pin, and then reads the history.
// It counts bytes, so give it a TMPDIR in memory, and -benchtime 1x. Version 5 has no runs.
func BenchmarkPinCost(b *testing.B) {
	for _, rowBytes := range []int{1600, 128} {
		for _, version := range []base.Version{runsSince - 1, runsSince} {
			b.Run(fmt.Sprintf("bytes=%d/version=%d", rowBytes, version), func(b *testing.B) { measurePinCost(b, rowBytes, version) })
		}
	}
}

func measurePinCost(b *testing.B, rowBytes int, version base.Version) {
	const tableBytes, replicas, commitBytes = 640 << 20, 32, 64 << 10
	rows, disk, random := tableBytes/max(rowBytes, 640), deepFS{vfs.Default, new(atomic.Int64)}, rand.NewChaCha8([32]byte{})
	cfg := quietConfig(disk)
	cfg.Dir, cfg.CacheBytes, cfg.Version = disk.PathJoin(b.TempDir(), "store"), 128<<20, func() base.Version { return version }
	s := must.Get(Open(cfg))
	defer s.Close()
	var buffers [replicas]*Buffer
	for i := range buffers {
		buffers[i] = s.NewBuffer()
	}
	set := func(prefix string, row int) {
		buffer, value := buffers[row*replicas/rows], make([]byte, rowBytes)
		must.Get(random.Read(value[1:]))
		buffer.Set(fmt.Sprintf("%s%012d", prefix, row), value)
		if prefix != statemachine.RowSpace || buffer.Bytes() < commitBytes {
			return
		}
		buffer.Commit()
		for m := s.Metrics(); m.Compact.NumInProgress+m.Flush.NumInProgress > 0; m = s.Metrics() {
			time.Sleep(time.Millisecond) // as on a node with cores to spare
		}
	}
	kept := map[int]bool{}
	write := func(count int, pinned bool) (kilobytesEach float64) {
		before := disk.everWritten(cfg.Dir)
		for range count {
			row := int(random.Uint64() % uint64(rows))
			if pinned && !kept[row] {
				kept[row] = true
				set(modelBucket(0), row)
			}
			set(statemachine.RowSpace, row)
		}
		return float64(disk.everWritten(cfg.Dir)-before) / float64(count) / 1e3
	}
	for row := range rows {
		set(statemachine.RowSpace, row)
	}
	write(rows*2/5, false)
	usual := write(rows/4, false)
	pinned := write(rows/4, true)
	b.ReportMetric(usual, "KB/write")
	b.ReportMetric(pinned, "KB/pinned-write")
	b.ReportMetric(100*(pinned/usual-1), "%added")

	s.Flush()
	began, found := time.Now(), 0
	for piece := range 256 {
		view := s.View()
		view.Scan(fmt.Sprintf("%s%012d", modelBucket(0), piece*rows/256), fmt.Sprintf("%s%012d", modelBucket(0), (piece+1)*rows/256), func(_, _ []byte) bool {
			found++
			return true
		})
		view.Close()
	}
	b.ReportMetric(float64(time.Since(began).Microseconds())/float64(found), "µs/old-row")
}
