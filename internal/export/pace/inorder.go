package pace

import (
	"context"

	"github.com/quarrytide/tidemark/internal/system/contain"
)

// InOrder does work on some items, on as many at once as window says, and hands the results to take in the items' order.
// It stops at the first error, and does not wait for the work that it then cancels, which may be stuck on a disk.
func InOrder[Item, Result any](
	ctx context.Context, items []Item, window func() int, work func(context.Context, Item) (Result, error), take func(Result) error,
) error {
	defer Waiting(ctx)()
	ctx, cancel := context.WithCancel(Apart(ctx))
	defer cancel()
	type job struct {
		result Result
		done   chan error
	}
	var running []*job
	for len(items) > 0 || len(running) > 0 {
		for ; len(items) > 0 && len(running) < max(1, window()); items = items[1:] {
			j, item := &job{done: make(chan error, 1)}, items[0]
			running = append(running, j)
			contain.Go(func() (err error) {
				j.result, err = work(ctx, item)
				return err
			}, func(err error) { j.done <- err })
		}
		var err error
		select {
		case err = <-running[0].done:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if err == nil {
			err = take(running[0].result)
		}
		if err != nil {
			return err
		}
		running = running[1:]
	}
	return nil
}
