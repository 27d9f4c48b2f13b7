package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestANodeIsNotMarkedAsSlowAfterABurstOfItsOwnWork(t *testing.T) {
	if os.Getenv("TIDEMARK_LATENCY_TEST") == "" {
		t.Skip("on a busy machine every node is slow, and so none is; set TIDEMARK_LATENCY_TEST=1")
	}
	const rows, connections, burst, aftermath = 2000, 500, 6 * time.Second, 8 * time.Second
	cluster := startWatched(t, localcluster.Config{Nodes: 3, NodeFlags: []string{"--memory-limit=4GiB"}, OnNew: func(n *localcluster.Node) error {
		n.Env = append(n.Env, "GOMAXPROCS=1")
		return nil
	}})
	c := newClient(t, cluster, client.Config{})
	noError(t, c.CreateTable(t.Context(), counters("t")))
	var ops []client.Op
	for id := range rows {
		ops = append(ops, client.Put("t", fmt.Appendf(nil, `{"id":%d,"n":0}`, id)))
	}
	must.Get(c.Commit(t.Context(), ops...))
	time.Sleep(aftermath) // for leaders to settle
	leader := must.Get(c.Ranges(t.Context(), "t"))[0].Leader
	isSlow := func() bool {
		return slices.ContainsFunc(must.Get(c.Status(t.Context())).Nodes, func(n client.Node) bool { return n.URL == leader && n.Yielding == "slow" })
	}
	if isSlow() {
		t.Skip("the node is slow before the burst, so this machine is too busy")
	}
	ctx, stop := context.WithTimeout(t.Context(), burst)
	defer stop()
	transport := &http.Transport{MaxIdleConnsPerHost: connections}
	defer transport.CloseIdleConnections()
	var scanning sync.WaitGroup
	for range connections {
		scanning.Go(func() {
			for ctx.Err() == nil {
				req := must.Get(http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/v1/tables/t/rows?_limit=%d", leader, rows), nil))
				req.Header.Set("Authorization", "Bearer "+cluster.AdminKey())
				if resp, err := transport.RoundTrip(req); err == nil {
					_, _ = io.Copy(io.Discard, resp.Body) // only the load matters
					_ = resp.Body.Close()
				}
			}
		})
	}
	scanning.Wait()
	known.Sometimes(t, "wrong-node-marked-slow", func() error {
		for ended := time.Now(); time.Since(ended) < aftermath; time.Sleep(100 * time.Millisecond) {
			if isSlow() {
				return known.Broken("it is marked %v after the burst", time.Since(ended))
			}
		}
		return nil
	})
}
