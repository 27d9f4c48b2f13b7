package e2e

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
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
	rebootFor   = flag.Duration("reboot-for", 10*time.Minute, "how long BenchmarkReboot keeps a node away; each minute takes 2 GB of disk")
	repairFlags = flag.String("repair-flags", "", "further flags for the nodes of the benchmarks of reboots, rebuilds and resizing")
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
	pick := func() int { x := rand.Float64(); return int(x*x*x*x*x*float64(len(c.added))) * 1_000_003 % len(c.added) }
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
