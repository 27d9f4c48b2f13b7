package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// withUnevenTables creates tables until two nodes have a majority of one, and of neither of two others. It returns those nodes, and that table first.
func withUnevenTables(t *testing.T, cluster *localcluster.Cluster, c *client.Client) (pair []*localcluster.Node, tables []string) {
	const count = 8
	for i := range count {
		noError(t, c.CreateTable(t.Context(), counters(fmt.Sprint("t", i))))
	}
	var replicas [count][]string
	await(t, "the ranges to settle on their nodes", func() bool {
		time.Sleep(3 * time.Second)
		before := replicas
		for i := range replicas {
			replicas[i] = must.Get(c.Ranges(t.Context(), fmt.Sprint("t", i)))[0].Replicas
		}
		return slices.EqualFunc(before[:], replicas[:], func(a, b []string) bool { return len(b) == 3 && slices.Equal(a, b) })
	})
	for _, a := range cluster.Nodes() {
		for _, b := range cluster.Nodes()[a.Number:] {
			lost := map[bool][]string{}
			for i, on := range replicas {
				both := slices.Contains(on, a.URL) && slices.Contains(on, b.URL)
				lost[both] = append(lost[both], fmt.Sprint("t", i))
			}
			if len(lost[true]) > 0 && len(lost[false]) > 1 {
				return []*localcluster.Node{a, b}, append(lost[true][:1], lost[false][:2]...)
			}
		}
	}
	t.Fatalf("no two nodes divide the tables: %v", replicas)
	return nil, nil
}

// standingRows is how many rows putStanding writes. They are too few to split a range, and their ids are negative.
const standingRows = 1000

func putStanding(t *testing.T, c *client.Client, table string) {
	var ops []client.Op
	for i := range standingRows {
		ops = append(ops, client.Put(table, fmt.Appendf(nil, `{"id":%d,"n":0}`, -1-i)))
	}
	_, err := c.Commit(t.Context(), ops...)
	noError(t, err)
}

func awaitExport(t *testing.T, c *client.Client, req client.ExportRequest) (export client.Export) {
	t.Helper()
	await(t, fmt.Sprintf("an export of %s at the snapshot %q", req.Table, req.Snapshot), func() bool {
		var err error
		export, err = c.CreateExport(t.Context(), req)
		return err == nil
	})
	return export
}

// wantHistoryReleased gives a table some history, and requires that to go once every export and the snapshots have.
func wantHistoryReleased(t *testing.T, c *client.Client, table string, snapshots ...string) {
	t.Helper()
	history := func() int64 { return must.Get(c.Status(t.Context())).HistoryBytes }
	awaitExport(t, c, client.ExportRequest{Table: table})
	putStanding(t, c, table)
	await(t, "some history", func() bool { return history() > 0 })
	for _, export := range must.Get(c.Exports(t.Context())) {
		noError(t, c.DeleteExport(t.Context(), export.ID))
	}
	for _, name := range snapshots {
		noError(t, c.DeleteSnapshot(t.Context(), name))
	}
	awaitWithin(t, time.Minute, "the history to be released", func() bool { return history() == 0 })
}

// insertedBy counts the rows with the ids 1 to last that an export must have, if each was written at most once.
func insertedBy(t *testing.T, c *client.Client, export client.Export, last int64) (count int64) {
	for id := range last {
		row, err := c.Get(t.Context(), export.Table, fmt.Appendf(nil, `{"id":%d}`, id+1))
		if client.CodeOf(err) == client.RowNotFound {
			continue
		}
		noError(t, err)
		if row.Version <= export.SnapshotTS {
			count++
		}
	}
	return count
}

func TestARangeThatIsDownHoldsUpNoOtherTable(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	const writers = 32
	cluster := startCluster(t, 5)
	c := newClient(t, cluster, client.Config{})
	pair, tables := withUnevenTables(t, cluster, c)
	for _, table := range tables {
		putStanding(t, c, table)
	}
	_, err := c.CreateSnapshot(t.Context(), client.SnapshotRequest{Name: "before", Tables: tables[:2]})
	noError(t, err)

	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stop()
	var next, acknowledged atomic.Int64
	for range writers {
		writing.Go(func() {
			for ctx.Err() == nil {
				row := fmt.Appendf(nil, `{"id":%d,"n":0}`, next.Add(1))
				if _, err := c.Commit(ctx, client.Put(tables[0], row), client.Put(tables[1], row), client.Put(tables[2], row)); err == nil {
					acknowledged.Add(1)
				}
			}
		})
	}
	await(t, "some commits", func() bool { return acknowledged.Load() > 10*writers })
	killNodes(pair...)
	stop()
	writing.Wait()

	// An instant is complete only when no lock from before it is left.
	// The tables share one, since a transaction that its client abandoned may still commit between two.
	wantAlike := func(tables []string) {
		instant := fmt.Sprint("of", len(tables))
		await(t, "an instant of the tables", func() bool {
			_, err := c.CreateSnapshot(t.Context(), client.SnapshotRequest{Name: instant, Tables: tables})
			return err == nil
		})
		var checksums []string
		for _, table := range tables {
			export := awaitExport(t, c, client.ExportRequest{Table: table, Snapshot: instant})
			must.Equal(t, table+" has the acknowledged rows", export.Rows >= standingRows+acknowledged.Load(), true)
			checksums = append(checksums, export.Checksum)
		}
		must.Equal(t, "the tables' checksums", slices.Compact(slices.Clone(checksums)), checksums[:1])
	}
	var plain []client.Export
	for _, table := range tables[1:] {
		plain = append(plain, awaitExport(t, c, client.ExportRequest{Table: table}))
	}
	wantAlike(tables[1:])
	wantHistoryReleased(t, c, tables[1], "of2", "before") // the range that is down still has the second
	wantHistoryReleased(t, c, tables[1])

	for _, n := range pair {
		noError(t, n.Start())
	}
	for _, table := range tables {
		plain = append(plain, awaitExport(t, c, client.ExportRequest{Table: table}))
	}
	wantAlike(tables)
	for _, export := range plain {
		must.Equal(t, fmt.Sprintf("the rows of %s at %d", export.Table, export.SnapshotTS), export.Rows, standingRows+insertedBy(t, c, export, next.Load()))
	}
}
