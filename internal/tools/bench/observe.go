package bench

import (
	"context"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/latency"
)

// observed is what worker 0 saw of the cluster, and when each phase was.
type observed struct {
	nodes     []client.Node // as they were before the load started
	readings  []readings    // of each of those
	faults    faultLog
	disturbed bool // by the bench itself

	night         latency.Night // its phases are whole steps
	exportsEnded  time.Duration
	missingFaults int // how many that were announced did not come
}

// observe reads every node's metrics, and watches for nodes' losses if some are expected, until ctx ends.
func (w *worker) observe(ctx context.Context) {
	seen := &w.seen
	seen.readings = make([]readings, len(seen.nodes))
	var wg sync.WaitGroup
	for i, n := range seen.nodes {
		if !mayHaveKey(w.env.Cluster.URLs, n) {
			continue
		}
		wg.Go(func() {
			_ = wait.For(ctx, w.rec.step()*time.Duration(i)/time.Duration(len(seen.nodes))) // so that the scrapes do not all come at once
			seen.readings[i] = w.readNode(ctx, n.URL)
		})
		if w.cfg.Faults.Losses > 0 {
			wg.Go(func() { seen.faults.watch(ctx, w.direct, n.URL, w.rec.now) })
		}
	}
	wg.Wait()
}
