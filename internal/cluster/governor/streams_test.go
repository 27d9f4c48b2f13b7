package governor

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// sendOn starts so many sends for a consumer. Each blocks in its first write until ctx ends.
func sendOn(ctx context.Context, g *Governor, consumer Consumer, connections int) (writing *atomic.Int32) {
	writing = new(atomic.Int32)
	for range connections {
		go func() {
			_ = g.Send(ctx, consumer, 1, func(int64, int64) error {
				writing.Add(1)
				<-ctx.Done()
				return nil
			})
		}()
	}
	synctest.Wait()
	return writing
}

func TestMoreConnectionsGetNoMoreOfADedicatedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		g := Start(ctx, Config{Dedicated: true})
		must.Equal(t, "the writes of a consumer that is alone", sendOn(ctx, g, "first", 30).Load(), 30)
		for i := range 39 {
			must.Equal(t, "the writes of a consumer with one connection", sendOn(ctx, g, Consumer(fmt.Sprint(i)), 1).Load(), 1)
		}
		greedy := sendOn(ctx, g, "greedy", 30)
		must.Equal(t, "the writes of a consumer with thirty", greedy.Load(), minStreams)
		must.Equal(t, "the writes to peers", sendOn(ctx, g, Everyone, 30).Load(), 30)

		time.Sleep(2*streamTenure + 1)
		must.Equal(t, "its writes once all clients have stalled", greedy.Load(), 30)
		sendOn(ctx, g, "late", 100)
		cancel()
		synctest.Wait()
		must.Equal(t, "consumers that are remembered", len(g.streams.consumers), 0)
	})
}
