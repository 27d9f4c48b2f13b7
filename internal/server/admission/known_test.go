package admission

import (
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// waitAfterStall returns how long a transaction takes that begins 5 s after a stall of 5 s.
// The clients offer a share of the leader's capacity, and ask again for 10 s.
func waitAfterStall(t *testing.T, share float64) (took time.Duration) {
	const stallAt, stall, patience = 2 * time.Second, 5 * time.Second, 10 * time.Second
	clients := func(m *model) {
		var all sync.WaitGroup
		for ; time.Since(m.began) < length; time.Sleep(time.Duration(float64(time.Second) / share / capacity)) {
			all.Go(func() { m.commit(patience, 1) })
		}
		all.Wait()
	}
	runModel(t, clients, func(m *model) {
		time.Sleep(stallAt)
		m.occupy(1, stall)
		time.Sleep(2 * stall)
		began := time.Now()
		m.commit(patience, 1)
		took = time.Since(began)
	})
	return took
}

func TestWritesHaveCaughtUpFiveSecondsAfterAStall(t *testing.T) {
	const prompt = 100 * time.Millisecond
	must.Equal(t, "they have under a light load", waitAfterStall(t, 0.25) < prompt, true)
	known.Bug(t, "backlog-after-stall", func() error {
		if took := waitAfterStall(t, 0.8); took > prompt {
			return known.Broken("a new transaction still takes %v", took)
		}
		return nil
	})
}
