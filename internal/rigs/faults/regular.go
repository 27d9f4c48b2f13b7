package faults

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

// regularFlags keep the ranges of a regular run whole, and make its stores flush every 4 MiB.
var regularFlags = []string{"--split-bytes", "256MiB", "--memory-bytes", "32MiB"}

// A regular run begins with so many rounds of tasks, and then so many batches of entries, which make about 70 flushes of a store.
const firstRounds, firstBatches = 7, 480

// fillLimit is how long those may take after the last fault.
const fillLimit = 3 * healLimit

// keepRegular takes the place of all usual clients, whose random writes would break its patterns. It calls filled after its first rounds and batches, or a failure.
//
// Those come one after the other. On a busy machine an export node keeps no standing copy up while there is any export,
// and a flush that has rows of both tables spans the earlier ones, and so has them compacted.
func (w *workload) keepRegular(ctx context.Context, rng *rand.Rand, filled func()) {
	defer filled()
	t, e := &tasks{workload: w, name: w.tables[0] + "_tasks"}, &entries{workload: w, name: w.tables[0] + "_entries"}
	ok := t.load() && w.define(e.name, entryColumns)
	for range firstRounds {
		ok = ok && ctx.Err() == nil && t.round(rng)
	}
	ok = ok && e.grow(ctx, firstBatches)
	filled()
	for ok && ctx.Err() == nil {
		ok = t.round(rng) && e.grow(ctx, batchesPerInstant)
	}
	for len(e.held) > 0 {
		e.checkOldest()
	}
}

func (w *workload) define(table, columns string) bool {
	return w.getThrough("creating "+table, request{method: http.MethodPost, path: "/v1/tables", body: fmt.Appendf(nil, `{"name":%q,%s}`, table, columns)})
}

// putAll writes some rows in one transaction, and reports whether that got through.
func (w *workload) putAll(table string, rows [][]byte) bool {
	body := []byte(`{"ops":[`)
	for _, row := range rows {
		body = fmt.Appendf(body, `{"op":"put","table":%q,"row":%s},`, table, row)
	}
	body = append(body[:len(body)-1], "]}"...)
	what := fmt.Sprintf("writing %.40s and so on to %s", rows[0], table)
	return w.getThrough(what, request{method: http.MethodPost, path: "/v1/txn", body: body, header: w.idempotent(w.serial.Add(1))})
}

// getThrough is like must, but waits only as long as a cluster may take to heal, and keeps the body out of its complaint.
func (w *workload) getThrough(what string, r request) bool {
	ctx, cancel := context.WithTimeout(w.finish, healLimit)
	defer cancel()
	call := w.insist(ctx, r)
	if !call.OK() {
		w.complain(request{method: r.method, path: r.path, body: []byte(what)}, call)
	}
	return call.OK()
}

// compare complains of the first line in which a file differs from its model.
func (w *workload) compare(what string, got, want []byte) {
	if bytes.Equal(got, want) {
		w.record.Add(history.Event{RegularCopy: true})
		return
	}
	at := 0
	for at < min(len(got), len(want)) && got[at] == want[at] {
		at++
	}
	at = bytes.LastIndexByte(got[:at], '\n') + 1
	w.record.Complain(history.ExactInstant, "%s has %.50q in place of %.50q", what, got[at:], want[at:])
}
