package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
)

// cutOff is the named snapshot that all partners take. The zero value lets each export have its own instant.
type cutOff struct {
	name  string
	floor base.Timestamp // the newest that worker 0 had seen acknowledged when it asked
}

// runPartners returns once the partners of all workers are done.
func (w *worker) runPartners(ctx context.Context, partners []*partner) (err error) {
	var at cutOff
	if w.cfg.Partners.OneInstant && !w.cfg.isControl() {
		number, err := w.team.barrier(rand.Int64())
		if err != nil {
			return err
		}
		at.name = fmt.Sprintf("bench-%x", number)
	}
	if at.name != "" && w.index == 0 {
		at.floor = w.rec.newestAcked()
		if _, err := w.client.CreateSnapshot(ctx, client.SnapshotRequest{Name: at.name, Tables: w.tableNames()}); err != nil {
			return fmt.Errorf("taking the night's snapshot: %w", err)
		}
		defer func() {
			ctx, cancel := tidyContext(ctx)
			defer cancel()
			err = errors.Join(err, w.client.DeleteSnapshot(ctx, at.name))
		}()
	}
	if at.name != "" {
		floor, err := w.team.barrier(int64(at.floor))
		if err != nil {
			return err
		}
		at.floor = base.Timestamp(floor)
	}
	var pulls sync.WaitGroup
	for _, p := range partners {
		pulls.Go(func() { p.run(ctx, at) })
	}
	pulls.Wait()
	_, err = w.team.barrier(0)
	return err
}

func (w *worker) tableNames() (names []string) {
	for _, t := range w.tables {
		names = append(names, t.name)
	}
	return names
}
