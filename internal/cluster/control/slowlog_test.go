package control

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

func TestAVerdictIsAwaitedForAsLongAsItsLeaderAnswersOtherRequests(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	c := newClientWith(t, func(req Request) (Response, time.Duration) {
		if req.VerdictRequests == nil {
			return Response{}, 0
		}
		return Response{Result: meta.Result{VerdictReplies: make([]meta.VerdictReply, len(req.VerdictRequests))}}, 2 * mostPatience
	})
	must.Get(c.Call(t.Context(), &Request{Heartbeat: new(Heartbeat)}))
	if _, _, err := c.AskVerdict(t.Context(), meta.VerdictRequest{}); err == nil {
		t.Fatal("the client waited for a leader that said nothing")
	}

	ctx, cancel := context.WithCancel(t.Context())
	var beating sync.WaitGroup
	defer beating.Wait()
	defer cancel()
	beating.Go(func() {
		for wait.For(ctx, searchPause) == nil {
			_, _ = c.Call(ctx, &Request{Heartbeat: new(Heartbeat)}) // fails only as the test ends
		}
	})
	var failures error
	for range 5 { // a busy machine may hold the heartbeats up
		_, _, err := c.AskVerdict(ctx, meta.VerdictRequest{})
		failures = errors.Join(failures, err)
		if err == nil {
			return
		}
	}
	t.Errorf("the client dropped every verdict: %v", failures)
}
