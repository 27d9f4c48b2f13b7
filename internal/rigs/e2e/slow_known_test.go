package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

func TestTwoStarvedNodesUnderLoadLeadNothingAfterTenSeconds(t *testing.T) {
	if os.Getenv("TIDEMARK_LATENCY_TEST") == "" {
		t.Skip("on a busy machine every node is slow, and so none is; set TIDEMARK_LATENCY_TEST=1")
	}
	const ranges, rowsPerRange, writers = 40, 1000, 400
	cluster := startCluster(t, 5)
	c := newClient(t, cluster, client.Config{})
	noError(t, c.CreateTable(t.Context(), counters("t")))
	var keys []json.RawMessage
	for i := 1; i < ranges; i++ {
		keys = append(keys, fmt.Appendf(nil, `{"id":%d}`, i*rowsPerRange))
	}
	noError(t, c.SplitTable(t.Context(), "t", keys))
	var status client.Status
	look := func() bool {
		var err error
		status, err = c.Status(t.Context())
		return err == nil
	}
	await(t, "every node to lead", func() bool {
		return look() && !slices.ContainsFunc(status.Nodes, func(n client.Node) bool { return n.Leaders < 4 })
	})
	ctx, stop := context.WithCancel(t.Context())
	var working sync.WaitGroup
	defer working.Wait()
	defer stop()
	put := func() client.Op {
		return client.Put("t", fmt.Appendf(nil, `{"id":%d,"n":0}`, rand.N(ranges*rowsPerRange)))
	}
	for range writers {
		working.Go(func() {
			for wait.For(ctx, rand.N(400*time.Millisecond)) == nil {
				_, _ = c.Commit(ctx, put(), put(), put()) // many are refused
			}
		})
	}
	time.Sleep(5 * time.Second)
	await(t, "the status", look)
	oracle := slices.IndexFunc(status.Nodes, func(n client.Node) bool { return n.Oracle })
	starved := []string{status.Nodes[oracle].URL, status.Nodes[(oracle+1)%len(status.Nodes)].URL}
	began := time.Now()
	for i, n := range cluster.Nodes() {
		if slices.Contains(starved, n.URL) {
			working.Go(func() { n.Steal(ctx, 90*time.Millisecond, 100*time.Millisecond, rand.New(rand.NewPCG(1, uint64(i)))) })
		}
	}
	known.Sometimes(t, "starved-pair-leads-on", func() error {
		await(t, "the starved nodes to lead nothing", func() bool {
			return look() && !slices.ContainsFunc(status.Nodes, func(n client.Node) bool {
				return slices.Contains(starved, n.URL) && (n.Yielding != "slow" || n.Leaders > 0 || n.Oracle)
			})
		})
		if took := time.Since(began); took > 10*time.Second {
			return known.Broken("they led ranges for %v", took)
		}
		return nil
	})
}
