package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// A node in production has three of every 64 of 20,000 ranges, with about 80 pieces each. So has each of three nodes here.
const (
	countedNodes, countedRanges, countedInstants = 3, 940, 40
	// With these, a range is 80 segments of 8 KiB, in a cluster that was created with the least --split-bytes.
	countedRowsPerRange, countedWidth = 2560, 256
	slowestCopy                       = 6 * time.Hour
)

// counted is a cluster whose nodes have production's counts of replicas, pieces, instants and buckets, and little data.
type counted struct {
	*churn
	b       *testing.B
	exports []client.Export
}

// BenchmarkProductionCounts reports what pins, progress and saving state cost a storage node at production's counts.
// It runs only if TIDEMARK_COUNTS is set, and takes about five minutes. Run it with -benchtime 1x.
// TIDEMARK_BINARY may name another build to measure.
func BenchmarkProductionCounts(b *testing.B) {
	if os.Getenv("TIDEMARK_COUNTS") == "" {
		b.Skip("set TIDEMARK_COUNTS")
	}
	b.Setenv("GOMAXPROCS", "3")
	c := &counted{b: b, churn: newChurn(b, startWithSmallSegments(b), countedRanges*countedRowsPerRange, countedWidth, countedRanges, 0)}
	c.underLoad(func(*liveLoad) { c.measureWrites("no-instants") })
	c.fillEveryBucket()
	time.Sleep(10 * time.Second) // for the ranges to be saved, and fall asleep
	c.measureProgress()
	c.measureIdlePins()
	c.underLoad(func(live *liveLoad) {
		c.measureWrites("40-instants")
		c.measureLivePins(live)
	})
	b.ReportMetric(0, "ns/op")
}

// startWithSmallSegments relies on a cluster keeping the size of segment that it was created with.
func startWithSmallSegments(b *testing.B) *localcluster.Cluster {
	cfg := localcluster.Config{Binary: os.Getenv("TIDEMARK_BINARY"), Dir: b.TempDir(), Nodes: countedNodes, NodeFlags: []string{"--split-bytes", "64KiB"}}
	if cfg.Binary == "" {
		cfg.Binary = binary(b)
	}
	first, err := localcluster.Start(b.Context(), cfg)
	noError(b, err)
	noError(b, first.Stop())
	cfg.NodeFlags = []string{"--memory-bytes", "1GiB"}
	return startWatched(b, cfg)
}

func (c *counted) report(value float64, unit string) {
	fmt.Printf("%10.2f %s\n", value, unit) // the benchmark's own log keeps only ten lines
	c.b.ReportMetric(value, unit)
}

// fillEveryBucket makes the instants, and gives each range a replaced version for every run of them.
// The row for the run from i to j is written before instant i, and again after instant j.
func (c *counted) fillEveryBucket() {
	for j := range countedInstants {
		c.exports = append(c.exports, c.export(client.ExportRequest{}).Export)
		var rows []int
		for other := range countedInstants {
			if other <= j {
				rows = append(rows, other*countedInstants+j)
			} else {
				rows = append(rows, (j+1)*countedInstants+other)
			}
		}
		c.commit(countedRanges*len(rows), len(rows), func(i int) client.Op {
			return client.Add(churnTable, c.key(i/len(rows)*countedRowsPerRange+rows[i%len(rows)]), ledger.BalanceColumn, 1)
		})
	}
}

// cpuDuring returns the seconds of CPU that a node uses while f runs, on average, and how long that took.
func (c *counted) cpuDuring(f func()) (cpu, seconds float64) {
	used := func() float64 { return c.sumOfMetric("process_cpu_seconds_total") / countedNodes }
	before, began := used(), time.Now()
	f()
	return used() - before, time.Since(began).Seconds()
}

func (c *counted) percentDuring(f func()) float64 {
	cpu, seconds := c.cpuDuring(f)
	return 100 * cpu / seconds
}

// measureProgress has each export advance at the slowest partner's speed, and confirm as often as pull then does, and
// once a second. These three nodes also take all of the calls and are all in the meta group, as few of production's would be.
func (c *counted) measureProgress() {
	const lasting = 15 * time.Second
	idle := c.percentDuring(func() { time.Sleep(lasting) })
	c.report(idle, "idle-%cpu")
	for round, every := range []time.Duration{lasting, time.Second} {
		c.report(c.percentDuring(func() {
			var group errgroup.Group
			began := time.Now()
			for i, e := range c.exports {
				group.Go(func() (err error) {
					first := e.Bytes / countedRanges * int64(i) / countedInstants // so that they leave their sections in turn
					for at := every * time.Duration(i) / countedInstants; at < lasting && err == nil; at += every {
						time.Sleep(time.Until(began.Add(at)))
						done := float64(time.Duration(round)*2*lasting+at+every) / float64(slowestCopy)
						err = c.client.ConfirmProgress(c.Context(), e.ID, first+int64(done*float64(e.Bytes)))
					}
					return err
				})
			}
			noError(c, group.Wait())
		})-idle, fmt.Sprintf("progress-every-%v-%%cpu", every))
	}
}

func (c *counted) pin(name string) (seconds float64) {
	began := time.Now()
	_, err := c.client.CreateSnapshot(c.Context(), client.SnapshotRequest{Name: name, Tables: []string{churnTable}})
	noError(c, err)
	return time.Since(began).Seconds()
}

// measureIdlePins includes the saves and the ticks of the ranges that a pin wakes.
func (c *counted) measureIdlePins() {
	var cpus []float64
	for i := range 3 {
		cpu, _ := c.cpuDuring(func() { time.Sleep(time.Duration((9 - c.pin(fmt.Sprint("idle", i))) * float64(time.Second))) })
		cpus = append(cpus, cpu)
	}
	c.report(base.Quantile(cpus, 0.5), "pin-cpu-s")
}

func (c *counted) measureWrites(name string) {
	time.Sleep(5 * time.Second)
	before := c.sumOfMetric("tidemark_saved_state_bytes_total")
	cpu, seconds := c.cpuDuring(func() { time.Sleep(11 * time.Second) })
	c.report((c.sumOfMetric("tidemark_saved_state_bytes_total")-before)/countedNodes/seconds/1e6, name+"-state-MB/s")
	c.report(100*cpu/seconds, name+"-writing-%cpu")
}

// measureLivePins takes turns at 5 s with nothing, with a pin, and with the release of that pin, and reports medians.
func (c *counted) measureLivePins(live *liveLoad) {
	figures := map[string][]float64{}
	window := func(name string, f func()) {
		live.takeP99s()
		ended := time.After(5 * time.Second)
		f()
		<-ended
		read, write := live.takeP99s()
		figures[name+"-read-p99-ms"] = append(figures[name+"-read-p99-ms"], read)
		figures[name+"-write-p99-ms"] = append(figures[name+"-write-p99-ms"], write)
	}
	for i := range 5 {
		name := fmt.Sprint("live", i)
		window("calm", func() {})
		window("pin", func() { figures["pin-s"] = append(figures["pin-s"], c.pin(name)) })
		window("release", func() { noError(c, c.client.DeleteSnapshot(c.Context(), name)) })
	}
	for _, unit := range slices.Sorted(maps.Keys(figures)) {
		c.report(base.Quantile(figures[unit], 0.5), unit)
	}
}

// liveLoad is reads and writes of uniform rows, in an open loop. It keeps every range awake.
type liveLoad struct {
	mu            sync.Mutex
	reads, writes []float64 // in milliseconds, from when each was due
}

func (l *liveLoad) takeP99s() (read, write float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	read, write = base.Quantile(l.reads, 0.99), base.Quantile(l.writes, 0.99)
	l.reads, l.writes = nil, nil
	return read, write
}

// underLoad calls f while the cluster takes 2,000 reads and 2,000 writes a second.
func (c *counted) underLoad(f func(*liveLoad)) {
	const perSecond = 4000
	var live liveLoad
	var calls sync.WaitGroup
	var stopped atomic.Bool
	defer calls.Wait()
	defer stopped.Store(true)
	request := func(due time.Time, read bool) {
		var err error
		key, latencies := c.key(rand.IntN(len(c.added))), &live.reads
		if read {
			_, err = c.client.Get(c.Context(), churnTable, key)
		} else {
			latencies = &live.writes
			_, err = c.client.Commit(c.Context(), client.Add(churnTable, key, ledger.BalanceColumn, 1))
		}
		if err != nil {
			c.Error(err)
		}
		live.mu.Lock()
		defer live.mu.Unlock()
		*latencies = append(*latencies, 1e3*time.Since(due).Seconds())
	}
	calls.Go(func() {
		for i, began := 0, time.Now(); !stopped.Load(); i++ {
			due := began.Add(time.Duration(i) * time.Second / perSecond)
			time.Sleep(time.Until(due))
			calls.Go(func() { request(due, i%2 == 0) })
		}
	})
	f(&live)
}
