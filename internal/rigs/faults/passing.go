package faults

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

// One transaction in passingEvery also writes to the passing table.
const passingEvery = 7

// replacer keeps deleting the passing table and creating it again, while transactions are in flight in it.
func (w *workload) replacer(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, between(rng, time.Second, 6*time.Second)) {
		if w.calm.Load() {
			continue
		}
		w.replacing.Store(true)
		w.remove("/v1/tables/" + w.passing)
		w.must(w.finish, createTable(w.passing))
	}
}

// withPassingRow adds a put in the passing table. Half of the time that comes first, and so decides the transaction.
func (w *workload) withPassingRow(t history.Txn) []history.Op {
	op := history.Op{Key: history.Key{Table: history.PassingTable, ID: t.ID}, Row: &history.Row{Writer: t.ID}}
	if w.wide && !w.calm.Load() {
		op.Row.Memo = widePassingMemo
	}
	return slices.Insert(t.Ops, int(t.ID/passingEvery%2)*len(t.Ops), op)
}

// excuse marks a 404 that a transaction may get because the passing table is missing. It also creates the table, since
// a DELETE that a paused node held up can arrive at any time, and the transaction cannot be settled without it.
func (w *workload) excuse(call history.Call, t history.Txn) history.Call {
	writesThere := slices.ContainsFunc(t.Ops, func(op history.Op) bool { return op.Table == history.PassingTable })
	if call.Code == "table_not_found" && writesThere && w.replacing.Load() && strings.Contains(call.Message, w.passing) {
		call.Code = history.TableMissing
		go w.once(w.finish, w.shuffledNodes()[0], firstTimeout, createTable(w.passing)) // a silent node must not add to the write's time
	}
	return call
}
