package admission

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// Each node has a share of a hot range's transactions. That range stalls, while its leader's others may answer at once.
func TestManyNodesDoNotFloodARangeThatHasStalled(t *testing.T) {
	const nodes, stall = 64, 5 * time.Second
	const work, gap = 250 * time.Microsecond, 400 * time.Microsecond
	for name, othersAnswer := range map[string]bool{"alone": true, "with its leader": false} {
		t.Run(name, func(t *testing.T) {
			var running, most int
			var ended time.Duration
			runModel(t, func(m *model) {
				count := func(change func()) {
					m.mu.Lock()
					defer m.mu.Unlock()
					change()
					most = max(most, running)
				}
				var coordinators [nodes]*Writes
				for i := range coordinators {
					coordinators[i] = NewWrites()
					coordinators[i].ShareLeaders(nodes)
				}
				var all sync.WaitGroup
				m.occupy(1, stall)
				for id := uint64(0); time.Since(m.began) < stall; id++ {
					w := coordinators[id%nodes]
					all.Go(func() {
						turn, err := w.Enter(context.Background(), id, 0, []Target{{1, 7}})
						for err != nil {
							time.Sleep(max(time.Second, base.AsError(err).RetryAfter))
							turn, err = w.Enter(context.Background(), id, 0, []Target{{1, 7}})
						}
						count(func() { running++ })
						round := m.occupy(1, work)
						time.Sleep(round)
						count(func() { running-- })
						w.Answered(1, 7, round)
						turn.Leave(true)
					})
					time.Sleep(gap)
					if othersAnswer {
						w.Answered(1, 8, m.delay)
					}
				}
				all.Wait()
				ended = time.Since(m.began)
			})
			if ideal := stall + stall/gap*work; most > usualInAll*3/2 || ended > ideal+2*time.Second {
				t.Errorf("the range had up to %d transactions at once, and took %v for what it can do in %v", most, ended, ideal)
			}
		})
	}
}
