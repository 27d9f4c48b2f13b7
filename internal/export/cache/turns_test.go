package cache

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestThoseWhoWaitedForAPieceGoOnOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiters = 5
		req := piece.Request{TS: 1}
		rendered, room := make(chan struct{}), make(chan struct{})
		var fills, gone atomic.Int32
		c := newTestCache(t, room)
		fill := func(_ context.Context, req piece.Request, _ *piece.Buffer) (*piece.Contents, error) {
			fills.Add(1)
			<-rendered
			e := &Entry{piece: req.Piece(), ts: req.TS, holds: piece.PlainContents(req.TS, 0)}
			c.mu.Lock()
			defer c.mu.Unlock()
			c.insert(e)
			return &e.holds, nil
		}
		for range 1 + waiters {
			go func() {
				must.Get(c.FillInTurn(t.Context(), fill, req, &piece.Buffer{}))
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
