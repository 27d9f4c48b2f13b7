package store

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// BenchmarkUpdate does to random rows what a replica does for a transfer. Its CPU time
// includes flushes and compactions, so run it for long: -benchtime 1000000x.
func BenchmarkUpdate(b *testing.B) {
	const rows, rowsPerTxn, saveBytes = 4_000_000, 4, 512 << 10
	for _, memory := range []int64{128 << 20, 2 << 30} {
		b.Run(fmt.Sprint(memory>>20, "MiB"), func(b *testing.B) {
			s, err := Open(Config{
				FS: vfs.Default, Dir: b.TempDir(), CacheBytes: memory, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
			})
			if err != nil {
				b.Fatal(err)
			}
			defer s.Close()
			random, buffer := rand.New(rand.NewPCG(1, 0)), s.NewBuffer()
			key := func(space string, id uint64) string { return string(binary.BigEndian.AppendUint64([]byte(space), id)) }
			set := func(key string, value []byte) {
				buffer.Set(key, value)
				if buffer.Bytes() > saveBytes {
					buffer.Commit()
				}
			}
			for id := range uint64(rows) {
				set(key(statemachine.RowSpace, id), fmt.Appendf(nil, "%0100d%x", id, [4]uint64{random.Uint64(), random.Uint64(), random.Uint64(), id}))
			}

			before := cpuTime()
			for n := uint64(0); b.Loop(); n++ {
				id := random.Uint64N(rows)
				set(key(statemachine.RowSpace, id), buffer.Get(key(statemachine.RowSpace, id)))
				if n%rowsPerTxn == 0 {
					outcome := key(key(statemachine.RepeatSpace, id), n)
					if buffer.Get(outcome) != nil {
						b.Fatal("a new transaction has an outcome")
					}
					set(outcome, []byte("what became of it"))
				}
			}
			b.ReportMetric(float64(cpuTime()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
