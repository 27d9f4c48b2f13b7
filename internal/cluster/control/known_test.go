package control

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The leader's briefings of itself are not encoded, so they share memory with its editions.
func TestTheLeaderHoldsOnlyAFewCopiesOfACatalogThatHasGrown(t *testing.T) {
	const changes, namesEach, fewCopies = 60, 300, 10
	var (
		catalog meta.Catalog
		leader  editions
		own     Assembly
	)
	before, random := liveHeap(), rand.New(rand.NewPCG(1, 1))
	for i := range changes {
		schedule := meta.Schedule{Name: fmt.Sprint("s", i)}
		for range namesEach {
			schedule.Tables = append(schedule.Tables, fmt.Sprintf("%0255d", random.Uint64()))
		}
		catalog.Schedules = append(catalog.Schedules, schedule)
		leader.publish(&catalog)
		for incomplete := true; incomplete; {
			var b Briefing
			leader.brief(&Heartbeat{Edition: own.Edition(), Parts: own.Has()}, &b)
			incomplete = must.Get(own.Complete(&b))
		}
	}
	held, size := liveHeap()-before, int64(len(statemachine.Encode(nil, &catalog)))
	runtime.KeepAlive([]any{&leader, &own})
	known.Bug(t, "catalog-passes-memory-limit", func() error {
		if held > fewCopies*size {
			return known.Broken("it holds %d bytes for a catalog of %d", held, size)
		}
		return nil
	})
}
