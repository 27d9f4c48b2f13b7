package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/latency"
)

const (
	// Every key must serve again within recoveryPromise of a fault. The bench watches longer, so that it can say by how much that was missed.
	recoveryPromise, recoveryTimeout = 5 * time.Second, time.Minute
	// A range is asked anew this often, while the earlier requests go on.
	askAgainEvery = 500 * time.Millisecond
)

// disturb runs the night's disturbance, and measures how soon after each fault every range serves again.
func (w *worker) disturb(ctx context.Context) error {
	rows, err := w.rowOfEachRange(ctx)
	if err != nil {
		return fmt.Errorf("listing the ranges: %w", err)
	}
	var probes sync.WaitGroup
	defer probes.Wait()
	log := &w.seen.faults
	return w.env.Disturb(ctx, func(fault func()) {
		at := w.rec.now()
		log.note(&log.struck, at)
		fault()
		probes.Go(func() {
			w.awaitService(ctx, rows)
			log.note(&log.outages, w.rec.now()-at)
		})
	})
}

func (w *worker) rowOfEachRange(ctx context.Context) (rows []rowName, err error) {
	for _, t := range w.tables {
		ranges, err := w.client.Ranges(ctx, t.name)
		if err != nil {
			return nil, err
		}
		rows = append(rows, rowName{t.index, t.Account(0)})
		for _, r := range ranges {
			rows = append(rows, rowName{t.index, t.Account(min(t.accountsBefore(r.Start), t.Accounts()-1))})
		}
	}
	return slices.Compact(rows), nil
}

// awaitService returns once each of the rows has been both read and written, or after recoveryTimeout.
// The requests are recorded and checked like the live load's, but are in no stream's latency.
func (w *worker) awaitService(ctx context.Context, rows []rowName) {
	var waiting sync.WaitGroup
	until := func(try func(limited context.Context, answered func(error))) {
		waiting.Go(func() {
			unserved, served := context.WithTimeout(ctx, recoveryTimeout)
			defer served()
			for ; unserved.Err() == nil; _ = wait.For(unserved, askAgainEvery) {
				w.strays.Go(func() {
					limited, cancel := context.WithTimeout(ctx, w.cfg.Load.Timeout)
					defer cancel()
					try(limited, func(err error) {
						if err == nil {
							served()
						}
					})
				})
			}
		})
	}
	for _, row := range rows {
		until(func(limited context.Context, answered func(error)) {
			answered(w.read(limited, w.client, w.tables[row.table], row.id))
		})
		until(func(limited context.Context, answered func(error)) {
			w.commit(ctx, limited, w.client, []write{{ID: row.id, Table: row.table, Change: add, Value: 1}}, answered)
		})
	}
	waiting.Wait()
}

// gateDisturbance judges a night in which the bench disturbed the cluster.
func (r *Report) gateDisturbance(seen *observed) {
	if outages := seen.faults.outages; len(outages) > 0 {
		r.Outage = seconds(slices.Max(outages))
		if r.Outage >= seconds(recoveryTimeout) {
			r.Outage = latency.Infinite
		}
		r.gate("serving again", r.Outage <= seconds(recoveryPromise),
			"every range was read and written: %s after the fault (limit %.0f s)", inSeconds(r.Outage), recoveryPromise.Seconds())
	} else if seen.disturbed && len(r.Faults) == 0 {
		var failed int64
		for _, t := range r.Traffic {
			failed += t.Night.Failed
		}
		r.gate("no request failed", failed == 0, "%s failed in the night", grouped(failed))
	}
}
