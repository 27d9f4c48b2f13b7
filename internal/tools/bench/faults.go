package bench

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

const probeEvery, probeTimeout = 100 * time.Millisecond, 2 * time.Second

// faultLog collects the times of planted faults.
type faultLog struct {
	mu      sync.Mutex
	struck  []time.Duration
	outages []time.Duration // how long after each of those some range did not serve
	losses  []time.Duration // of nodes, planted or not
}

func (f *faultLog) note(list *[]time.Duration, at time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	*list = append(*list, at)
}

// watch notes each time that a node stops answering. The time is that of the last probe that it answered.
func (f *faultLog) watch(ctx context.Context, d *direct, url string, now func() time.Duration) {
	var up bool
	var answered time.Duration
	for ; ctx.Err() == nil; _ = wait.For(ctx, probeEvery) {
		sent := now()
		probe, cancel := context.WithTimeout(ctx, probeTimeout)
		status, _, err := d.get(probe, url+"/healthz")
		cancel()
		wasUp := up
		up = err == nil && status == http.StatusOK
		if up {
			answered = sent
		} else if wasUp && ctx.Err() == nil {
			f.note(&f.losses, answered)
		}
	}
}

// planted returns the times of the announced faults between nightStart and nightEnd, and how many announced faults
// did not come. A loss of a node beyond the expected number was not planted, so the gates leave out no time for it.
func (f *faultLog) planted(cfg Faults, nightStart, nightEnd time.Duration) (times []time.Duration, missing int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	inNight := func(all []time.Duration) []time.Duration {
		return slices.DeleteFunc(slices.Sorted(slices.Values(all)), func(at time.Duration) bool { return at < nightStart || at >= nightEnd })
	}
	var named []time.Duration
	for _, after := range cfg.At {
		named = append(named, nightStart+after)
	}
	named = inNight(named)
	losses := inNight(f.losses)
	losses = losses[:min(len(losses), cfg.Losses)]
	return inNight(slices.Concat(f.struck, named, losses)), len(cfg.At) - len(named) + cfg.Losses - len(losses)
}
