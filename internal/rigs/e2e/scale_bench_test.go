package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const crowdTable = "crowd"

// crowd is a cluster of many nodes, with a table of many ranges that hold one row each.
type crowd struct {
	*testing.B
	client *client.Client
	ledger *ledger.Ledger
	ranges int
}

// BenchmarkScale reports what the number of nodes and of ranges costs, apart from any data.
// It runs only if TIDEMARK_SCALE gives the two, as in 256x20000, and perhaps a number of export nodes too, as in 24x64000+6. Run it with -benchtime 1x.
func BenchmarkScale(b *testing.B) {
	var nodes, ranges, exportNodes int
	if given, _ := fmt.Sscanf(os.Getenv("TIDEMARK_SCALE"), "%dx%d+%d", &nodes, &ranges, &exportNodes); given < 2 {
		b.Skip("set TIDEMARK_SCALE to NODESxRANGES")
	}
	b.Setenv("GOMAXPROCS", "4") // for the nodes, which would each take the machine for their own
	c := &crowd{B: b, ranges: ranges}
	c.timed("start", func() { c.start(nodes, exportNodes) })
	c.timed("split", c.split)
	c.timed("settle", c.settle)
	c.countPeers()
	c.timed("load", func() { c.parallel(ranges, c.put) })
	c.cpuDuring("idle", c.rest)

	for i := range 3 {
		name := fmt.Sprint("pin", i+1)
		c.timed(name, func() {
			_, err := c.client.CreateSnapshot(c.Context(), client.SnapshotRequest{Name: name, Tables: []string{crowdTable}})
			noError(c, err)
		})
		c.timed(fmt.Sprint("size", i+1), func() { c.sizeSlice(name) })
		c.rest() // so that the next finds every range asleep
	}
	c.cpuDuring("writing", c.write)
	c.timed("export", c.export)
	b.ReportMetric(0, "ns/op")
}

// report also logs, since a run takes minutes.
func (c *crowd) report(value float64, unit string) {
	c.Logf("%.2f %s", value, unit)
	c.ReportMetric(value, unit)
}

func (c *crowd) timed(name string, f func()) {
	began := time.Now()
	f()
	c.report(time.Since(began).Seconds(), name+"-s")
}

func (c *crowd) start(nodes, exportNodes int) {
	cluster, err := localcluster.Start(c.Context(), localcluster.Config{
		Binary: binary(c), Dir: c.TempDir(), Nodes: nodes, ExportNodes: exportNodes, NodeFlags: []string{"--memory-bytes", "33554432"},
		OnExit: func(n *localcluster.Node, err error) { c.Errorf("node %d exited by itself: %v", n.Number, err) },
	})
	noError(c, err)
	c.Cleanup(cluster.Kill)
	c.client = newClient(c, cluster, client.Config{RetryFor: 10 * time.Minute})
	c.ledger, err = ledger.New(ledger.Spec{Seed: 1, Rows: int64(c.ranges), Width: 256, Key: ledger.IntKey})
	noError(c, err)
}

func (c *crowd) split() {
	noError(c, c.client.CreateTable(c.Context(), c.ledger.Table(crowdTable)))
	var keys []json.RawMessage
	for row := 1; row < c.ranges; row++ {
		keys = append(keys, c.ledger.AppendKey(nil, c.ledger.ID(int64(row))))
	}
	const mostKeys = 10_000 // in one call
	calls := (len(keys) + mostKeys - 1) / mostKeys
	for call := range calls {
		var some []json.RawMessage // from all over the table
		for i := call; i < len(keys); i += calls {
			some = append(some, keys[i])
		}
		noError(c, c.client.SplitTable(c.Context(), crowdTable, some))
	}
}

func (c *crowd) status() client.Status {
	status, err := c.client.Status(c.Context())
	noError(c, err)
	return status
}

// settle waits until every range is whole, and no replica or leader has moved for three seconds.
func (c *crowd) settle() {
	var last []int
	for calm := 0; calm < 3; time.Sleep(time.Second) {
		status := c.status()
		var replicas, leaders []int
		for _, n := range status.Nodes {
			replicas, leaders = append(replicas, n.Replicas), append(leaders, n.Leaders)
		}
		now := slices.Concat(replicas, leaders)
		calm++
		if status.Ranges != c.ranges || status.UnderReplicated > 0 || !slices.Equal(now, last) {
			calm = 0
		}
		last = now
		if calm == 3 {
			c.Logf("a node has %d to %d replicas, and leads %d to %d",
				slices.Min(replicas), slices.Max(replicas), slices.Min(leaders), slices.Max(leaders))
		}
	}
}

// countPeers reports with how many others a node shares ranges, on average.
func (c *crowd) countPeers() {
	ranges, err := c.client.Ranges(c.Context(), crowdTable)
	noError(c, err)
	pairs := map[[2]string]bool{}
	for _, r := range ranges {
		for _, a := range r.Replicas {
			for _, b := range r.Replicas {
				pairs[[2]string{a, b}] = true
			}
		}
	}
	c.report(float64(len(pairs))/float64(len(c.status().Nodes))-1, "peers")
}

func (c *crowd) rest() { time.Sleep(6 * time.Second) }

// cpuDuring lets earlier work die down, and reports the share of a core that nodes use while f runs.
func (c *crowd) cpuDuring(name string, f func()) {
	c.rest()
	before, began := c.status().Nodes, time.Now()
	f()
	var shares []float64
	for i, n := range c.status().Nodes {
		if n.State != "up" || n.Oracle != before[i].Oracle {
			c.Fatalf("node %d is %s, or the oracle has moved", n.ID, n.State)
		}
		if share := 100 * (n.CPUSeconds - before[i].CPUSeconds) / time.Since(began).Seconds(); n.Oracle {
			c.report(share, name+"-oracle-%cpu")
		} else {
			shares = append(shares, share)
		}
	}
	slices.Sort(shares)
	c.report(shares[len(shares)/2], name+"-median-%cpu")
	c.report(shares[len(shares)-1], name+"-most-%cpu")
}

func (c *crowd) row(row int) ledger.Row { return c.ledger.Row(c.ledger.ID(int64(row)), 0) }

func (c *crowd) put(row int) error {
	_, err := c.client.Commit(c.Context(), client.Put(crowdTable, c.ledger.AppendJSON(nil, c.row(row))))
	return err
}

func (c *crowd) parallel(count int, f func(int) error) {
	var group errgroup.Group
	group.SetLimit(128)
	for i := range count {
		group.Go(func() error { return f(i) })
	}
	noError(c, group.Wait())
}

// write puts rows at a steady rate. They are a tenth of the table, since an awake
// range costs its nodes more than the write does, and all nodes share one machine.
func (c *crowd) write() {
	const perSecond, seconds = 4000, 8
	var mu sync.Mutex
	var latencies []time.Duration
	began := time.Now()
	c.parallel(perSecond*seconds, func(i int) error {
		due := began.Add(time.Duration(i) * time.Second / perSecond)
		time.Sleep(time.Until(due))
		err := c.put(rand.IntN(c.ranges) / 10 * 10)
		mu.Lock()
		defer mu.Unlock()
		latencies = append(latencies, time.Since(due))
		return err
	})
	slices.Sort(latencies)
	c.report(perSecond*seconds/time.Since(began).Seconds(), "writes/s")
	c.report(1e3*latencies[len(latencies)/2].Seconds(), "write-p50-ms")
}

// sizeSlice waits until a slice of a snapshot has been measured. Every row meets its condition.
func (c *crowd) sizeSlice(snapshot string) {
	where := []client.Condition{{Column: "revision", Op: "=", Value: []byte("0")}}
	slice, err := c.client.CreateExport(c.Context(), client.ExportRequest{Table: crowdTable, Snapshot: snapshot, Where: where})
	noError(c, err)
	if slice.Rows != int64(c.ranges) {
		c.Fatalf("the slice has %d rows, and not %d", slice.Rows, c.ranges)
	}
}

// export checks that the first pin holds every row.
func (c *crowd) export() {
	export, err := c.client.CreateExport(c.Context(), client.ExportRequest{Table: crowdTable, Snapshot: "pin1"})
	noError(c, err)
	var got bytes.Buffer
	noError(c, c.client.Download(c.Context(), export, &got, client.DownloadOptions{}))
	var want []byte
	for row := range c.ranges {
		want = append(c.ledger.AppendLine(want, base.NDJSON, c.row(row)), '\n')
	}
	if !bytes.Equal(got.Bytes(), want) {
		c.Fatalf("the export's %d bytes are not the %d that were written", got.Len(), len(want))
	}
}
