package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/localcluster"
	"github.com/quarrytide/tidemark/internal/schema"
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
	cluster.Nodes()[2].Kill() // which leaves attempts that only their homes can speak for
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
	cluster := startCluster(t, 5)
	c := newClient(t, cluster, client.Config{})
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
	noError(t, c.DeleteTable(t.Context(), "t"))
	status, err := c.Status(t.Context())
	if noError(t, err); status.Ranges != 1 {
		t.Errorf("%d ranges, while the deleted table's may yet come back with a decision", status.Ranges)
	}

	for _, n := range victims {
		noError(t, os.RemoveAll(n.Dir))
		noError(t, n.Start())
	}
	awaitRanges(t, c, 0)
}
