package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

const (
	queueColumns = `"primary_key":["id"],"columns":[{"name":"id","type":"int64"},{"name":"round","type":"int64"}]`
	// Each round has so many ids, and ranges.
	roundWidth, roundRanges = 1 << 20, 3
)

// queue is a table that is appended to and purged, so that its ranges keep being retired. Its writes have no idempotency keys, whose records would keep those.
// So a try that got no answer may take effect at any later time, and no id is used twice.
type queue struct {
	*workload
	name string
	// gone has the rows that must never be seen once their round is purged: those whose only try was acknowledged.
	gone map[int64]bool
}

// purger checks after each round that the table has the round's rows, and none that has been purged.
func (w *workload) purger(ctx context.Context, rng *rand.Rand) {
	q, created := &queue{w, w.passing + "_queue", map[int64]bool{}}, false
	for round := int64(1); sleep(ctx, between(rng, time.Second, 4*time.Second)); {
		if s, known := w.status(ctx); !known || s.ClusterVersion < ranges.RetiringSince || w.calm.Load() {
			continue
		}
		if !created {
			_, created = w.must(w.finish, request{method: http.MethodPost, path: "/v1/tables", body: fmt.Appendf(nil, `{"name":%q,%s}`, q.name, queueColumns)})
		}
		var ids []int64
		for i := range int64(roundRanges) {
			ids = append(ids, round*roundWidth+i)
		}
		for range rng.IntN(3) { // these straddle ranges that may be retiring, or retired
			ids = append(ids, rng.Int64N(round)*roundWidth+roundRanges*round+int64(len(ids)-roundRanges))
		}
		if !created || !q.put(round, ids) || !q.splitAtEach(ids[:roundRanges]) || !q.purgeBefore(round) {
			return
		}
		q.check(round, ids)
		round++
	}
}

func (q *queue) put(round int64, ids []int64) bool {
	var ops []string
	for _, id := range ids {
		ops = append(ops, fmt.Sprintf(`{"op":"put","table":%q,"row":{"id":%d,"round":%d}}`, q.name, id, round))
	}
	put := request{method: http.MethodPost, path: "/v1/txn", body: []byte(`{"ops":[` + strings.Join(ops, ",") + `]}`)}
	first := q.once(q.finish, q.shuffledNodes()[0], firstTimeout, put)
	for _, id := range ids {
		q.gone[id] = first.OK()
	}
	if first.OK() {
		return true
	}
	_, ok := q.must(q.finish, put)
	return ok
}

func (q *queue) splitAtEach(ids []int64) bool {
	var keys []string
	for _, id := range ids {
		keys = append(keys, fmt.Sprintf(`{"id":%d}`, id))
	}
	split := request{method: http.MethodPost, path: "/v1/tables/" + q.name + "/split", body: []byte(`{"keys":[` + strings.Join(keys, ",") + `]}`)}
	call := q.once(q.finish, q.shuffledNodes()[0], firstTimeout, split)
	if call.Final() && !call.OK() {
		q.complain(split, call)
	}
	return call.OK() || !call.Final()
}

func (q *queue) purgeBefore(round int64) bool {
	for after := ""; ; {
		var step struct {
			Done bool
			Next string
		}
		body := fmt.Appendf(nil, `{"where":[{"column":"round","op":"<","value":%d}],"after":%q}`, round, after)
		if _, ok := q.must(q.finish, request{method: http.MethodPost, path: "/v1/tables/" + q.name + "/delete-rows", body: body, into: &step}); !ok || step.Done {
			return ok
		}
		after = step.Next
	}
}

func (q *queue) check(round int64, ids []int64) {
	seen := map[int64]bool{}
	for after, more := "", true; more; more = after != "" {
		var page struct {
			Rows []struct{ Row struct{ ID, Round int64 } }
			Next string
		}
		if _, ok := q.must(q.finish, request{path: "/v1/tables/" + q.name + "/rows?_after=" + after, into: &page}); !ok {
			return
		}
		for _, found := range page.Rows {
			seen[found.Row.ID] = true
			if found.Row.Round < round && q.gone[found.Row.ID] {
				q.record.Complain(history.ExactPurge, "row %d of round %d is there after the purge of round %d", found.Row.ID, found.Row.Round, round)
			}
		}
		after = page.Next
	}
	for _, id := range ids {
		if !seen[id] {
			q.record.Complain(history.ExactPurge, "row %d of round %d is lost", id, round)
		}
	}
}
