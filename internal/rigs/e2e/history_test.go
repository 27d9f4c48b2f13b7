package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
)

func (c *churn) wantFile(in instant) {
	c.Helper()
	var got bytes.Buffer
	noError(c, c.client.Download(c.Context(), in.Export, &got, client.DownloadOptions{}))
	if !bytes.Equal(got.Bytes(), c.file(in)) {
		c.Fatalf("the export at %s has the wrong bytes", in.SnapshotTS)
	}
}

func (c *churn) state(in instant) client.Export {
	c.Helper()
	e, err := c.client.Export(c.Context(), in.ID)
	noError(c, err)
	return e
}

func TestHistory(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	c := newChurn(t, cluster, 20_000, 256, 10, 0)
	for _, test := range []struct {
		name string
		run  func(*testing.T, *churn)
	}{
		{"only what is needed", testOnlyWhatIsNeeded},
		{"progress lets go", testProgressLetsGo},
		{"a budget ends one export", testBudget},
		{"the files go too", testFilesGo},
	} {
		t.Run(test.name, func(t *testing.T) {
			c.TB = t
			test.run(t, c)
			c.untilKept()
		})
	}
}

func testOnlyWhatIsNeeded(_ *testing.T, c *churn) {
	var live []instant
	for i := range 6 {
		live = append(live, c.export(client.ExportRequest{}))
		c.write(0.2)
		if i == 3 { // so that some buckets belong to two ranges
			noError(c, c.client.SplitTable(c.Context(), churnTable, []json.RawMessage{c.key(500), c.key(1500), c.key(9999)}))
		}
	}
	for _, i := range []int{2, 4, 1, 0, 1, 0} { // middle, newest, beside the oldest, oldest, and the rest
		c.untilKept(live...)
		c.wantFile(live[i])
		c.end(live[i])
		live = slices.Delete(live, i, i+1)
		c.untilKept(live...)
		c.write(0.1)
	}
}

// testProgressLetsGo confirms a tenth of the file for each tenth of 1.08 writes a row.
func testProgressLetsGo(t *testing.T, c *churn) {
	const steps = 10
	in := c.export(client.ExportRequest{})
	defer c.end(in)
	var offset, peak int64
	for rows, step := len(in.added), 1; step < steps; step++ {
		c.write(1.08 / steps)
		from := step * rows / steps
		for row := from - rows/steps; row < from; row++ {
			offset += int64(len(c.line(row, in.added[row])))
		}
		// One byte into a range, the one before it is no longer needed.
		noError(c, c.client.ConfirmProgress(t.Context(), in.ID, offset+1))
		rest := instant{added: slices.Concat(c.added[:from], in.added[from:])}
		c.untilKept(rest)
		c.until("held_bytes to be exact", func() bool { return c.state(in).HeldBytes == c.need(rest) })
		peak = max(peak, c.need(rest))
	}
	if peak > in.Bytes/4 {
		t.Errorf("it held %d bytes of a table of %d", peak, in.Bytes)
	}
}

// It runs alone, since requests that other tests hold up are no rush.
func TestARushSharesInstants(t *testing.T) {
	const requests = 40
	c := newChurn(t, startCluster(t, 3), 20_000, 256, 10, 0)
	var wg sync.WaitGroup
	exports := make([]instant, requests)
	for i := range exports {
		wg.Go(func() {
			time.Sleep(time.Second * time.Duration(i) / requests)
			before, err := c.client.Commit(t.Context(), client.Add(churnTable, c.key(i), "balance", 0))
			if err == nil {
				exports[i].Export, err = c.client.CreateExport(t.Context(), client.ExportRequest{Table: churnTable})
			}
			if err != nil || exports[i].SnapshotTS < before {
				t.Errorf("request %d, after a write at %s, got the instant %s: %v", i, before, exports[i].SnapshotTS, err)
			}
		})
	}
	wg.Wait()
	if pins := c.status().Snapshots; pins > 4 {
		t.Errorf("%d requests made %d pins", requests, pins)
	}
	c.end(exports...)
	c.untilKept()
}

func testBudget(t *testing.T, c *churn) {
	const budget = 1 << 20
	free := c.export(client.ExportRequest{})
	defer c.end(free)
	tight := c.export(client.ExportRequest{StorageBudgetBytes: new(int64(budget))})
	c.write(0.2) // about nine tenths of the budget
	c.untilKept(free, tight)
	time.Sleep(3 * time.Second)
	if c.state(tight).State != "active" {
		t.Fatalf("it ended with %d bytes held", c.need(tight))
	}
	c.write(0.05)
	awaitEnd(newCaller(t, c.cluster), tight.URL, "budget")
	c.untilKept(free)
	c.wantFile(free)
}

func testFilesGo(_ *testing.T, c *churn) {
	var instants []instant
	for c.historyFileBytes() < 6<<20 { // the store holds its first megabytes in memory
		instants = append(instants, c.export(client.ExportRequest{}))
		c.replace(1)
	}
	c.end(instants...)
	c.until("the files of history to go", func() bool { return c.historyFileBytes() < 1<<20 })
}

// Each kill comes when a release has been flushed, so that the log does not replay it, and before it is compacted.
func TestFilesGoThoughARestartInterruptsTheCleanup(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, "--memory-bytes", "32MiB")
	c, node := newChurn(t, cluster, 8000, 1667, 8, 0), cluster.Nodes()[0]
	tables := 0
	restart := func() {
		tables++ // a new replica flushes the store
		name := fmt.Sprint("flush", tables)
		noError(t, c.client.CreateTable(t.Context(), c.ledger.Table(name)))
		_, err := c.client.Commit(t.Context(), client.Put(name, c.ledger.AppendJSON(nil, c.row(0, 0))))
		noError(t, err)
		node.Kill()
		noError(t, node.Restart(t.Context()))
	}
	first := c.export(client.ExportRequest{})
	c.replace(3)
	second := c.export(client.ExportRequest{})
	c.replace(3)
	c.untilKept(first, second) // a range applies a commit after it is answered, and its rows must be in the files that are measured
	noError(t, errors.Join(node.Stop(), node.Restart(t.Context())))
	both, history := c.storeBytes(), int64(c.historyFileBytes())

	c.end(first)
	c.untilKept(second)
	restart()
	c.until("the first instant's half of the history to leave the disk", func() bool {
		return c.storeBytes() < both-history*4/10 && c.historyFileBytes() < 0.6*float64(history)
	})
	c.wantFile(second)

	c.end(second)
	noError(t, c.client.DeleteTable(t.Context(), churnTable))
	c.until("the table's replicas to be removed", func() bool { return c.status().Nodes[0].Replicas == 1+tables })
	restart()
	c.until("the table to leave the disk", func() bool { return c.storeBytes() < 1<<20 })
}
