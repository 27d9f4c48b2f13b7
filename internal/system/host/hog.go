package host

import (
	"context"
	"fmt"
	"os/exec"

	"golang.org/x/sync/errgroup"
)

// Hog keeps so many processes spinning on the cores until ctx ends. It plants harm that the latency gates must catch.
func (c Cores) Hog(ctx context.Context, processes int) error {
	args := c.Command("sh", "-c", `while kill -0 "$PPID"; do :; done`) // it also ends if this process is killed
	g, ctx := errgroup.WithContext(ctx)
	for range processes {
		g.Go(func() error {
			if err := exec.CommandContext(ctx, args[0], args[1:]...).Run(); err != nil && ctx.Err() == nil {
				return fmt.Errorf("the hog ended early: %w", err)
			}
			return nil
		})
	}
	return g.Wait()
}
