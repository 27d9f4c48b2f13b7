package e2e

import (
	"cmp"
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

var (
	rebootFor    = flag.Duration("reboot-for", 10*time.Minute, "how long BenchmarkReboot keeps a node away; each minute takes 2 GB of disk")
	rebuildRows  = flag.Int("rebuild-rows", 2_000_000, "the rows of 1,667 bytes in BenchmarkRebuild")
	repairBinary = flag.String("repair-binary", "", "another executable for the nodes of BenchmarkRebuild, BenchmarkResize and BenchmarkAlter")
	repairFlags  = flag.String("repair-flags", "", "further flags for the nodes of BenchmarkReboot and BenchmarkRebuild")
)

// steady is some reads and puts that come at a fixed rate, however long each takes.
type steady struct {
	stop    func()
	written atomic.Int64 // bytes of rows

	mu            sync.Mutex
	reads, writes []time.Duration
}

// keepBusy starts a steady load. Half of its calls go to a thirtieth of the rows, and one in eight of the rows that it puts is new, so ranges split.
func (c *churn) keepBusy(reads, txns, rowsPerTxn int) *steady {
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	s := &steady{stop: func() { cancel(); running.Wait() }}
	pick := func() int {
		x := rand.Float64()
		return int(x*x*x*x*x*float64(len(c.added))) * 1_000_003 % len(c.added)
	}
	pace := func(perSecond int, times *[]time.Duration, call func() error) {
		for due := time.Now(); ctx.Err() == nil; due = due.Add(time.Second / time.Duration(perSecond)) {
			time.Sleep(time.Until(due))
			running.Go(func() {
				if err := call(); err != nil && ctx.Err() == nil {
					c.Error(err)
				}
				s.mu.Lock()
				defer s.mu.Unlock()
				*times = append(*times, time.Since(due))
			})
		}
	}
	running.Go(func() {
		pace(reads, &s.reads, func() error { _, err := c.client.Get(ctx, churnTable, c.key(pick())); return err })
	})
	var inserted atomic.Int64
	running.Go(func() {
		pace(txns, &s.writes, func() error {
			ops := map[int]client.Op{}
			for len(ops) < rowsPerTxn {
				row := pick()
				if rand.IntN(8) == 0 {
					row = len(c.added) + int(inserted.Add(1))
				}
				ops[row] = client.Put(churnTable, c.ledger.AppendJSON(nil, c.row(row, 0)))
			}
			var all []client.Op
			for _, op := range ops {
				all = append(all, op)
				s.written.Add(int64(len(op.Row)))
			}
			_, err := c.client.Commit(ctx, all...)
			return err
		})
	})
	return s
}

// report gives the latencies since the last report.
func (s *steady) report(b *testing.B, when string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b.ReportMetric(base.Quantile(s.reads, 0.99).Seconds()*1000, "read-p99-ms-"+when)
	b.ReportMetric(base.Quantile(s.writes, 0.99).Seconds()*1000, "write-p99-ms-"+when)
	s.reads, s.writes = nil, nil
}

func (c *churn) sumOver(nodes []*localcluster.Node, name string) (sum float64) {
	for _, n := range nodes {
		sum += must.Get(metricOf(c.Context(), c.cluster, n, name))
	}
	return sum
}

// installs counts the snapshots that some nodes have taken in.
func (c *churn) installs(nodes ...*localcluster.Node) (count int) {
	for _, n := range nodes {
		count += strings.Count(string(must.Get(os.ReadFile(n.Log))), "installed a replica")
	}
	return count
}

func (c *churn) untilWhole() {
	for began := time.Now(); c.status().UnderReplicated > 0; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 10*time.Minute {
			c.Fatalf("the cluster says %+v", c.status())
		}
	}
}

// BenchmarkReboot keeps one of three nodes away while each takes 11.7 MB of rows a second. A survivor is killed and started halfway.
func BenchmarkReboot(b *testing.B) {
	const width, txns, rowsPerTxn = 1667, 702, 10
	c := newChurn(b, startCluster(b, 3, strings.Fields(*repairFlags)...), 100_000, width, 24, 0)
	survivors, away := c.cluster.Nodes()[:2], c.cluster.Nodes()[2]
	sent := func() float64 { return c.sumOver(survivors, "tidemark_peer_bytes_total") }
	load := c.keepBusy(1000, txns, rowsPerTxn)
	defer load.stop()
	time.Sleep(20 * time.Second)
	load.report(b, "before")

	away.Kill()
	missed, installs := -load.written.Load(), c.installs(away)
	time.Sleep(*rebootFor / 2)
	survivors[0].Kill()
	noError(b, survivors[0].Restart(b.Context()))
	time.Sleep(*rebootFor / 4)
	load.report(b, "restart")
	between := -sent()
	time.Sleep(*rebootFor / 4)
	between = (between + sent()) / (*rebootFor / 4).Seconds() // what the survivors send each other in a second
	load.report(b, "away")
	b.ReportMetric(c.sumOver(survivors, "tidemark_spill_bytes")/2e6, "spilled-MB")

	began, before := time.Now(), sent()
	missed += load.written.Load()
	noError(b, away.Restart(b.Context()))
	c.untilWhole()
	took := time.Since(began).Seconds()
	load.report(b, "return")
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(took, "catch-up-s")
	b.ReportMetric(float64(missed)/1e6, "missed-rows-MB")
	b.ReportMetric((sent()-before-between*took)/1e6, "sent-MB") // with the live writes of that time
	b.ReportMetric(float64(c.installs(away)-installs), "snapshots")
}

// untilStill waits until no replica has been copied for some seconds.
func (c *churn) untilStill() {
	for last := -1; last != c.installs(c.cluster.Nodes()...); time.Sleep(5 * time.Second) {
		last = c.installs(c.cluster.Nodes()...)
	}
}

// BenchmarkRebuild kills one node of 24 for good, under live traffic.
func BenchmarkRebuild(b *testing.B) {
	const nodes, ranges, width, deadAfter = 24, 240, 1667, 4 * time.Second
	flags := append(strings.Fields(*repairFlags), "--dead-after", deadAfter.String())
	c := newChurn(b, startWatched(b, localcluster.Config{Binary: *repairBinary, Nodes: nodes, NodeFlags: flags}), *rebuildRows, width, ranges, 0)
	c.untilStill()
	load := c.keepBusy(4000, 500, 2)
	defer load.stop()
	time.Sleep(10 * time.Second)
	load.report(b, "warming")
	time.Sleep(10 * time.Second)
	load.report(b, "before")

	victim := slices.DeleteFunc(c.status().Nodes, func(n client.Node) bool { return n.Oracle })[nodes/2]
	rest := slices.DeleteFunc(c.cluster.Nodes(), func(n *localcluster.Node) bool { return n.URL == victim.URL })
	work := func() (sent, taken []float64) {
		for _, n := range rest {
			bytes, _ := metricOf(b.Context(), c.cluster, n, "tidemark_snapshot_bytes_total") // an earlier release has none
			sent, taken = append(sent, bytes), append(taken, float64(c.installs(n)))
		}
		return sent, taken
	}
	sentBefore, takenBefore := work()
	c.cluster.NodeAt(victim.URL).Kill()
	time.Sleep(deadAfter)
	load.report(b, "failover")
	defer profile(b, c.cluster, rest, "rebuild")()
	began := time.Now()
	c.untilWhole()
	took := time.Since(began).Seconds()
	load.report(b, "repair")
	c.untilStill()

	sent, taken := work()
	var sources, targets, copies float64
	for i := range rest {
		sources, targets, copies = sources+min(sent[i]-sentBefore[i], 1), targets+min(taken[i]-takenBefore[i], 1), copies+taken[i]-takenBefore[i]
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(took, "repair-s")
	b.ReportMetric(float64(victim.Replicas*(*rebuildRows)*width/ranges)/1e6/took, "row-MB/s")
	b.ReportMetric(sources, "sources")
	b.ReportMetric(targets, "targets")
	b.ReportMetric(copies/float64(victim.Replicas), "copies/replica")
}

// BenchmarkResize adds a ninth node to a cluster in three zones, and drains it again.
func BenchmarkResize(b *testing.B) {
	const ranges = 90
	cluster := must.Get(localcluster.Start(b.Context(), localcluster.Config{Binary: cmp.Or(*repairBinary, binary(b)), Dir: b.TempDir(), Nodes: 8, Zones: 3}))
	defer cluster.Kill()
	c := newChurn(b, cluster, 200_000, 256, ranges, 0)
	copies := func(change func()) float64 {
		c.untilStill()
		before := c.installs(c.cluster.Nodes()...)
		change()
		c.untilStill()
		return float64(c.installs(c.cluster.Nodes()...) - before)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(copies(func() { must.Get(c.cluster.AddNode(b.Context())) })/(ranges/3), "grow-copies/least")
	added := c.status().Nodes[8]
	b.ReportMetric(copies(func() { noError(b, c.client.RemoveNode(b.Context(), added.ID)) })/float64(added.Replicas), "shrink-copies/least")
}
