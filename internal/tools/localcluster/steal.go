package localcluster

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Steal stops the node for a part of every period until ctx ends, as a busy host stops a virtual machine.
// The time between two stops varies by a half either way, so that nodes do not stop in step.
func (n *Node) Steal(ctx context.Context, stop, period time.Duration, rng *rand.Rand) {
	alarm, _ := wait.NewAlarm() // without an exact timer, each stop is up to a millisecond longer
	defer alarm.Close()
	sleep := func(d time.Duration) bool {
		for end := time.Now().Add(d); ctx.Err() == nil && time.Now().Before(end); {
			alarm.Sleep(min(time.Until(end), pollInterval))
		}
		return ctx.Err() == nil
	}
	for sleep(time.Duration((0.5 + rng.Float64()) * float64(period-stop))) {
		_ = n.signal(syscall.SIGSTOP) // a node that is down has nothing to steal
		sleep(stop)
		_ = n.Resume()
	}
}
