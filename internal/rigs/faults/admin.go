package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

// admins returns the clients that each keep creating and deleting one table, key or schedule.
func (w *workload) admins() []func(context.Context, *rand.Rand) {
	name := w.tables[0] + "_admin"
	admin := func(path, fields string, maxRest time.Duration) func(context.Context, *rand.Rand) {
		create := request{method: http.MethodPost, path: path, body: fmt.Appendf(nil, `{"name":%q,%s}`, name, fields)}
		remove := request{method: http.MethodDelete, path: path + "/" + name}
		return func(ctx context.Context, rng *rand.Rand) { w.keepChanging(ctx, rng, create, remove, maxRest) }
	}
	return []func(context.Context, *rand.Rand){
		admin("/v1/tables", history.Columns, 4*time.Second),
		admin("/v1/keys", `"role":"writer"`, time.Second),
		admin("/v1/schedules", fmt.Sprintf(`"tables":[%q],"cron":"0 0 1 1 *","lease_s":1`, w.tables[0]), time.Second),
	}
}

// keepChanging makes two changes in turn during faults. After half of them it sends the one before again,
// as a proxy that had held a copy would. That must not undo the later one.
func (w *workload) keepChanging(ctx context.Context, rng *rand.Rand, create, remove request, maxRest time.Duration) {
	change := func(r request, repeat bool) {
		creates := r.method == http.MethodPost
		if tries := w.persistPastBackup(w.finish, r); len(tries) > 0 {
			w.record.Add(history.Event{Change: &history.Change{Name: remove.path, Creates: creates, Secret: r.path == "/v1/keys", Repeat: repeat, Tries: tries}})
		}
	}
	next, last := create, remove
	for sleep(ctx, between(rng, 0, maxRest)) {
		if w.calm.Load() {
			continue
		}
		next.header = w.idempotent(w.serial.Add(1))
		change(next, false)
		if last.header != nil && rng.IntN(2) == 0 {
			change(last, true)
		}
		next, last = last, next
	}
	if next.method == http.MethodDelete {
		next.header = w.idempotent(w.serial.Add(1))
		change(next, false)
	}
}
