package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

// firstEntries is how many rows the ledger has before the clients begin.
const firstEntries = 4000

func (w *workload) loadLedger() error {
	create := request{method: http.MethodPost, path: "/v1/tables", body: fmt.Appendf(nil, `{"name":%q,%s}`, w.ledger, history.LedgerColumns)}
	if call := w.insist(w.finish, create); !call.OK() {
		return fmt.Errorf("creating a table: %v", call)
	}
	if !w.appendEntries(0, firstEntries).OK() {
		return errors.New("the cluster does not take the ledger's first rows")
	}
	return nil
}

func (w *workload) appendEntries(first, count int64) history.Call {
	t := history.Txn{ID: w.serial.Add(1)}
	for i := range count {
		t.Ops = append(t.Ops, history.Op{Key: history.Key{Table: history.LedgerTable, ID: first + i}, Row: &history.Row{}})
	}
	w.record.Add(history.Event{Txn: &t})
	return w.send(t, false)
}

// appender makes the ledger grow during faults, so that its last range keeps splitting under the instants that are being read.
func (w *workload) appender(ctx context.Context, rng *rand.Rand) {
	for next := int64(firstEntries); sleep(ctx, between(rng, 0, time.Second)); {
		if count := 1 + rng.Int64N(100); !w.calm.Load() {
			w.appendEntries(next, count)
			next += count
		}
	}
}

// ledgerPartner takes copies of the ledger in every way in turn, each a while after its instant.
func (w *workload) ledgerPartner(ctx context.Context, rng *rand.Rand) {
	later := func(download func(*download)) func(history.Export) {
		return func(x history.Export) {
			if d := w.create(x, ""); d != nil {
				sleep(ctx, between(rng, 0, 3*time.Second))
				download(d)
				w.release(d, 0)
			}
		}
	}
	last := map[string][]byte{} // by format
	ways := []func(history.Export){
		later(func(d *download) { last[d.Format] = w.pullWithClient(w.finish, d, 0, nil) }),
		later(func(d *download) { w.pull(ctx, rng, d, 100*time.Millisecond) }),
		later(func(d *download) { last[d.Format] = w.pullWithClient(w.finish, d, 0, bytes.NewReader(last[d.Format])) }),
	}
	if w.command != "" {
		ways = append(ways, func(x history.Export) { w.copyWithCommand(rng, x) })
	}
	for turn := 0; sleep(ctx, between(rng, 0, time.Second)); turn++ {
		x := anyExport(rng)
		x.Table = history.LedgerTable
		ways[turn%len(ways)](x)
	}
}
