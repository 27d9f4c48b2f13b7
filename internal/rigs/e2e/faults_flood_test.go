package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const (
	floodRowMemory = 64 << 20
	// floodMemoryCap is what docs/sizing.md promises for that --memory-bytes.
	floodMemoryCap = 3*floodRowMemory + 1<<30

	wideRows = 64
	// rudePause is how long a refused client waits, though it was told a second.
	rudePause = 100 * time.Millisecond
)

var wideMemo = strings.Repeat("x", 1<<20-100)

// flood is one way of asking too much of a cluster of three.
type flood struct {
	name    string
	clients int
	act     func(d *deluge, ctx context.Context, client int)
	paused  int           // nodes that are frozen meanwhile
	spread  bool          // over all nodes, and not only the first
	delay   time.Duration // of the links between nodes meanwhile
	limit   int64         // the nodes' --memory-limit; zero for none
}

func TestANodeKeepsToTheLeastMemoryLimitInAFlood(t *testing.T) {
	flood{clients: 128, act: (*deluge).writeLarge, limit: memory.LeastLimit}.run(t, func(d *deluge) {
		await(t, "commits and a refusal", func() bool { return d.answered(200) >= 8 && d.answered(429) > 0 })
	})
}

func TestAFloodIsRefusedInBoundedMemoryAndLosesNothing(t *testing.T) {
	t.Run("large transactions", func(t *testing.T) {
		flood{clients: 128, act: (*deluge).writeLarge}.run(t, func(d *deluge) {
			time.Sleep(2 * time.Second)
			await(t, "a commit and a refusal", func() bool { return d.answered(200) > 0 && d.answered(429) > 0 })
		})
	})
	// These clients see only their first answers, and a fast node gives all of those before any client stalls.
	t.Run("wide rows that nobody takes", func(t *testing.T) {
		const clients = 2000
		flood{clients: clients, act: (*deluge).readAndStall}.run(t, func(d *deluge) {
			time.Sleep(2 * time.Second)
			await(t, "an answer to each", func() bool { return d.answered(200)+d.answered(429)+d.answered(503) == clients })
			await(t, "a latecomer's refusal", func() bool {
				return d.send(0, http.MethodGet, "/v1/tables/wide/row?id=0", "", io.Discard) == 429
			})
		})
	})
}

// These clients are too few, and their transactions too small, for any limit but that on a leader's backlog.
func TestTransactionsForASwampedLeaderAreRefusedAndWriteNothing(t *testing.T) {
	// Clients that began together would be answered together, and leave no backlog.
	inTurn := func(d *deluge, ctx context.Context, client int) {
		time.Sleep(time.Duration(client) * 4 * time.Millisecond)
		d.writeSmall(ctx, client)
	}
	flood{clients: 500, act: inTurn, delay: 120 * time.Millisecond}.run(t, func(d *deluge) {
		await(t, "a commit, and a refusal that names the leader", func() bool {
			a, _ := d.try(200*time.Millisecond, d.targets[0], http.MethodPost, "/v1/txn", txnBody(addOp("t", 0, 0), addOp("t", accountRows/2, 0)))
			return a.status == 429 && strings.Contains(a.body, "more writes than it can keep up with") && d.answered(200) > 0
		})
		await(t, "the flood to be refused too", func() bool { return d.answered(429) > 0 })
	})
}

// Without a budget for strangers, these headers take a node to 1.6 GiB.
func TestHeadersOfShortLinesAreHeldInBoundedMemory(t *testing.T) {
	const clients = 6000
	flood{clients: clients, act: (*deluge).stallInHeaderLines}.run(t, func(d *deluge) {
		await(t, "the node to hang up on most", func() bool { return d.hungUp.Load() > clients*3/4 })
	})
}

// TestEveryFlood logs the figures for the docs. It runs only if TIDEMARK_FLOOD says how long each lasts, as in 15s.
// TIDEMARK_FLOOD_LIMIT_MIB gives the nodes a --memory-limit.
func TestEveryFlood(t *testing.T) {
	length, err := time.ParseDuration(os.Getenv("TIDEMARK_FLOOD"))
	if err != nil {
		t.Skip("set TIDEMARK_FLOOD to a duration")
	}
	limit, _ := strconv.ParseInt(os.Getenv("TIDEMARK_FLOOD_LIMIT_MIB"), 10, 64)
	for _, f := range []flood{
		{name: "small transactions, few clients", clients: 256, act: (*deluge).writeSmall},
		{name: "small transactions", clients: 9000, act: (*deluge).writeSmall},
		{name: "small transactions, follower paused", clients: 9000, act: (*deluge).writeSmall, paused: 1},
		{name: "small transactions, no quorum", clients: 9000, act: (*deluge).writeSmall, paused: 2},
		{name: "long transactions", clients: 500, act: (*deluge).writeLong},
		{name: "large transactions, few clients", clients: 2, act: (*deluge).writeLarge},
		{name: "large transactions", clients: 128, act: (*deluge).writeLarge},
		{name: "large transactions, all nodes", clients: 128, act: (*deluge).writeLarge, spread: true},
		{name: "large transactions, follower paused", clients: 128, act: (*deluge).writeLarge, paused: 1},
		{name: "large transactions, no quorum", clients: 128, act: (*deluge).writeLarge, paused: 2},
		{name: "small reads, few clients", clients: 256, act: (*deluge).readSmall},
		{name: "small reads", clients: 9000, act: (*deluge).readSmall},
		{name: "wide reads", clients: 4000, act: (*deluge).readWide},
		{name: "wide rows that nobody takes", clients: 4000, act: (*deluge).readAndStall},
		{name: "endless headers", clients: 15000, act: (*deluge).stallInHeader},
		{name: "endless headers of short lines", clients: 15000, act: (*deluge).stallInHeaderLines},
		{name: "slow bodies", clients: 4000, act: (*deluge).stallInBody},
	} {
		f.limit = limit << 20
		t.Run(f.name, func(t *testing.T) { f.run(t, func(*deluge) { time.Sleep(length) }) })
	}
}

// deluge is a flood under way.
type deluge struct {
	*rig
	targets []*localcluster.Node
	http    *http.Transport
	dates   faults.Dates
	added   [accountRows]atomic.Int64 // by acknowledged transactions
	hungUp  atomic.Int64              // on clients that stalled

	mu      sync.Mutex
	answers map[int]int // by status, or 0 for none
}

func (d *deluge) answered(status int) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.answers[status]
}

// run floods for as long as during takes. It checks every answer, each node's peak memory, and the balances afterwards.
func (f flood) run(t *testing.T, during func(*deluge)) {
	if runtime.GOOS != "linux" {
		t.Skip("peak memory is read from /proc")
	}
	cfg, slow := localcluster.Config{Nodes: 3, NodeFlags: []string{"--memory-bytes", fmt.Sprint(floodRowMemory)}}, func(time.Duration) {}
	most := uint64(floodMemoryCap)
	if f.limit > 0 {
		cfg.NodeFlags, most = []string{"--memory-limit", fmt.Sprint(f.limit)}, uint64(f.limit)
	}
	if f.delay > 0 {
		var stop func()
		slow, stop = faults.SlowLinks(&cfg)
		t.Cleanup(stop)
	}
	d := newDeluge(t, cfg)
	slow(f.delay)
	if !f.spread {
		d.targets = d.targets[:1]
	}
	paused := d.Nodes()[3-f.paused:]
	for _, n := range paused {
		noError(t, n.Pause())
	}
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	began := time.Now()
	for client := range f.clients {
		clients.Go(func() { f.act(d, ctx, client) })
	}
	during(d)
	stop()
	ended, served := time.Now(), d.answered(200)
	slow(0)
	for _, n := range paused {
		noError(t, n.Resume())
	}
	d.insist(d.targets[0], http.MethodPost, "/v1/txn", txnBody(addOp("t", 0, 0), addOp("t", accountRows-1, 0))).is(200)
	recovered := time.Since(ended)
	clients.Wait()
	settled := time.Since(ended)

	t.Logf("answers %v; %.1f a second were 200; a new write took %.1f s, and the last in doubt %.1f s; peak MiB %v",
		d.answers, float64(served)/ended.Sub(began).Seconds(), recovered.Seconds(), settled.Seconds(), d.checkPeaks(most))
	var want strings.Builder
	for id := range accountRows {
		fmt.Fprintf(&want, `{"id":%d,"balance":%d,"memo":"%0200d"}`+"\n", id, 1+d.added[id].Load(), id)
	}
	d.serves(d.export(""), want.String())
}

func newDeluge(t *testing.T, cfg localcluster.Config) *deluge {
	r := rigOn(t, startWatched(t, cfg))
	d := &deluge{rig: r, targets: r.Nodes(), answers: map[int]int{}, http: &http.Transport{MaxIdleConnsPerHost: 1 << 16, ExpectContinueTimeout: time.Minute}}
	t.Cleanup(d.http.CloseIdleConnections)
	r.via().post("/v1/tables", accountsTable("wide")).is(201)
	r.via().post("/v1/tables/wide/split", `{"keys":[{"id":16},{"id":32},{"id":48}]}`).is(204)
	for id := 0; id < wideRows; id += 16 {
		r.insist(d.targets[0], http.MethodPost, "/v1/txn", txnBody(putWide(id))).is(200)
	}
	return d
}

func wideRow(id int) string { return fmt.Sprintf(`{"id":%d,"balance":0,"memo":"%s"}`, id, wideMemo) }
func putWide(id int) string { return putOp("wide", wideRow(id)) }

// checkPeaks returns the most memory that each node has had resident, in MiB.
func (d *deluge) checkPeaks(most uint64) (peaks []uint64) {
	for _, n := range d.Nodes() {
		process, err := procfs.NewProc(n.PID())
		noError(d.t, err)
		status, err := process.NewStatus()
		noError(d.t, err)
		peaks = append(peaks, status.VmHWM>>20)
		if status.VmHWM > most {
			d.t.Errorf("node %d had %d MiB resident, over the cap of %d", n.Number, status.VmHWM>>20, most>>20)
		}
	}
	return peaks
}
