package store

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const mb = 1e6

// releaseRig is an idle store that is filled with history of 1,667-byte rows, and then released from it.
type releaseRig struct {
	*Store
	b      *testing.B
	random *rand.ChaCha8
	buffer *Buffer
}

func newReleaseRig(b *testing.B, fs vfs.FS) *releaseRig {
	s := must.Get(Open(Config{
		FS: fs, Dir: b.TempDir(), CacheBytes: 1 << 30, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
	}))
	b.Cleanup(func() { s.Close() })
	return &releaseRig{s, b, rand.NewChaCha8([32]byte{}), s.NewBuffer()}
}

func (r *releaseRig) keep(prefix string) {
	value := make([]byte, 1667)
	must.Get(r.random.Read(value))
	r.buffer.Set(fmt.Sprint(prefix, r.random.Uint64()), value)
	if r.buffer.Bytes() > 512<<10 {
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
		if freeing, _ := r.reclaimer.outstanding(); len(freeing) > 0 || r.Metrics().Compact.NumInProgress > 0 {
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
				r, prefix := newReleaseRig(b, vfs.Default), orders[order]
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

// scaledFS makes a store's memtables, files and levels a 32nd of their usual size, so that it has the shape of one with 32 times the data.
type scaledFS struct{ vfs.FS }

func (scaledFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 128 * minMemTableBytes, AvailBytes: 1 << 40}, nil
}

// BenchmarkReleaseOfForty reports what it costs to end 30 of 40 instants, chosen at random, and then the rest. The night has 1.08 or 10 writes a row,
// and the store is scaled down: 3 million rows stand for a production node. Run it with -benchtime 1x.
func BenchmarkReleaseOfForty(b *testing.B) {
	for _, night := range []struct {
		rows   int
		writes float64
	}{{100_000, 10}, {1_000_000, 1.08}, {3_000_000, 1.08}} {
		b.Run(fmt.Sprint("rows=", night.rows, "/writes=", night.writes), func(b *testing.B) { measureForty(b, night.rows, int(night.writes*float64(night.rows))) })
	}
}

func measureForty(b *testing.B, rows, writes int) {
	const instants, rowsPerRange = 40, 3200
	type bucket struct{ oldest, newest int }
	r, ranges := newReleaseRig(b, scaledFS{vfs.Default}), rows/rowsPerRange
	r.background.Go(func() { r.Sweep(r.running, savedParts(r.Store)) })
	part := func(of bucket, rangeNo int) statemachine.Interval {
		return partOf(of.newest*instants+of.oldest, 3*rangeNo)
	}
	firstSeer, held := make([]int, rows), make([][]bucket, ranges) // of each row's current version; by each range
	for write := range writes {
		row, newest := int(r.random.Uint64()%uint64(rows)), write*instants/writes
		if in, rangeNo := (bucket{firstSeer[row], newest}), row%ranges; in.oldest <= newest {
			if !slices.Contains(held[rangeNo], in) {
				held[rangeNo] = append(held[rangeNo], in)
				own(r.buffer, part(in, rangeNo))
			}
			r.keep(part(in, rangeNo).Start)
		}
		firstSeer[row] = newest + 1
	}
	r.finishFilling()
	for _, left := range [][]int{rand.New(r.random).Perm(instants)[:10], nil} {
		r.release(fmt.Sprint("to", len(left)), ranges, func(rangeNo int) {
			held[rangeNo] = slices.DeleteFunc(held[rangeNo], func(in bucket) bool {
				seen := slices.ContainsFunc(left, func(instant int) bool { return in.oldest <= instant && instant <= in.newest })
				if !seen {
					disown(r.buffer, part(in, rangeNo))
				}
				return !seen
			})
		})
	}
}
