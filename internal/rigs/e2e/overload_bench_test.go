package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

var (
	overloadBinary   = flag.String("overload-binary", "", "the `executable` of BenchmarkOverload's nodes, if not today's")
	overloadCPUs     = flag.String("overload-cpus", "", "the `cores` of its nodes, as taskset takes them")
	overloadCapacity = flag.Float64("overload-capacity", 2500, "the `rate` of transactions that it takes for 1x")
	overloadLength   = flag.Duration("overload-length", 15*time.Second, "how long each of its loads lasts")
)

// BenchmarkOverload offers a cluster more than it can commit. Run it with -benchtime 1x, and first with
// only the case "closed=512", whose commits/s are the capacity to give to the other cases.
func BenchmarkOverload(b *testing.B) {
	for _, keys := range []keyChoice{uniformKeys, zipfKeys} {
		for _, via := range []route{goClient, plainHTTP} {
			run := func(name string, load func(*overload)) {
				b.Run(fmt.Sprintf("%s/%s/%s", keys, via, name), func(b *testing.B) { startOverload(b, 3, keys, via).measure(load) })
			}
			for _, clients := range []int{512, 9000} {
				run(fmt.Sprint("closed=", clients), func(o *overload) { o.closedLoop(clients) })
			}
			for _, times := range []float64{1, 2, 3, 10} {
				run(fmt.Sprintf("open=%vx", times), func(o *overload) { o.openLoop(times * *overloadCapacity) })
			}
			run("open=0.75x", func(o *overload) { o.openLoop(0.75 * *overloadCapacity) })
			run("stall=pause", func(o *overload) { o.stall(o.pauseAll(time.Second)) })
			run("stall=hang", func(o *overload) { o.stall(o.pauseOne(3 * time.Second)) })
			run("stall=kill", func(o *overload) { o.stall(o.cluster.Nodes()[0].Kill) })
		}
	}
	for _, via := range []route{goClient, plainHTTP, impatientHTTP} {
		run := func(name string, load func(*overload)) {
			b.Run(fmt.Sprintf("%s/%s/%s", hotKeys, via, name), func(b *testing.B) { startOverload(b, 5, hotKeys, via).measure(load) })
		}
		for _, clients := range []int{600, 3000} {
			run(fmt.Sprint("closed=", clients), func(o *overload) { o.closedLoop(clients) })
		}
		run("open=3x", func(o *overload) { o.openLoop(3 * *overloadCapacity) })
	}
}

func startOverload(b *testing.B, nodes int, keys keyChoice, via route) *overload {
	cluster := startWatched(b, localcluster.Config{Binary: *overloadBinary, Nodes: nodes, OnNew: func(n *localcluster.Node) error {
		if *overloadCPUs != "" {
			n.Command, n.Env = append([]string{"taskset", "-c", *overloadCPUs}, n.Command...), []string{"GOMAXPROCS=2"}
		}
		return nil
	}})
	return newOverload(b, cluster, keys, via)
}

// closedLoop has each client send one transaction after another, and wait for each for up to 90 s.
func (o *overload) closedLoop(clients int) {
	var all sync.WaitGroup
	for c := range clients {
		all.Go(func() {
			for random := rand.New(rand.NewPCG(1, uint64(c))); time.Since(o.began) < *overloadLength; {
				o.send(o.invent(random), time.Now(), 90*time.Second)
			}
		})
	}
	all.Wait()
}

// openLoop sends transactions as a Poisson process. Each is given up 5 s after it was due.
func (o *overload) openLoop(rate float64) {
	var all sync.WaitGroup
	random := rand.New(rand.NewPCG(1, 1))
	for after := time.Duration(0); after < *overloadLength; after += time.Duration(random.ExpFloat64() / rate * float64(time.Second)) {
		due, ops := o.began.Add(after), o.invent(random)
		time.Sleep(time.Until(due))
		all.Go(func() { o.send(ops, due, 5*time.Second) })
	}
	all.Wait()
}

// stall plants a fault under a load that the cluster can carry.
func (o *overload) stall(fault func()) {
	var planted sync.WaitGroup
	planted.Go(func() {
		time.Sleep(*overloadLength / 3)
		fault()
	})
	o.openLoop(0.75 * *overloadCapacity)
	planted.Wait()
}

func (o *overload) pauseAll(length time.Duration) func() {
	return func() { o.pause(length, o.cluster.Nodes()...) }
}

func (o *overload) pauseOne(length time.Duration) func() {
	return func() { o.pause(length, o.cluster.Nodes()[0]) }
}

func (o *overload) pause(length time.Duration, nodes ...*localcluster.Node) {
	for _, n := range nodes {
		_ = n.Pause() // a node that has exited fails the benchmark anyway
	}
	time.Sleep(length)
	for _, n := range nodes {
		_ = n.Resume()
	}
}

// measure runs a load beside 100 reads a second. Rates leave out the first fifth of the load, in which queues fill.
func (o *overload) measure(load func(*overload)) {
	var reads []time.Duration
	var reader sync.WaitGroup
	ctx, stop := context.WithTimeout(o.b.Context(), *overloadLength)
	defer stop()
	readers := newClient(o.b, o.cluster, client.Config{})
	reader.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			began := time.Now()
			_, _ = readers.Get(ctx, "t", accountKey(rand.IntN(o.keys.rows()))) // one that fails shows as slow
			reads = append(reads, time.Since(began))
		}
	})
	o.began = time.Now()
	load(o)
	reader.Wait()

	steady := o.commitsBySecond[int(overloadLength.Seconds()/5):int(overloadLength.Seconds())]
	sum := 0
	for _, commits := range steady {
		sum += commits
	}
	ms := func(all []time.Duration, share float64) float64 {
		slices.Sort(all)
		if len(all) == 0 {
			return 0
		}
		return all[int(share*float64(len(all)-1))].Seconds() * 1000
	}
	for unit, value := range map[string]float64{
		"ns/op": 0, "commits/s": float64(sum) / float64(len(steady)), "commits/worst-s": float64(slices.Min(steady)),
		"%failed": 100 * float64(o.failed) / float64(o.failed+len(o.waits)), "refusals": float64(len(o.refusals)),
		"wait-p50-ms": ms(o.waits, 0.5), "wait-max-ms": ms(o.waits, 1), "answer-max-ms": o.longestAnswer.Seconds() * 1000,
		"refusal-p50-ms": ms(o.refusals, 0.5), "refusal-p99-ms": ms(o.refusals, 0.99), "read-p50-ms": ms(reads, 0.5),
	} {
		o.b.ReportMetric(value, unit)
	}
	o.b.Log("commits in each second:", o.commitsBySecond[:int(overloadLength.Seconds())+5])
	o.checkBalances()
}
