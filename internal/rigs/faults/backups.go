package faults

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

// BackingUp says that a backup may hold every table, until end is called.
func (s *Small) BackingUp() (end func()) {
	s.w.backupEnd.Store(int64(s.w.record.Now() + time.Hour))
	return func() { s.w.backupEnd.Store(int64(s.w.record.Now())) }
}

// persistPastBackup is [caller.persist], but goes on with a deletion that a backup is in the way of. Once the backup has ended, it must succeed.
func (c *caller) persistPastBackup(ctx context.Context, r request) []history.Call {
	tries := c.persist(ctx, r)
	inUse := func() bool {
		return r.method == http.MethodDelete && strings.HasPrefix(r.path, "/v1/tables/") && len(tries) > 0 && tries[len(tries)-1].Code == "in_use"
	}
	duringBackup := func() bool { return tries[len(tries)-1].Start < time.Duration(c.backupEnd.Load()) }
	for inUse() && duringBackup() && sleep(ctx, 200*time.Millisecond) {
		tries = append(tries, c.persist(ctx, r)...)
		if inUse() && !duringBackup() { // a refusal is remembered if its answer was in doubt
			r.header.Set("Idempotency-Key", r.header.Get("Idempotency-Key")+"-again")
			return append(tries, c.persist(ctx, r)...)
		}
	}
	return tries
}
