package store

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// BenchmarkRelease reports what it costs to free one of three buckets in every range, with each order of history's
// keys, and then the rest. The node has every third range of the table. Run it with -benchtime 1x.
func BenchmarkRelease(b *testing.B) {
	orders := map[string]func(rangeNo, bucket int) string{
		"range-first":  func(rangeNo, bucket int) string { return fmt.Sprintf("h%05d%d", rangeNo, bucket) },
		"bucket-first": func(rangeNo, bucket int) string { return fmt.Sprintf("h%d%05d", bucket, rangeNo) },
	}
	for _, order := range []string{"range-first", "bucket-first"} {
		for _, ranges := range []int{32, 128, 512} {
			b.Run(fmt.Sprint(order, "/ranges=", ranges), func(b *testing.B) { measureRelease(b, ranges, orders[order]) })
		}
	}
}

func measureRelease(b *testing.B, ranges int, prefix func(rangeNo, bucket int) string) {
	const buckets, recordsPerBucket, valueBytes, mb = 3, 2000, 1667, 1e6
	s := must.Get(Open(Config{
		FS: vfs.Default, Dir: b.TempDir(), CacheBytes: 1 << 30, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
	}))
	defer s.Close()
	random, buffer := rand.NewChaCha8([32]byte{}), s.NewBuffer()
	for i := range recordsPerBucket * buckets * ranges {
		value := make([]byte, valueBytes)
		must.Get(random.Read(value))
		if buffer.Set(fmt.Sprint(prefix(i%ranges*3, i/ranges%buckets), random.Uint64()), value); buffer.Bytes() > 512<<10 {
			buffer.Commit()
		}
	}
	buffer.Commit()
	s.Flush()

	// settle waits until compactions and deletions have rested for a while, and returns when the files last shrank by much.
	settle := func() (shrank time.Time) {
		size := fileBytes(s.cfg.FS, s.cfg.Dir)
		for busy := time.Now(); time.Since(busy) < 2*quietAfter; time.Sleep(100 * time.Millisecond) {
			if s.Metrics().Compact.NumInProgress > 0 {
				busy = time.Now()
			}
			if now := fileBytes(s.cfg.FS, s.cfg.Dir); now < size-mb {
				size, shrank, busy = now, time.Now(), time.Now()
			}
		}
		return shrank
	}
	release := func(name string, from, to int) {
		size, before, cpu, began := fileBytes(s.cfg.FS, s.cfg.Dir), s.Metrics().Total(), cpuTime(), time.Now()
		for r := range ranges {
			for bucket := from; bucket < to; bucket++ {
				buffer.DeleteRange(prefix(3*r, bucket), prefix(3*r, bucket)+"~")
			}
			buffer.Commit()
		}
		b.ReportMetric(settle().Sub(began).Seconds(), name+"-s")
		after := s.Metrics().Total()
		b.ReportMetric((cpuTime() - cpu).Seconds(), name+"-cpu-s")
		b.ReportMetric(float64(size-fileBytes(s.cfg.FS, s.cfg.Dir))/mb, name+"-freed-MB")
		b.ReportMetric(float64(after.TableBytesRead-before.TableBytesRead)/mb, name+"-read-MB")
		b.ReportMetric(float64(after.TableBytesCompacted-before.TableBytesCompacted)/mb, name+"-written-MB")
	}
	settle()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(fileBytes(s.cfg.FS, s.cfg.Dir))/mb, "held-MB")
	release("one", 0, 1)
	release("rest", 1, buckets)
}
