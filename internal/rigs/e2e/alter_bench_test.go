package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// BenchmarkAlter adds a column and drops one, under 2,000 adds and 2,000 reads a second. It logs how long each change and its conversion take,
// and the latencies meanwhile. Run it with -benchtime 1x -v. TIDEMARK_ROWS and TIDEMARK_RANGES set the table.
func BenchmarkAlter(b *testing.B) {
	cluster := startWatched(b, localcluster.Config{Binary: *repairBinary, Nodes: 3})
	c, ctx := newClient(b, cluster, client.Config{RetryFor: time.Minute}), b.Context()
	rows := must.Get(strconv.ParseInt(cmp.Or(os.Getenv("TIDEMARK_ROWS"), "500000"), 10, 64))
	ranges := must.Get(strconv.ParseInt(cmp.Or(os.Getenv("TIDEMARK_RANGES"), "12"), 10, 64))
	l := must.Get(ledger.New(ledger.Spec{Seed: 1, Rows: rows, Width: 256, Key: ledger.IntKey}))
	noError(b, c.CreateTable(ctx, l.Table("t")))
	var starts []json.RawMessage
	for i := range ranges {
		starts = append(starts, l.AppendKey(nil, l.ID(i*rows/ranges)))
	}
	noError(b, c.SplitTable(ctx, "t", starts))
	var loaders errgroup.Group
	loaders.SetLimit(4)
	for first := int64(0); first < rows; first += 1000 {
		var ops []client.Op
		for n := first; n < min(first+1000, rows); n++ {
			ops = append(ops, client.Put("t", l.AppendJSON(nil, l.Row(l.ID(n), 0))))
		}
		loaders.Go(func() error { _, err := c.Commit(ctx, ops...); return err })
	}
	noError(b, loaders.Wait())

	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, uint64(rows-1))
	phase := 0
	under := func(what string, work func()) {
		phase++
		if what != "change" {
			defer profile(b, cluster, cluster.Nodes(), fmt.Sprint(phase, "-", what))()
		}
		cpu := -sumOverNodes(b, cluster, "process_cpu_seconds_total")
		began, done := time.Now(), make(chan struct{})
		go func() { defer close(done); work() }()
		var calls sync.WaitGroup
		var mu sync.Mutex
		var took [2][]time.Duration
		timed := func(kind int, call func() error) {
			due := time.Now()
			calls.Go(func() {
				if err := call(); err != nil {
					b.Error(err)
				}
				mu.Lock()
				defer mu.Unlock()
				took[kind] = append(took[kind], time.Since(due))
			})
		}
		for sent := 0; done != nil; sent++ {
			key := l.AppendKey(nil, l.ID(int64(zipf.Uint64()*7919)%rows))
			timed(0, func() error { _, err := c.Get(ctx, "t", key); return err })
			timed(1, func() error { _, err := c.Commit(ctx, client.Add("t", key, ledger.BalanceColumn, 1)); return err })
			select {
			case <-done:
				done = nil
			case <-time.After(time.Until(began.Add(time.Duration(sent) * time.Second / 2000))):
			}
		}
		line := fmt.Sprintf("%-10s %6.2f s", what, time.Since(began).Seconds())
		calls.Wait()
		line += fmt.Sprintf(", CPU %.1f s", cpu+sumOverNodes(b, cluster, "process_cpu_seconds_total"))
		for kind, all := range took {
			slices.Sort(all)
			line += fmt.Sprintf("; %s p50 %v, p99 %v", [...]string{"read", "write"}[kind], all[len(all)/2].Round(time.Microsecond), all[len(all)*99/100].Round(time.Microsecond))
		}
		b.Log(line)
	}
	rest := func() { time.Sleep(5 * time.Second) }
	under("warming", rest)
	under("before", rest)
	for _, change := range []client.TableChange{{Add: []client.Column{{Name: "added", Type: "string"}}}, {Drop: []string{ledger.TenantColumn}}} {
		under("change", func() { must.Get(c.AlterTable(ctx, "t", change)) })
		under("conversion", func() {
			for time.Sleep(time.Second); sumOverNodes(b, cluster, "tidemark_unconverted_ranges") > 0; {
				time.Sleep(200 * time.Millisecond)
			}
		})
		under("after", rest)
	}
}

func sumOverNodes(b *testing.B, cluster *localcluster.Cluster, metric string) (sum float64) {
	for _, n := range cluster.Nodes() {
		sum += must.Get(metricOf(b.Context(), cluster, n, metric))
	}
	return sum
}
