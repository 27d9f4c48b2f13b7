package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func counters(name string) client.Table {
	return client.Table{Name: name, PrimaryKey: []string{"id"}, Columns: []schema.Column{
		{Name: "id", Type: schema.Int64}, {Name: "n", Type: schema.Int64},
	}}
}

func awaitRanges(t *testing.T, c *client.Client, count int) {
	t.Helper()
	await(t, fmt.Sprint(count, " ranges"), func() bool {
		status, err := c.Status(t.Context())
		return err == nil && status.Ranges == count
	})
}

// Transactions are decided in the table that is deleted, and add one to a row of each of two others.
func TestDeletingATableLeavesItsTransactionsWholeInOthers(t *testing.T) {
	t.Parallel()
	const writers = 32
	cluster := startCluster(t, 3)
	c := newClient(t, cluster, client.Config{})
	row := func(id int) json.RawMessage { return fmt.Appendf(nil, `{"id":%d,"n":0}`, id) }
	key := func(id int) json.RawMessage { return fmt.Appendf(nil, `{"id":%d}`, id) }
	for _, name := range []string{"doomed", "left", "right"} {
		noError(t, c.CreateTable(t.Context(), counters(name)))
	}
	for id := range writers {
		_, err := c.Commit(t.Context(), client.Put("left", row(id)), client.Put("right", row(id)))
		noError(t, err)
	}

	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stop()
	var commits atomic.Int64
	for id := range writers {
		writing.Go(func() {
			for err := error(nil); err == nil; commits.Add(1) {
				_, err = c.Commit(ctx, client.Put("doomed", row(id)), client.Add("left", key(id), "n", 1), client.Add("right", key(id), "n", 1))
			}
		})
	}
	await(t, "some commits", func() bool { return commits.Load() > 10*writers })
	cluster.Nodes()[2].Kill() // which leaves attempts that only their anchors can speak for
	noError(t, c.DeleteTable(t.Context(), "doomed"))
	stop()
	writing.Wait()

	awaitRanges(t, c, 2)
	// An instant is complete only when no lock from before it is left.
	_, err := c.CreateSnapshot(t.Context(), client.SnapshotRequest{Name: "after", Tables: []string{"left", "right"}})
	noError(t, err)
	var checksums []string
	for _, name := range []string{"left", "right"} {
		export, err := c.CreateExport(t.Context(), client.ExportRequest{Table: name, Snapshot: "after"})
		noError(t, err)
		checksums = append(checksums, export.Checksum)
	}
	if checksums[0] != checksums[1] {
		t.Error("a transaction was applied to only one of the tables that remain")
	}
}

func TestADeletedTableOutlastsAnOutageButNotTheLossOfItsDisks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 5, "--dead-after", "5s")
	c, hasty := newClient(t, cluster, client.Config{}), newClient(t, cluster, client.Config{RetryFor: 15 * time.Second})
	noError(t, c.CreateTable(t.Context(), counters("t")))
	var holders []string
	await(t, "the range to settle on its nodes", func() bool {
		time.Sleep(time.Second)
		ranges, err := c.Ranges(t.Context(), "t")
		noError(t, err)
		before := holders
		holders = ranges[0].Replicas
		return len(holders) == 3 && slices.Equal(holders, before)
	})
	victims := slices.DeleteFunc(slices.Clone(cluster.Nodes()), func(n *localcluster.Node) bool { return !slices.Contains(holders[:2], n.URL) })
	for _, n := range victims {
		n.Kill()
	}
	if err := hasty.DeleteTable(t.Context(), "t"); client.CodeOf(err) != client.Pending {
		t.Fatalf("the deletion of a table whose range is down: %v", err)
	}
	status, err := c.Status(t.Context())
	noError(t, err)
	if status.Ranges != 1 {
		t.Errorf("%d ranges, while the deleted table's may yet come back with a decision", status.Ranges)
	}

	for _, n := range victims {
		noError(t, os.RemoveAll(n.Dir))
		noError(t, n.Start())
	}
	for _, n := range victims {
		await(t, "an empty node to be refused", func() bool { return strings.Contains(readText(t, n.Log), "cannot spare the data") })
	}
	status, err = c.Status(t.Context())
	noError(t, err)
	if status.Ranges != 1 {
		t.Errorf("%d ranges, while the disks may only be unmounted", status.Ranges)
	}

	for _, n := range status.Nodes {
		if slices.Contains(holders[:2], n.URL) {
			_, err := c.GiveUpNode(t.Context(), n.ID)
			noError(t, err)
		}
	}
	awaitRanges(t, c, 0)
	noError(t, cluster.WaitReady(t.Context()))
}

// Each transaction is decided in the table "first", and also adds to a row of "kept".
func TestARepeatOutlivesTheTableThatDecidedIt(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	c, api := newClient(t, cluster, client.Config{}), newCaller(t, cluster)
	put := func(table string, id int) string {
		return fmt.Sprintf(`{"op":"put","table":%q,"row":{"id":%d,"n":0}}`, table, id)
	}
	add := func(table string, id int) string {
		return fmt.Sprintf(`{"op":"add","table":%q,"key":{"id":%d},"column":"n","delta":1}`, table, id)
	}
	send := func(ops ...string) answer { return api.post("/v1/txn", txnBody(ops...), "Idempotency-Key", "k") }
	noError(t, c.CreateTable(t.Context(), counters("first")))
	noError(t, c.CreateTable(t.Context(), counters("kept")))
	api.txn(put("first", 1), put("kept", 1)).is(200)

	wouldApply := send(put("first", 2), add("kept", 1)).is(200).text("ts")
	wouldFail := send(add("first", 1), add("kept", 1)).is(200).text("ts")
	send(put("first", 3), add("kept", 1), add("kept", 2)).fails(409, "condition_failed")
	api.txn(put("kept", 2)).is(200)

	for range 2 {
		api.delete("/v1/tables/first").is(204)
		send(put("first", 2), add("kept", 1)).is(200).has("ts", wouldApply)
		send(put("first", 4), add("kept", 1)).fails(404, "table_not_found")
		noError(t, c.CreateTable(t.Context(), counters("first")))
		awaitRanges(t, c, 2)

		send(put("first", 2), add("kept", 1)).is(200).has("ts", wouldApply)
		send(add("first", 1), add("kept", 1)).is(200).has("ts", wouldFail)
		send(put("first", 3), add("kept", 1), add("kept", 2)).fails(409, "condition_failed")
		api.get("/v1/tables/kept/row?id=1").has("row.n", "2")
		api.get("/v1/tables/first/row?id=2").fails(404, "row_not_found")
	}
}

// Writers repeat each transaction until it is answered, and then once more, while its anchor comes and goes and a node dies.
func TestRepeatsApplyOnceWhileTheirFirstTableIsReplaced(t *testing.T) {
	t.Parallel()
	const writers, replacements = 16, 6
	cluster := startCluster(t, 3)
	c := newClient(t, cluster, client.Config{})
	for _, name := range []string{"left", "first", "right"} {
		noError(t, c.CreateTable(t.Context(), counters(name)))
	}
	row, key := json.RawMessage(`{"id":1,"n":0}`), json.RawMessage(`{"id":1}`)
	_, err := c.Commit(t.Context(), client.Put("left", row), client.Put("right", row))
	noError(t, err)
	commit := func(name string) client.Timestamp {
		for t.Context().Err() == nil {
			ts, err := c.CommitWithKey(t.Context(), name, client.Put("first", row), client.Add("left", key, "n", 1), client.Add("right", key, "n", 1))
			if err == nil {
				return ts
			}
			time.Sleep(10 * time.Millisecond)
		}
		return 0
	}

	var stop atomic.Bool
	var commits atomic.Int64
	var writing sync.WaitGroup
	t.Cleanup(writing.Wait)
	for id := range writers {
		writing.Go(func() {
			var stamps []client.Timestamp
			for ; !stop.Load() && t.Context().Err() == nil; commits.Add(1) {
				stamps = append(stamps, commit(fmt.Sprint(id, "/", len(stamps))))
			}
			for i, first := range stamps {
				if again := commit(fmt.Sprint(id, "/", i)); again != first {
					t.Errorf("a transaction was answered %s, and its repeat %s", first, again)
					return
				}
			}
		})
	}
	for i := range replacements {
		before := commits.Load()
		await(t, "some commits", func() bool { return commits.Load() > before+5*writers })
		if i == replacements/2 {
			cluster.Nodes()[2].Kill()
		}
		noError(t, c.DeleteTable(t.Context(), "first"))
		noError(t, c.CreateTable(t.Context(), counters("first")))
	}
	stop.Store(true)
	writing.Wait()

	api := caller{t, cluster.URLs()[:2], cluster.AdminKey(), new(atomic.Int64)}
	for _, name := range []string{"left", "right"} {
		api.get("/v1/tables/"+name+"/row?id=1").has("row.n", fmt.Sprint(commits.Load()))
	}
	awaitRanges(t, c, 3)
}
