package e2e

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestAddedNodesTakeTheirShareOfRangesAndOfTheMetaGroup(t *testing.T) {
	t.Parallel()
	const replicas = 4*3 + 5 // of the table, and of the meta group
	r := newRig(t, 3)
	founders, path := r.Nodes(), r.export("")
	r.raiseBalances()
	for range 2 {
		_, err := r.AddNode(t.Context())
		noError(t, err)
	}
	await(t, "three or four replicas on every node", func() bool {
		s, total := r.status(), 0
		for _, n := range s.Nodes {
			total += n.Replicas
			if n.Replicas < replicas/5 || n.Replicas > replicas/5+1 {
				return false
			}
		}
		return total == replicas && s.UnderReplicated == 0
	})
	r.awaitWhole()
	r.serves(path, r.file)

	killNodes(founders[:2]...) // a majority of the meta group as it was
	r.insist(r.running()[0], http.MethodPost, "/v1/keys", `{"name":"later","role":"monitor"}`).is(201)
}

func TestAClusterOfOneGrowsWithoutNeedingItsSecondNode(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	first := r.Nodes()[0]
	second, err := r.AddNode(t.Context())
	noError(t, err)
	r.awaitWhole()
	r.insist(second, http.MethodPost, "/v1/tables", reusedTable).is(201)
	r.awaitWhole()
	second.Kill()
	r.raiseBalances()
	r.insist(first, http.MethodPost, "/v1/txn", txnBody(reusedPut)).is(200)

	noError(t, faults.EmptyFolder(second.Dir))
	r.revive()
	killNodes(first, second)
	noError(t, faults.EmptyFolder(second.Dir))
	r.revive()
	_, err = r.AddNode(t.Context())
	noError(t, err)
	r.awaitWhole()
	first.Kill()
	r.holdsBalances(2)
	r.insist(second, http.MethodGet, reusedRow, "").is(200)
}

// Requests wait in the sockets of a frozen oracle, and are the first thing that it sees when it wakes.
func TestAnOracleThatWakesIssuesNoOldTimestamp(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	for range 3 { // so that the role may come back to a node that had it
		var oracle, other *localcluster.Node
		await(t, "an oracle", func() bool {
			for _, n := range r.status().Nodes {
				if n.Oracle {
					oracle = r.NodeAt(n.URL)
				} else {
					other = r.NodeAt(n.URL)
				}
			}
			return oracle != nil
		})
		noError(t, oracle.Pause())
		floor := r.insist(other, http.MethodPost, "/v1/txn", txnBody(addOp("t", 0, 1))).is(200).number("ts")
		time.AfterFunc(200*time.Millisecond, func() { _ = oracle.Resume() }) // or else the next call fails
		// Another range's row, which has no newer version to object.
		if ts := r.insist(oracle, http.MethodPost, "/v1/txn", txnBody(addOp("t", accountRows-1, 1))).is(200).number("ts"); ts <= floor {
			t.Fatalf("node %d committed at %d after %d was acknowledged", oracle.Number, ts, floor)
		}
		r.awaitWhole()
	}
}

// BenchmarkRepair reports how long five nodes take to rebuild the replicas of a dead one, on a table of 1 GB
// with an export open. The time counts from when the node is given up. Run it with -benchtime 1x.
func BenchmarkRepair(b *testing.B) {
	for _, readers := range []int{0, 10} {
		b.Run(fmt.Sprint("reads=", readers*readsPerReader, "/s"), func(b *testing.B) { measureRepair(b, readers) })
	}
}

const readsPerReader = 200 // a second, with a tenth as many writes

func measureRepair(b *testing.B, readers int) {
	const rows, width, ranges, deadAfter = 4_000_000, 256, 20, 5 * time.Second
	c := newChurn(b, startCluster(b, 5, "--dead-after", deadAfter.String(), "--memory-bytes", "256MiB"), rows, width, ranges, 0)
	in := c.export(client.ExportRequest{})
	c.write(0.05)
	c.until("full replication", func() bool { return c.status().UnderReplicated == 0 })

	ctx, stop := context.WithCancel(b.Context())
	var live sync.WaitGroup
	for reader := range readers {
		live.Go(func() { c.readAndWrite(ctx, reader) })
	}
	time.Sleep(10 * time.Second) // for the governors to learn what is normal
	victim := c.status().Nodes[0]
	c.cluster.NodeAt(victim.URL).Kill()
	givenUp := time.Now().Add(deadAfter)
	for time.Sleep(deadAfter); c.status().UnderReplicated > 0; time.Sleep(100 * time.Millisecond) {
		if time.Since(givenUp) > 5*time.Minute {
			b.Fatalf("the cluster says %+v", c.status())
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(time.Since(givenUp).Seconds(), "repair-s")
	b.ReportMetric(float64(victim.Replicas), "replicas")
	stop()
	live.Wait()

	got := sha256.New()
	noError(c, c.client.Download(b.Context(), in.Export, got, client.DownloadOptions{}))
	if [sha256.Size]byte(got.Sum(nil)) != sha256.Sum256(c.file(in)) {
		b.Error("after the repair, the export is not the table as it was")
	}
}

func (c *churn) readAndWrite(ctx context.Context, reader int) {
	const prime = 1_000_003 // so that successive rows lie in different ranges
	tick := time.Tick(time.Second / readsPerReader)
	for i := 0; ctx.Err() == nil; i++ {
		<-tick
		key := c.key((reader + i*prime) % len(c.added))
		_, err := c.client.Get(ctx, churnTable, key)
		if err == nil && i%10 == 0 {
			_, err = c.client.Commit(ctx, client.Add(churnTable, key, ledger.BalanceColumn, 1))
		}
		if err != nil && ctx.Err() == nil {
			c.Error(err)
			return
		}
	}
}

func TestAHandoverOfTheMetaGroupDoesNotPutOffARepair(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	const deadAfter = 10 * time.Second
	r := newRig(t, 5, "--dead-after", deadAfter.String())
	var leader, dead *localcluster.Node
	await(t, "a meta leader", func() bool {
		for _, n := range r.status().Nodes {
			if n.Oracle {
				leader = r.NodeAt(n.URL)
			} else {
				dead = r.NodeAt(n.URL)
			}
		}
		return leader != nil && leader != dead
	})
	dead.Kill()
	time.Sleep(deadAfter * 8 / 10)
	noError(t, leader.Stop())
	noError(t, leader.Start())
	time.Sleep(deadAfter * 6 / 10)
	for _, n := range r.status().Nodes {
		if n.URL == dead.URL && n.Replicas > 0 {
			t.Fatalf("a node that has been silent for well over %v still has %d replicas", deadAfter, n.Replicas)
		}
	}
}

func TestAnEmptyFirstNodeSaysWhomToJoin(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	first := r.Nodes()[0]
	for range 2 {
		_, err := r.AddNode(t.Context())
		noError(t, err)
	}
	r.awaitWhole()
	first.Kill()
	noError(t, faults.EmptyFolder(first.Dir))
	noError(t, first.Start())
	r.awaitLogged(first, "name the caller in --join")
	first.Kill()
	setFlag(first, "--join", r.Nodes()[1].Addr)
	r.revive()
	r.awaitWhole()
	r.holdsBalances(1)
}
