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

// fortyLayout gives the keys of a bucket, and the prefix of the one deletion that takes it when instants end oldest first.
type fortyLayout func(rangeNo, oldest, newest int) (prefix, dropped string)

func commonShelf(rangeNo, oldest, newest int) (prefix, dropped string) {
	prefix = fmt.Sprintf("h0%02d%02d%05d", newest, oldest, 3*rangeNo)
	return prefix, prefix
}

// unlessCommon keeps on the common shelf the buckets that were made with few pins, and those that the oldest instant sees.
func unlessCommon(format string) fortyLayout {
	return func(rangeNo, oldest, newest int) (prefix, dropped string) {
		if newest < 8 || oldest == 0 {
			return commonShelf(rangeNo, oldest, newest)
		}
		dropped = fmt.Sprintf(format, 3*rangeNo, newest)
		return fmt.Sprintf("%s%02d", dropped, oldest), dropped
	}
}

// BenchmarkReleaseOfForty reports what it costs to end 40 instants ten at a time, oldest first, with each order of history's
// keys. The night has 1.08 writes a row, and the store is scaled down: 3 million rows stand for a production node. Run it with -benchtime 1x.
func BenchmarkReleaseOfForty(b *testing.B) {
	layouts := map[string]fortyLayout{"range-first": unlessCommon("h1%05d%02d"), "newest-first": unlessCommon("h1%02[2]d%05[1]d"), "common": commonShelf}
	for _, rows := range []int{250_000, 1_000_000, 3_000_000} {
		for _, spread := range []float64{0.2, 1.08} { // the writes a row during which the instants are taken
			for _, layout := range []string{"range-first", "newest-first", "common"} {
				b.Run(fmt.Sprint("rows=", rows, "/spread=", spread, "/", layout), func(b *testing.B) { measureForty(b, rows, spread, layouts[layout]) })
			}
		}
	}
}

func measureForty(b *testing.B, rows int, spread float64, layout fortyLayout) {
	const instants, rowsPerRange = 40, 3200
	r, ranges := newReleaseRig(b, scaledFS{vfs.Default}), rows/rowsPerRange
	firstSeer := make([]int, rows) // of each row's current version
	for write := range int(1.08 * float64(rows)) {
		row, newest := int(r.random.Uint64()%uint64(rows)), min(int(float64(write)/float64(rows)/spread*instants), instants-1)
		if firstSeer[row] <= newest {
			prefix, _ := layout(row%ranges, firstSeer[row], newest)
			r.keep(prefix)
		}
		firstSeer[row] = newest + 1
	}
	r.finishFilling()
	for left := 10; left <= instants; left += 10 { // the oldest instant that is left
		r.release(fmt.Sprint("to", left), ranges, func(rangeNo int) {
			dropped := map[string]bool{}
			for newest := left - 10; newest < left; newest++ {
				for oldest := range newest + 1 {
					if _, prefix := layout(rangeNo, oldest, newest); !dropped[prefix] {
						dropped[prefix] = true
						r.drop(prefix)
					}
				}
			}
		})
	}
}
