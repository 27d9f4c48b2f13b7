package e2e

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
)

// BenchmarkCleanupOutOfOrder ends 40 instants in random order, beside live writes: one, then ten, ten more, and the rest.
// Each step lasts a minute, and reports when the files last shrank, and how far they then are above what is needed. Run it with -benchtime 1x.
func BenchmarkCleanupOutOfOrder(b *testing.B) {
	b.Run("close", func(b *testing.B) { endOutOfOrder(b, 800_000_000, 0.05) }) // most versions are seen by many instants
	b.Run("apart", func(b *testing.B) { endOutOfOrder(b, 80_000_000, 1) })     // most by one
}

func endOutOfOrder(b *testing.B, tableBytes int, writesPerRow float64) {
	const width, ranges, mb, watch = 1667, 24, 1e6, time.Minute
	c := newChurn(b, startCluster(b, 1), tableBytes/width, width, ranges, 0)
	var instants []instant
	for range 40 {
		instants = append(instants, c.export(client.ExportRequest{}))
		c.write(writesPerRow)
	}
	c.untilKept(instants...)
	c.rng.Shuffle(len(instants), func(i, j int) { instants[i], instants[j] = instants[j], instants[i] })
	stop := c.probe()
	defer stop()
	time.Sleep(10 * time.Second) // for the buffers to be saved
	packing := c.historyFileBytes() / float64(c.status().HistoryBytes)
	for _, count := range []int{1, 10, 10, 19} {
		began, before := time.Now(), c.historyFileBytes()
		c.end(instants[:count]...)
		instants = instants[count:]
		files, shrank := before, time.Duration(0)
		for ; time.Since(began) < watch; time.Sleep(200 * time.Millisecond) {
			if now := c.historyFileBytes(); now < files-before/500 {
				files, shrank = now, time.Since(began)
			}
		}
		b.Logf("%d ended: the files went from %.0f to %.0f MB in %.1f s, and about %.0f MB are needed",
			count, before/mb, files/mb, shrank.Seconds(), packing*float64(c.status().HistoryBytes)/mb)
	}
}
