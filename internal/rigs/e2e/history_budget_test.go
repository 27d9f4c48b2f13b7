package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// Rows of this width hardly compress, so their history takes a little under its NDJSON size in files.
const budgetRows, budgetWidth, budgetBytes = 8000, 1667, 12_000_000

// budgeted is a ledger on nodes that have little disk for exports.
type budgeted struct {
	*churn
	impatient *churn // its client tries nothing twice
}

func newBudgeted(t *testing.T, cfg localcluster.Config) *budgeted {
	cfg.NodeFlags = []string{"--export-disk-bytes", fmt.Sprint(budgetBytes)}
	b := &budgeted{churn: newChurn(t, startWatched(t, cfg), budgetRows, budgetWidth, 4, 0)}
	b.impatient = &churn{TB: t, client: newClient(t, b.cluster, client.Config{RetryFor: time.Nanosecond})}
	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	for _, n := range b.cluster.AllNodes() {
		watching.Go(func() { b.watch(n) })
	}
	return b
}

// watch fails the test if a node's files of history and cache exceed the budget at any time before the test ends.
func (b *budgeted) watch(n *localcluster.Node) {
	var peak, mostHistory int64
	for ; b.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
		// The cache shrinks before history grows, so this order never adds up two different moments' worst.
		history := int64(b.historyFilesOf(b.Context(), n))
		peak, mostHistory = max(peak, history+host.FileBytes(filepath.Join(n.Dir, "cache"))[0]), max(mostHistory, history)
	}
	if peak > budgetBytes || mostHistory == 0 {
		b.Errorf("node %d was seen with up to %d bytes for exports, of %d allowed, and up to %d of history", n.Number, peak, budgetBytes, mostHistory)
	}
	b.Logf("the peak of node %d was %d%% of the budget", n.Number, 100*peak/budgetBytes)
}

// writeUntil adds at most 2% of the budget to history each second, until done says so.
func (b *budgeted) writeUntil(what string, done func() bool) {
	b.Helper()
	for step := 0; !done(); step++ {
		if step > 1000 {
			b.Fatalf("gave up waiting for %s; the cluster says %+v", what, b.status())
		}
		pace := time.After(100 * time.Millisecond)
		b.replace(0.002 * budgetBytes / (budgetRows * budgetWidth))
		<-pace
	}
}

// fillTo writes quickly until some instants need a part of the budget, as NDJSON.
func (b *budgeted) fillTo(part float64, instants ...instant) {
	b.Helper()
	for float64(b.need(instants...)) < part*budgetBytes {
		b.replace(0.02)
	}
}

func (b *budgeted) wantStates(want string, instants ...instant) {
	b.Helper()
	var got []string
	for _, in := range instants {
		e := b.state(in)
		got = append(got, e.State+e.Reason)
	}
	if fmt.Sprint(got) != want {
		b.Fatalf("the exports are %v, not %s; the cluster says %+v", got, want, b.status())
	}
}

func TestANightThatNeedsFourFifthsOfTheBudgetEndsNoExport(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	b := newBudgeted(t, localcluster.Config{Nodes: 3})
	slow := b.export(client.ExportRequest{})
	for range 4 { // other partners come and go, and leave released history and cached pieces behind
		quick := b.export(client.ExportRequest{})
		b.replace(0.2)
		b.wantFile(quick)
		b.end(quick)
	}
	b.fillTo(0.84, slow)
	b.writeUntil("the files to reach 80%", func() bool { return b.historyFileBytes() >= 0.8*budgetBytes*float64(b.copies()) })
	b.wantFile(slow)
	time.Sleep(4 * time.Second) // for the meta leader to act, if it were going to
	b.wantStates("[active]", slow)
}

// The node returns with one night's history on its disk, and replays the release of that and all of the next night at full speed.
func TestANodeThatMissedANightKeepsToTheBudgetWhenItReturns(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	b := newBudgeted(t, localcluster.Config{Nodes: 3})
	crashed := b.cluster.Nodes()[2]
	first := b.export(client.ExportRequest{})
	b.fillTo(0.84, first)
	b.writeUntil("the files to reach 80%", func() bool { return b.historyFileBytes() >= 0.8*budgetBytes*float64(b.copies()) })
	crashed.Kill()
	b.wantFile(first)
	b.end(first)
	b.until("room for another instant", func() bool {
		return b.status().Nodes[0].ExportDiskUsedBytes+b.status().Nodes[1].ExportDiskUsedBytes < budgetBytes/2
	})
	second := b.export(client.ExportRequest{})
	b.fillTo(0.84, second)

	noError(t, crashed.Restart(t.Context()))
	b.untilKept(second)
	b.wantFile(second)
	time.Sleep(4 * time.Second) // for the meta leader to act, if it were going to
	b.wantStates("[active]", second)
}

func TestTheBudgetTakesTheCacheThenNewInstantsThenTheInstantThatFreesMost(t *testing.T) {
	t.Parallel()
	b := newBudgeted(t, localcluster.Config{Nodes: 1})
	old := b.export(client.ExportRequest{})
	b.wantFile(old)
	b.until("more to be cached than will fit later", func() bool { return b.status().CacheBytes > budgetBytes/8 })
	b.fillTo(0.6, old)
	young := b.export(client.ExportRequest{})
	b.fillTo(0.85, old, young)

	b.writeUntil("history to fill the budget", func() bool { return b.historyFileBytes() > 0.86*budgetBytes })
	time.Sleep(2 * time.Second) // for the meta leader to hear of it
	if n := b.status().Nodes[0]; n.ExportDiskBytes != budgetBytes || n.ExportDiskUsedBytes < 0.86*budgetBytes {
		t.Fatalf("the node's status is %+v", n)
	}
	if cached := b.status().CacheBytes; b.impatient.tryExport() || cached > budgetBytes/10 {
		t.Fatalf("a new instant was granted, or the cache still has %d bytes", cached)
	}
	b.wantStates("[active active]", old, young)

	b.writeUntil("an instant to end", func() bool { return b.status().Snapshots < 2 })
	b.until("room for another instant", b.impatient.tryExport)
	time.Sleep(4 * time.Second)
	b.wantStates("[expiredbudget active]", old, young)
	b.wantFile(young)
}

// The writes would fill the budget in about a second, which is less than it takes to end an instant and free its files.
func TestABurstOfWritesCannotOverrunTheBudget(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	b := newBudgeted(t, localcluster.Config{Nodes: 3})
	old := b.export(client.ExportRequest{})
	b.wantFile(old)
	b.fillTo(0.7, old)
	young := b.export(client.ExportRequest{})
	b.fillTo(0.7, young)
	b.untilKept(young)
	b.wantStates("[expiredbudget active]", old, young)
	b.wantFile(young)
}

func TestAnExportNodeOverItsBudgetDropsObserversAndEndsNothing(t *testing.T) {
	t.Parallel()
	cluster := startWatched(t, localcluster.Config{Nodes: 1, ExportNodes: 1})
	small := cluster.ExportNodes()[0]
	small.Command = append(small.Command, "--export-disk-bytes", "2000000")
	noError(t, small.Restart(t.Context()))
	c := newChurn(t, cluster, 4000, budgetWidth, 4, 0)
	observers := func() int { return c.status().Nodes[1].Replicas }
	c.until("the observers", func() bool { return observers() == c.status().Ranges })

	in := c.export(client.ExportRequest{})
	c.replace(1)
	c.until("observers to go", func() bool {
		n := c.status().Nodes[1]
		return n.Replicas < c.status().Ranges && n.ExportDiskUsedBytes <= n.ExportDiskBytes
	})
	c.wantFile(in)
	c.end(in, c.export(client.ExportRequest{}))
	c.until("the observers to return", func() bool { return observers() == c.status().Ranges })
}

// historyFilesOf waits for a node's answer for as long as the node runs. It returns zero for one that is down.
func (b *budgeted) historyFilesOf(running context.Context, n *localcluster.Node) float64 {
	for n.PID() != 0 && running.Err() == nil {
		ctx, cancel := context.WithTimeout(running, time.Second)
		history, err := metricOf(ctx, b.cluster, n, "tidemark_store_history_bytes")
		cancel()
		if err == nil {
			return history
		}
		time.Sleep(20 * time.Millisecond)
	}
	return 0
}
