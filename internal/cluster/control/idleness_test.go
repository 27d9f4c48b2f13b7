package control

import (
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestRequestsForIdleExportsShareOneEntry(t *testing.T) {
	r := newLeaderRig(t)
	r.counting = semaphore.NewWeighted(1)
	r.startPinning()
	r.addTable("t", 1)
	ids := []meta.ExportID{"a", "b", "c"}
	for _, id := range ids {
		must.Equal(t, "the refusal", codeOf(r.ask(exportOf(id, "t", ""))), "")
	}
	must.Do(r.counting.Acquire(r.ctx, 1))
	var requests sync.WaitGroup
	for _, id := range ids {
		r.mu.Lock()
		report := lookup(r.exports, id)
		report.loggedIdle = time.Minute
		requests.Go(func() { must.Do(r.logUse(r.ctx, id)) })
		for ; report.asked.IsZero(); r.mu.Lock() {
			r.mu.Unlock()
			time.Sleep(time.Millisecond)
		}
		r.mu.Unlock()
	}
	applied := func() (index uint64) {
		r.inspect(func(*meta.Machine) { index = r.replica.Progress() })
		return index
	}
	before := applied()
	r.counting.Release(1)
	requests.Wait()
	must.Equal(t, "the entries", applied()-before, 1)
}
