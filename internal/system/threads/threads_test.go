package threads

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// keepingSpareThreads gives a test a function that reads for some periods, and then returns the number of spare threads.
func keepingSpareThreads(t *testing.T, test func(t *testing.T, read func(periods int, each time.Duration) int)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		defer setSpare(false)
		cores := Cores()
		go KeepSpare(ctx, slog.New(slog.DiscardHandler))
		time.Sleep(period / 2)
		test(t, func(periods int, each time.Duration) int {
			for range periods {
				for range 1000 * cores {
					NoteRead(each)
				}
				time.Sleep(period)
			}
			must.Equal(t, "cores", Cores(), cores)
			return runtime.GOMAXPROCS(0) - cores
		})
	})
}

const fromCache, fromDisk = leastDiskWait - 1, 200 * time.Microsecond

func TestAProcessHasSpareThreadsWhileItWaitsForTheDisk(t *testing.T) {
	if os.Getenv("GOMAXPROCS") != "" || runtime.GOMAXPROCS(0) != runtime.NumCPU() {
		t.Skip("the threads of this process are limited")
	}
	keepingSpareThreads(t, func(t *testing.T, read func(int, time.Duration) int) {
		most := min(Cores(), mostSpare)
		must.Equal(t, "with reads from the kernel's cache", read(10, fromCache), 0)
		must.Equal(t, "after a long stall", read(periodsToAdd-1, time.Second), 0)
		must.Equal(t, "once that is over", read(1, fromCache), 0)
		must.Equal(t, "with reads from the disk", read(periodsToAdd, fromDisk), most)
		must.Equal(t, "in a lull", read(periodsToRemove-1, fromCache), most)
		must.Equal(t, "with more such reads", read(10, fromDisk), most)
		must.Equal(t, "long after the last", read(periodsToRemove, fromCache), 0)
	})
}

func TestALimitOnThreadsIsKept(t *testing.T) {
	check := func(t *testing.T, read func(int, time.Duration) int) {
		must.Equal(t, "spare threads while it waits", read(10, fromDisk), 0)
		must.Equal(t, "and afterwards", read(periodsToRemove, fromCache), 0)
	}
	t.Run("the operator's", func(t *testing.T) {
		t.Setenv("GOMAXPROCS", "4")
		keepingSpareThreads(t, check)
	})
	t.Run("a quota's", func(t *testing.T) {
		if runtime.NumCPU() == 1 {
			t.Skip("no quota is below one core")
		}
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
		keepingSpareThreads(t, check)
	})
}
