package governor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/must"
)

func TestADiskIsSlowIfItsWritesAreOrIfItKeepsStalling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Governor
		write := func(count int, each time.Duration) {
			for range count {
				g.NoteDisk(64<<10, each)
				time.Sleep(100 * time.Millisecond)
			}
		}
		const quick, slow, stall = 200 * time.Microsecond, 2 * time.Millisecond, 100 * time.Millisecond
		must.Equal(t, "slow before any write", g.SlowDisk(), false)
		write(diskTimings, slow)
		must.Equal(t, "slow at 30 MB/s", g.SlowDisk(), true)
		write(diskTimings/3, quick)
		must.Equal(t, "slow when two writes in three have waited behind others", g.SlowDisk(), false)
		write(diskTimings, quick)
		write(1, stall)
		write(diskTimings, quick)
		must.Equal(t, "slow after one stall", g.SlowDisk(), false)
		write(1, stall)
		write(diskTimings, quick)
		must.Equal(t, "the price after two", g.disk.price(), slowDiskPrice)
		write(1, stall)
		must.Equal(t, "the price after three", g.disk.price(), 2*slowDiskPrice)
		write(700, quick)
		must.Equal(t, "slow after a calm minute", g.SlowDisk(), false)
	})
}
