package store

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// BenchmarkPatches writes to a table ten times its cache, and then reads it. Of the writes, some percent replace the whole row, and the others one cell.
// It measures the second half of the writes, by when compactions should be steady: -benchtime 1x.
func BenchmarkPatches(b *testing.B) {
	for _, c := range []struct{ width, wholePercent int }{{1600, 0}, {1600, 5}, {1600, 100}, {200, 5}} {
		for _, version := range []base.Version{patchesSince - 1, patchesSince} {
			b.Run(fmt.Sprintf("width=%d/whole=%d/version=%d", c.width, c.wholePercent, version), func(b *testing.B) {
				s := must.Get(Open(Config{
					FS: vfs.Default, Dir: b.TempDir(), CacheBytes: benchTableBytes / 10, Version: func() base.Version { return version },
					Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
				}))
				defer s.Close()
				t := benchTable{rowWriter: newRowWriter(s, 1, benchTableBytes/max(c.width, 640)), width: c.width}
				for b.Loop() {
					t.measure(b, c.wholePercent)
				}
			})
		}
	}
}

const benchTableBytes = 640 << 20

type benchTable struct {
	*rowWriter
	width int
}

func (t benchTable) key(n int) string { return fmt.Sprintf("%s%09d", statemachine.RowSpace, n) }

func (t benchTable) write(key string, whole bool) {
	const saveBytes = 512 << 10
	t.versions += 3 // so that the head is only the timestamp
	next := wideRow{t.versions, []string{cellOf(key), cellOf(fmt.Sprint(t.Uint32() >> 12)), ""}}
	old := must.Get(t.buffer.TryGet(key))
	if whole {
		memo := make([]byte, 0, t.width+16)
		for len(memo) < t.width {
			memo = fmt.Appendf(memo, "%016x", t.Uint64())
		}
		next.cells[2] = cellOf(string(memo))
	} else {
		next.cells[2] = decodeWideRow(old).cells[2]
	}
	record, change := next.record(), statemachine.Change{Table: wideTable}
	if old != nil {
		change.Base, change.Old, change.New = base.Timestamp(decodeWideRow(old).version), schema.Row(old[timestampBytes:]), record[timestampBytes:]
	}
	statemachine.SetRow(t.buffer, key, record, change)
	if t.buffer.Bytes() > saveBytes {
		t.buffer.Commit()
	}
}

func (t benchTable) filesWritten() (bytes uint64) {
	for _, level := range t.store.Metrics().Levels {
		bytes += level.TableBytesFlushed + level.TableBytesCompacted
	}
	return bytes
}

func (t benchTable) measure(b *testing.B, wholePercent int) {
	timed := func(unit string, count int, work func()) {
		before := cpuTime()
		work()
		b.ReportMetric(float64((cpuTime()-before).Nanoseconds())/1e3/float64(count), unit)
	}
	for n := range t.keys {
		t.write(t.key(n), true)
	}
	writes := 2 * t.keys
	writeMany := func() {
		for range writes {
			t.write(t.key(t.IntN(t.keys)), t.IntN(100) < wholePercent)
		}
		t.buffer.Commit()
		t.store.Flush()
	}
	writeMany()
	before := t.filesWritten()
	timed("cpu-µs/write", writes, writeMany)
	b.ReportMetric(float64(t.filesWritten()-before)/1e3/float64(writes), "KB/write")
	b.ReportMetric(float64(t.store.DiskBytes(allRows.Start[0]))/1e6, "MB")

	timed("cpu-µs/cold-read", t.keys/4, func() {
		for range t.keys / 4 {
			must.Get(t.buffer.Load(t.key(t.IntN(t.keys))))
		}
	})
	timed("cpu-µs/scanned-row", t.keys, func() {
		t.buffer.Scan(allRows.Start, allRows.End, func(_, _ []byte) bool { return true })
	})
}
