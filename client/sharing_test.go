package client_test

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/format/stream"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestTheBacklogOfAHotKeyCostsFewCallsAndDelaysNoOtherKey(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		s := startStreaming(t)
		end := time.Now().Add(outage - time.Second)
		s.set(func(_ net.Conn, f stream.Frame, run func() stream.Frame, reply func(stream.Frame)) {
			if string(f.Body) == "id=1" {
				time.Sleep(time.Until(end))
			}
			reply(run())
		})
		var hot sync.WaitGroup
		for range 30 {
			for range 100 {
				hot.Go(func() {
					row := must.Get(s.client.Get(t.Context(), "ledger", key(1)))
					must.Equal(t, "the row", string(row.Row), `{"id":1,"memo":"from node 0"}`)
					clear(row.Row) // it is the caller's own
				})
			}
			time.Sleep(100 * time.Millisecond)
			began := time.Now()
			readFrom(t, s.client, 2)
			must.Equal(t, "the wait for another key", time.Since(began), 0)
		}
		hot.Wait()
		time.Sleep(time.Second)
		if s.calls.Load() > 100 {
			t.Errorf("3,030 reads made %d calls", s.calls.Load())
		}
	})
}
