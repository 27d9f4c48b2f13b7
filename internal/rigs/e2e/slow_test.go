package e2e

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

func TestASlowMachineLeadsNothing(t *testing.T) {
	if os.Getenv("TIDEMARK_LATENCY_TEST") == "" {
		t.Skip("on a busy machine every node is slow, and so none is; set TIDEMARK_LATENCY_TEST=1")
	}
	cluster := startCluster(t, 3)
	c := newClient(t, cluster, client.Config{})
	noError(t, c.CreateTable(t.Context(), counters("t")))
	ctx, stop := context.WithCancel(t.Context())
	var working sync.WaitGroup
	defer working.Wait()
	defer stop()
	for _, n := range cluster.Nodes() { // only a node with live traffic measures itself
		working.Go(func() {
			for wait.For(ctx, 20*time.Millisecond) == nil {
				req, _ := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/v1/tables/t/row?id=1", nil)
				req.Header.Set("Authorization", "Bearer "+cluster.AdminKey())
				if resp, err := http.DefaultClient.Do(req); err == nil {
					_, _ = io.Copy(io.Discard, resp.Body)
					_ = resp.Body.Close()
				}
			}
		})
	}
	victim := cluster.Nodes()[0]
	working.Go(func() { victim.Steal(ctx, 80*time.Millisecond, 100*time.Millisecond, rand.New(rand.NewPCG(1, 2))) })
	await(t, "the slow node to lead nothing", func() bool {
		status, err := c.Status(ctx)
		return err == nil && slices.ContainsFunc(status.Nodes, func(n client.Node) bool {
			return n.URL == victim.URL && n.Yielding == "slow" && n.Leaders == 0 && !n.Oracle
		})
	})
}
