package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

// repeatWindow stays inside the ten minutes for which an outcome is remembered.
const repeatWindow = 5 * time.Minute

func account(table int, slot int64) history.Key {
	return history.Key{Table: table, ID: slot * slotWidth}
}

func (w *workload) anyAccount(rng *rand.Rand) history.Key {
	if rng.IntN(4) == 0 {
		return account(0, hotSlot)
	}
	return account(rng.IntN(tableCount), rng.Int64N(slots/w.stride)*w.stride)
}

func anyRegister(rng *rand.Rand) history.Key {
	key := account(rng.IntN(tableCount), rng.Int64N(slots/registerGap)*registerGap)
	key.ID++
	return key
}

// receipt returns a transaction's own key in the slot of another.
func receipt(beside history.Key, txn int64) history.Key {
	return history.Key{Table: beside.Table, ID: beside.ID - beside.ID%slotWidth + 1 + txn}
}

// sender repeats a transaction until it is settled. A fickle sender instead
// gives up after a refusal, unless an earlier attempt is in doubt.
type sender func(t history.Txn, fickle bool) history.Call

func (w *workload) writer(ctx context.Context, rng *rand.Rand) { w.keepWriting(ctx, rng, w.send) }

// crowdWriter is a writer that rests between faults. It waits long for each answer, or it would hang up before it could be refused.
func (w *workload) crowdWriter(ctx context.Context, rng *rand.Rand) {
	for w.restBetweenWrites(ctx, rng) {
		if !w.calm.Load() {
			w.write(ctx, rng, func(t history.Txn, fickle bool) history.Call {
				return w.sendWaiting(t, fickle, func(string, time.Duration) time.Duration { return maxTimeout })
			})
		}
	}
}

func (w *workload) keepWriting(ctx context.Context, rng *rand.Rand, send sender) {
	for w.restBetweenWrites(ctx, rng) {
		w.write(ctx, rng, send)
	}
}

func (w *workload) restBetweenWrites(ctx context.Context, rng *rand.Rand) bool {
	return sleep(ctx, between(rng, 0, 2*writerCount*time.Second/time.Duration(w.rate)))
}

func (w *workload) write(ctx context.Context, rng *rand.Rand, send sender) {
	t := w.invent(ctx, rng)
	w.record.Add(history.Event{Txn: &t})
	var twin sync.WaitGroup
	twinned := rng.IntN(20) == 0 // an impatient client sends it twice at once
	if twinned {
		twin.Go(func() { send(t, false) })
	}
	call := send(t, !twinned && rng.IntN(3) == 0)
	if call.OK() {
		w.announce(t)
	}
	if call.Final() {
		w.settled.add(settledTxn{t, time.Now(), send})
	}
	twin.Wait()
}

// invent returns a transaction of one to five operations, within a range or across ranges and tables.
func (w *workload) invent(ctx context.Context, rng *rand.Rand) history.Txn {
	t := history.Txn{ID: w.serial.Add(1)}
	for range 1 + rng.IntN(2)*rng.IntN(4) {
		op := history.Op{Key: w.anyAccount(rng), Delta: anyDelta(rng)}
		if rng.IntN(3) == 0 {
			op = w.registerOp(ctx, rng, t.ID)
		}
		if !slices.ContainsFunc(t.Ops, func(o history.Op) bool { return o.Key == op.Key }) {
			t.Ops = append(t.Ops, op)
		}
	}
	if t.ID%updateEvery == 0 && !w.early {
		t.Ops = w.withUpdate(t, rng)
	}
	if rng.IntN(3) == 0 {
		t.Ops = append(t.Ops, history.Op{Key: receipt(t.Ops[0].Key, t.ID), Row: &history.Row{Writer: t.ID}})
	}
	if t.ID%passingEvery == 0 {
		t.Ops = w.withPassingRow(t)
	}
	return t
}

// updateEvery says which transactions have an update besides their other operations.
const updateEvery = 5

// withUpdate adds an update of an account, whose adds it must not disturb, or at times of a register, which may be absent.
func (w *workload) withUpdate(t history.Txn, rng *rand.Rand) []history.Op {
	op := history.Op{Key: w.anyAccount(rng), Set: &history.Row{Writer: t.ID, Memo: history.Memo(rng.IntN(history.Memos))}}
	if rng.IntN(4) == 0 {
		op.Key = anyRegister(rng)
	}
	if slices.ContainsFunc(t.Ops, func(o history.Op) bool { return o.Key == op.Key }) {
		return t.Ops
	}
	return append(t.Ops, op)
}

func anyDelta(rng *rand.Rand) int64 { return (1 + rng.Int64N(100)) * (2*rng.Int64N(2) - 1) }

func (w *workload) registerOp(ctx context.Context, rng *rand.Rand, txn int64) history.Op {
	op := history.Op{Key: anyRegister(rng)}
	switch kind := rng.IntN(10); {
	case kind < 5:
		op.Row = &history.Row{Balance: rng.Int64N(1000), Writer: txn, Memo: history.Memo(rng.IntN(history.Memos))}
		if kind == 0 {
			op.Row.Balance = math.MaxInt64 - rng.Int64N(50)
		}
	case kind < 9:
		op.Delta = anyDelta(rng)
	}
	if rng.IntN(3) == 0 {
		op.IfVersion = new(w.read(ctx, w.shuffledNodes()[0], op.Key))
	}
	return op
}

// send is the [sender] that makes plain requests.
func (w *workload) send(t history.Txn, fickle bool) history.Call {
	return w.sendWaiting(t, fickle, func(_ string, usual time.Duration) time.Duration { return usual })
}

func (w *workload) sendWaiting(t history.Txn, fickle bool, timeoutAt func(node string, usual time.Duration) time.Duration) (call history.Call) {
	body := []byte(`{"ops":[`)
	for _, op := range t.Ops {
		body = append(op.AppendJSON(body, w.tableName(op.Table)), ',')
	}
	body = append(body[:len(body)-1], "]}"...)
	for node, timeout := range w.rounds(w.finish) {
		var answer struct {
			TS uint64 `json:"ts,string"`
		}
		call = w.once(w.finish, node, timeoutAt(node, timeout), request{method: http.MethodPost, path: "/v1/txn", body: body, header: w.idempotent(t.ID), into: &answer})
		call = w.excuse(call, t)
		w.record.Add(history.Event{Attempt: &history.Attempt{Call: call, Txn: t.ID, TS: answer.TS}})
		fickle = fickle && call.Refused()
		if fickle || call.Final() {
			break
		}
	}
	return call
}

func (w *workload) idempotent(serial int64) http.Header {
	return http.Header{"Idempotency-Key": {w.idempotencyKey(serial)}}
}

func (w *workload) idempotencyKey(serial int64) string { return fmt.Sprint(w.tables[0], "-", serial) }

type settledTxn struct {
	history.Txn
	at   time.Time
	send sender // a repeat must have the same body, and each sender spells it in its own way
}

// repeater sends settled transactions again, after their ranges have split, moved and changed leader.
func (w *workload) repeater(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, 10*time.Second/time.Duration(w.rate)) {
		if t, ok := w.settled.pick(rng); ok && time.Since(t.at) < repeatWindow {
			t.send(t.Txn, true)
		}
	}
}

// reader asks each node in turn for one busy row, which exposes a node that lags behind another.
// It does not wait long for an answer, but a late one, such as a paused node's, is still checked.
func (w *workload) reader(ctx context.Context, rng *rand.Rand) {
	w.keepReading(ctx, rng, func(node string, key history.Key) { w.read(ctx, node, key) })
}

func (w *workload) keepReading(ctx context.Context, rng *rand.Rand, read func(node string, key history.Key)) {
	beat := readerCount * time.Second / time.Duration(w.rate)
	var reads sync.WaitGroup
	defer reads.Wait()
	pending := make(chan struct{}, 64)
	for ctx.Err() == nil {
		key := anyRegister(rng)
		if rng.IntN(3) == 0 {
			key = w.anyAccount(rng)
		}
		for _, node := range w.shuffledNodes() {
			pending <- struct{}{}
			reads.Go(func() {
				read(node, key)
				<-pending
			})
			sleep(ctx, beat)
		}
	}
}

// read returns a row's version, or 0.
func (w *workload) read(ctx context.Context, node string, key history.Key) uint64 {
	var answer struct {
		Row     json.RawMessage
		Version uint64 `json:"version,string"`
	}
	call := w.once(ctx, node, maxTimeout/2, request{path: fmt.Sprintf("/v1/tables/%s/row?id=%d", w.tables[key.Table], key.ID), into: &answer})
	w.record.Add(history.Event{Read: &history.Read{Call: call, Key: key, Version: answer.Version, Row: string(answer.Row)}})
	return answer.Version
}
