package governor

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// fullMachine is never idle.
type fullMachine struct{ idleMachine }

func (fullMachine) IdleTime() (time.Duration, bool) { return 0, true }

func TestWorkFillsTheCoresOnlyIfThereIsSomeAndNoneIsIdle(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	fills := func(full bool, work time.Duration) (filled bool) {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			var machine Machine = idleMachine{since: time.Now()}
			if full {
				machine = fullMachine{}
			}
			g := Start(ctx, Config{Dedicated: true, Machine: machine})
			for range 3 * cpuPeriods {
				must.Do(g.Wait(ctx, Everyone, work))
				time.Sleep(period)
			}
			filled = g.FillsCores()
			stop()
			time.Sleep(time.Second)
		})
		return filled
	}
	must.Equal(t, "with work on full cores", fills(true, period), true)
	must.Equal(t, "with idle cores", fills(false, period), false)
	must.Equal(t, "on cores that something else fills", fills(true, 0), false)
}
