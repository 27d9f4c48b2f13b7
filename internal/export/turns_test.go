package export

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/quarrytide/tidemark/internal/must"
)

func TestThoseWhoWaitedForAPieceGoOnOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiters = 5
		c := must.Get(newCache(filepath.Join(t.TempDir(), "home-"), 1<<20, slog.Default()))
		req := request{TS: 1}
		rendered, room := make(chan struct{}), make(chan struct{})
		var fills, gone atomic.Int32
		c.turns.rouse = func(context.Context) error { <-room; return nil }
		fill := func(_ context.Context, req request, _ *buffer) (*contents, error) {
			fills.Add(1)
			<-rendered
			e := &entry{piece: req.piece(), ts: req.TS, holds: plainContents(req.TS, 0)}
			c.mu.Lock()
			defer c.mu.Unlock()
			c.insert(e)
			return &e.holds, nil
		}
		for range 1 + waiters {
			go func() {
				must.Get(c.fillInTurn(t.Context(), fill, req, &buffer{}))
				gone.Add(1)
			}()
		}
		synctest.Wait()
		close(rendered)
		for i := range int32(waiters) {
			synctest.Wait()
			must.Equal(t, "callers who have gone on", gone.Load(), 1+i)
			room <- struct{}{}
		}
		synctest.Wait()
		must.Equal(t, "callers in the end", gone.Load(), 1+waiters)
		must.Equal(t, "renderings", fills.Load(), 1)
	})
}
