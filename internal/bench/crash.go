package bench

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/localcluster"
	"github.com/quarrytide/tidemark/internal/wait"
)

// Crash returns an [Env.Disturb] that kills a node some time after dusk, and restarts it once it has been down for a while.
func Crash(n *localcluster.Node, after, down time.Duration, logf func(string, ...any)) func(context.Context) error {
	return func(ctx context.Context) error {
		if err := wait.For(ctx, after); err != nil {
			return err
		}
		logf("Killing node %d", n.Number)
		n.Kill()
		if err := wait.For(ctx, down); err != nil {
			return err
		}
		logf("Restarting node %d", n.Number)
		return n.Restart(ctx)
	}
}
