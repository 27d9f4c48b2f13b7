package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

// clientRetryFor is shorter than many faults, so that the Go client often gives up, and has to say whether it may have written.
const clientRetryFor = time.Second

// clientWriter commits through the Go client, and so mostly over its streams.
func (w *workload) clientWriter(ctx context.Context, rng *rand.Rand) {
	w.keepWriting(ctx, rng, w.sendWithClient)
}

// sendWithClient is the [sender] that calls the Go client. A call is recorded as one attempt, however many the
// client makes. So a sender that gives up after a refusal tests the client's claim that nothing was written.
func (w *workload) sendWithClient(t history.Txn, fickle bool) (call history.Call) {
	ops := make([]client.Op, len(t.Ops))
	for i, op := range t.Ops {
		ops[i] = clientOp(op, w.tableName(op.Table))
	}
	limit := patience
	if t.ID%10 == 0 { // this caller hangs up on its first call, which cancels it on the stream
		limit = rand.N(5 * time.Millisecond)
	}
	for ; ; limit = patience {
		var ts client.Timestamp
		var err error
		call = w.callClient(w.finish, limit, func(ctx context.Context) error {
			ts, err = w.shared.CommitWithKey(ctx, w.idempotencyKey(t.ID), ops...)
			return err
		})
		if doubt, ok := errors.AsType[*client.UnknownOutcomeError](err); ok && client.CodeOf(doubt.Last) == client.TableNotFound {
			call.Code = string(client.TableNotFound) // its status still says that it is in doubt
		}
		call = w.excuse(call, t)
		w.record.Add(history.Event{Attempt: &history.Attempt{Call: call, Txn: t.ID, TS: uint64(ts)}})
		fickle = fickle && call.Refused()
		if fickle || call.Final() || !sleep(w.finish, retryPause) {
			return call
		}
	}
}

func clientOp(op history.Op, table string) client.Op {
	out := client.Delete(table, clientKey(op.Key))
	switch {
	case op.Row != nil:
		out = client.Put(table, op.Row.AppendJSON(nil, op.ID))
	case op.Set != nil:
		out = client.Update(table, clientKey(op.Key), op.Set.AppendSet(nil))
	case op.Delta != 0:
		out = client.Add(table, clientKey(op.Key), "balance", op.Delta)
	}
	if op.IfVersion != nil {
		return out.If(client.Timestamp(*op.IfVersion))
	}
	return out
}

func clientKey(key history.Key) []byte { return fmt.Appendf(nil, `{"id":%d}`, key.ID) }

// clientReader reads through the Go client, which chooses the node itself.
func (w *workload) clientReader(ctx context.Context, rng *rand.Rand) {
	w.keepReading(ctx, rng, func(_ string, key history.Key) {
		var row client.Row
		call := w.callClient(ctx, maxTimeout/2, func(ctx context.Context) (err error) {
			row, err = w.shared.Get(ctx, w.tables[key.Table], clientKey(key))
			return err
		})
		w.record.Add(history.Event{Read: &history.Read{Call: call, Key: key, Version: uint64(row.Version), Row: string(row.Row)}})
	})
}

// statuses has the codes that the workload may meet. The check takes any other for an undocumented answer.
var statuses = map[client.Code]int{
	client.TableNotFound: http.StatusNotFound, client.RowNotFound: http.StatusNotFound, client.ConditionFailed: http.StatusConflict, client.Overflow: http.StatusConflict, client.Conflict: http.StatusConflict,
	client.Busy: http.StatusTooManyRequests, client.Unavailable: http.StatusServiceUnavailable, client.OutcomeUnknown: http.StatusGatewayTimeout,
}

// callClient makes a call of the Go client, and describes its result as the answer to a request. One that was cut short has none.
func (w *workload) callClient(ctx context.Context, limit time.Duration, do func(context.Context) error) history.Call {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	call := history.Call{Node: history.AnyStorageNode, Status: http.StatusOK}
	call.Start = w.record.Now()
	err := do(ctx)
	call.End = w.record.Now()
	switch {
	case err == nil:
	case ctx.Err() != nil && errors.Is(err, ctx.Err()):
		call.Status, call.Message = 0, err.Error()
		if client.CodeOf(err) != client.OutcomeUnknown {
			call.Code = history.NotSent
		}
	default:
		code := client.CodeOf(err)
		call.Status, call.Code, call.Message = cmp.Or(statuses[code], http.StatusInternalServerError), string(code), err.Error()
	}
	return call
}
