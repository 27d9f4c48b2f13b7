package ration

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/must"
)

func TestADiskIsSlowIfItsWritesAreOrIfItKeepsStalling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDisk()
		write := func(count int, each time.Duration) {
			for range count {
				d.notePrice(float64(must.Get(d.Write(t.Context(), Step, func() { time.Sleep(each) }))) / Step)
				time.Sleep(100 * time.Millisecond)
			}
		}
		const quick, slow, stall = 200 * time.Microsecond, 2 * time.Millisecond, 100 * time.Millisecond
		must.Equal(t, "slow before any write", d.Slow(), false)
		write(timings, slow)
		must.Equal(t, "slow at 30 MB/s", d.Slow(), true)
		write(timings/3, quick)
		must.Equal(t, "slow when two writes in three have waited behind others", d.Slow(), false)
		write(timings, quick)
		write(1, stall)
		write(timings, quick)
		must.Equal(t, "slow after one stall", d.Slow(), false)
		write(1, stall)
		write(timings, quick)
		must.Equal(t, "the price after two", d.Price(), slowPrice)
		write(1, stall)
		must.Equal(t, "the price after three", d.Price(), 2*slowPrice)
		write(700, quick)
		must.Equal(t, "slow after a calm minute", d.Slow(), false)
	})
}
