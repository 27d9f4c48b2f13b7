package faults

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

// witnessCount is high enough that some witnesses are free while others wait for a range that has no leader.
const witnessCount = 64

// announce offers a transaction that has just been acknowledged to any witness that is waiting for one.
func (w *workload) announce(t history.Txn) {
	select {
	case w.acknowledged <- t:
	default:
	}
}

// witness reads a transaction's rows the moment it is acknowledged, when their commits may not be logged yet.
// It reads them again a little later, so that a read is waiting for whichever node leads them next.
func (w *workload) witness(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, between(rng, 0, 16*witnessCount*time.Second/time.Duration(w.rate))) {
		select {
		case t := <-w.acknowledged:
			w.readRows(ctx, t)
			sleep(ctx, between(rng, 0, 150*time.Millisecond))
			w.readRows(ctx, t)
		case <-ctx.Done():
		}
	}
}

func (w *workload) readRows(ctx context.Context, t history.Txn) {
	var reads sync.WaitGroup
	defer reads.Wait()
	for _, op := range t.Ops {
		if op.Table != history.PassingTable {
			reads.Go(func() { w.read(ctx, w.shuffledNodes()[0], op.Key) })
		}
	}
}
