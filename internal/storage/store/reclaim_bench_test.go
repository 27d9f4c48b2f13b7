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

const mb = 1e6

// releaseRig is an idle store that is filled with history of 1,667-byte rows, and then released from it.
type releaseRig struct {
	*Store
	b      *testing.B
	random *rand.ChaCha8
	buffer *Buffer
}

func newReleaseRig(b *testing.B) *releaseRig {
	s := must.Get(Open(Config{
		FS: vfs.Default, Dir: b.TempDir(), CacheBytes: 1 << 30, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
	}))
	b.Cleanup(func() { s.Close() })
	return &releaseRig{s, b, rand.NewChaCha8([32]byte{}), s.NewBuffer()}
}

func (r *releaseRig) keep(prefix string) {
	value := make([]byte, 1667)
	must.Get(r.random.Read(value))
	if r.buffer.Set(fmt.Sprint(prefix, r.random.Uint64()), value); r.buffer.Bytes() > 512<<10 {
		r.buffer.Commit()
	}
}

func (r *releaseRig) finishFilling() {
	r.buffer.Commit()
	r.Flush()
	r.settle()
	r.b.ReportMetric(0, "ns/op")
	r.b.ReportMetric(float64(fileBytes(r.cfg.FS, r.cfg.Dir))/mb, "held-MB")
}

// settle waits until compactions and deletions have rested for a while, and returns when the files last shrank by much.
func (r *releaseRig) settle() (shrank time.Time) {
	size, shrank := fileBytes(r.cfg.FS, r.cfg.Dir), time.Now()
	for busy := time.Now(); time.Since(busy) < 2*quietAfter; time.Sleep(100 * time.Millisecond) {
		if r.Metrics().Compact.NumInProgress > 0 {
			busy = time.Now()
		}
		if now := fileBytes(r.cfg.FS, r.cfg.Dir); now < size-mb {
			size, shrank, busy = now, time.Now(), time.Now()
		}
	}
	return shrank
}

// release has each range make its deletions, and reports what it costs to give their room back.
func (r *releaseRig) release(name string, ranges int, deleteIn func(rangeNo int)) {
	size, before, cpu, began := fileBytes(r.cfg.FS, r.cfg.Dir), r.Metrics().Total(), cpuTime(), time.Now()
	for rangeNo := range ranges {
		deleteIn(rangeNo)
		r.buffer.Commit()
	}
	r.b.ReportMetric(r.settle().Sub(began).Seconds(), name+"-s")
	after := r.Metrics().Total()
	r.b.ReportMetric((cpuTime() - cpu).Seconds(), name+"-cpu-s")
	r.b.ReportMetric(float64(size-fileBytes(r.cfg.FS, r.cfg.Dir))/mb, name+"-freed-MB")
	r.b.ReportMetric(float64(after.TableBytesRead-before.TableBytesRead)/mb, name+"-read-MB")
	r.b.ReportMetric(float64(after.TableBytesCompacted-before.TableBytesCompacted)/mb, name+"-written-MB")
}

func (r *releaseRig) drop(prefix string) { r.buffer.DeleteRange(prefix, prefix+"~") }

// BenchmarkRelease reports what it costs to free one of three buckets in every range, with each order of history's
// keys, and then the rest. The node has every third range of the table. Run it with -benchtime 1x.
func BenchmarkRelease(b *testing.B) {
	const buckets, recordsPerBucket = 3, 2000
	orders := map[string]func(rangeNo, bucket int) string{
		"range-first":  func(rangeNo, bucket int) string { return fmt.Sprintf("h%05d%d", 3*rangeNo, bucket) },
		"bucket-first": func(rangeNo, bucket int) string { return fmt.Sprintf("h%d%05d", bucket, 3*rangeNo) },
	}
	for _, order := range []string{"range-first", "bucket-first"} {
		for _, ranges := range []int{32, 128, 512} {
			b.Run(fmt.Sprint(order, "/ranges=", ranges), func(b *testing.B) {
				r, prefix := newReleaseRig(b), orders[order]
				for i := range recordsPerBucket * buckets * ranges {
					r.keep(prefix(i%ranges, i/ranges%buckets))
				}
				r.finishFilling()
				r.release("one", ranges, func(rangeNo int) { r.drop(prefix(rangeNo, 0)) })
				r.release("rest", ranges, func(rangeNo int) { r.drop(prefix(rangeNo, 1)); r.drop(prefix(rangeNo, 2)) })
			})
		}
	}
}

// BenchmarkReleaseOfForty reports what it costs to end 40 instants ten at a time, oldest first, under each rule for which
// buckets lie together whatever their range. The night has 1.08 writes a row. Run it with -benchtime 1x.
func BenchmarkReleaseOfForty(b *testing.B) {
	rules := map[string]func(oldest, newest int) bool{
		"few-pins":        func(_, newest int) bool { return newest < 8 },
		"few-pins-or-old": func(oldest, newest int) bool { return newest < 8 || oldest == 0 },
		"all":             func(_, _ int) bool { return true },
	}
	for _, spread := range []float64{0.2, 1.08} { // the writes a row during which the instants are taken
		for _, rule := range []string{"few-pins", "few-pins-or-old", "all"} {
			b.Run(fmt.Sprint("spread=", spread, "/", rule), func(b *testing.B) { measureForty(b, spread, rules[rule]) })
		}
	}
}

func measureForty(b *testing.B, spread float64, shared func(oldest, newest int) bool) {
	const instants, ranges, rows = 40, 20, 2_000_000
	r := newReleaseRig(b)
	prefix := func(rangeNo, oldest, newest int) string {
		if shared(oldest, newest) {
			return fmt.Sprintf("h0%02d%02d%05d", newest, oldest, 3*rangeNo)
		}
		return fmt.Sprintf("h1%05d%02d%02d", 3*rangeNo, newest, oldest)
	}
	firstSeer := make([]int, rows) // of each row's current version
	for write := range int(1.08 * rows) {
		row, newest := r.random.Uint64()%rows, min(int(float64(write)/rows/spread*instants), instants-1)
		if firstSeer[row] <= newest {
			r.keep(prefix(int(row%ranges), firstSeer[row], newest))
		}
		firstSeer[row] = newest + 1
	}
	r.finishFilling()
	for left := 10; left <= instants; left += 10 { // the oldest instant that is left
		r.release(fmt.Sprint("to", left), ranges, func(rangeNo int) {
			r.buffer.DeleteRange(fmt.Sprintf("h1%05d%02d", 3*rangeNo, left-10), fmt.Sprintf("h1%05d%02d", 3*rangeNo, left))
			for newest := left - 10; newest < left; newest++ {
				for oldest := range newest + 1 {
					if shared(oldest, newest) {
						r.drop(prefix(rangeNo, oldest, newest))
					}
				}
			}
		})
	}
}
