package e2e

import (
	"os"
	"strconv"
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

func TestALargeReleaseOutOfOrderIsGoneWithinAMinute(t *testing.T) {
	const variable = "TIDEMARK_CLEANUP_GB"
	gigabytes, err := strconv.Atoi(os.Getenv(variable))
	if err != nil {
		t.Skipf("set %s=10 to release that many, which takes twice the room on the disk", variable)
	}
	c, instants := shuffledInstants(t, gigabytes*60_000_000, 1) // 30 of them release 17 times the table
	stop := c.probe()
	defer stop()
	time.Sleep(10 * time.Second) // for the buffers to be saved
	held := c.historyFileBytes()
	packing := held / float64(c.status().HistoryBytes)
	c.end(instants[:30]...)
	for began, last := time.Now(), held; time.Since(began) < time.Minute; time.Sleep(200 * time.Millisecond) {
		if files := c.historyFileBytes(); files < last-held/100 {
			t.Logf("after %.1f s, the files have %.0f MB of %.0f", time.Since(began).Seconds(), files/1e6, held/1e6)
			last = files
		}
	}
	// Up to a quarter of the files may stay released.
	if files, needed := c.historyFileBytes(), packing*float64(c.status().HistoryBytes); 0.75*files > needed {
		t.Errorf("after a minute, the files have %.0f MB, where %.0f are needed", files/1e6, needed/1e6)
	}
}

// shuffledInstants has one node hold 40 instants of a table, and returns them in random order.
func shuffledInstants(t testing.TB, tableBytes int, writesPerRow float64) (c *churn, instants []instant) {
	const width, ranges = 1667, 24
	c = newChurn(t, startCluster(t, 1), tableBytes/width, width, ranges, 0)
	for range 40 {
		instants = append(instants, c.export(client.ExportRequest{}))
		c.replace(writesPerRow)
	}
	c.untilKept(instants...)
	c.rng.Shuffle(len(instants), func(i, j int) { instants[i], instants[j] = instants[j], instants[i] })
	return c, instants
}

func endOutOfOrder(b *testing.B, tableBytes int, writesPerRow float64) {
	const mb, watch = 1e6, time.Minute
	c, instants := shuffledInstants(b, tableBytes, writesPerRow)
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
