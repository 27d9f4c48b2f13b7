package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const churnTable = "churn"

// churn is a ledger that is written to in counted steps, so that its history can be foretold.
type churn struct {
	testing.TB
	cluster *localcluster.Cluster
	client  *client.Client
	ledger  *ledger.Ledger
	rng     *rand.Rand
	weights []float64 // cumulative, by rank
	ranked  []int     // the row of each rank
	added   []int64   // to each row's balance since it was last replaced, plus replacement for each time
}

const replacement = 1 << 32

// instant is an export, and what had been added to each row when it was made.
type instant struct {
	client.Export
	added []int64
}

// newChurn loads a ledger into some ranges. Writes will follow Zipf's law with exponent skew.
func newChurn(t testing.TB, cluster *localcluster.Cluster, rows, width, ranges int, skew float64) *churn {
	c := &churn{TB: t, cluster: cluster, rng: rand.New(rand.NewPCG(1, 2)), added: make([]int64, rows)}
	var err error
	c.ledger, err = ledger.New(ledger.Spec{Seed: 1, Rows: int64(rows), Width: width, Key: ledger.IntKey})
	noError(c, err)
	c.client = newClient(t, cluster, client.Config{})

	noError(c, c.client.CreateTable(t.Context(), c.ledger.Table(churnTable)))
	var splits []json.RawMessage
	for r := 1; r < ranges; r++ {
		splits = append(splits, c.key(r*rows/ranges))
	}
	noError(c, c.client.SplitTable(t.Context(), churnTable, splits))
	c.commit(rows, max(1, 128<<10/width), func(row int) client.Op {
		return client.Put(churnTable, c.ledger.AppendJSON(nil, c.row(row, 0)))
	})

	c.ranked = c.rng.Perm(rows)
	var sum float64
	for rank := range rows {
		sum += math.Pow(float64(rank+1), -skew)
		c.weights = append(c.weights, sum)
	}
	return c
}

func (c *churn) key(row int) json.RawMessage { return c.ledger.AppendKey(nil, c.ledger.ID(int64(row))) }

func (c *churn) row(row int, added int64) ledger.Row {
	r := c.ledger.Row(c.ledger.ID(int64(row)), uint32(added/replacement))
	r.Balance += added % replacement
	return r
}

func (c *churn) line(row int, added int64) []byte {
	return append(c.ledger.AppendLine(nil, base.NDJSON, c.row(row, added)), '\n')
}

func (c *churn) commit(count, batch int, op func(i int) client.Op) {
	c.Helper()
	var g errgroup.Group
	g.SetLimit(8)
	for from := 0; from < count; from += batch {
		var ops []client.Op
		for i := from; i < min(from+batch, count); i++ {
			ops = append(ops, op(i))
		}
		g.Go(func() error {
			_, err := c.client.Commit(c.Context(), ops...)
			return err
		})
	}
	noError(c, g.Wait())
}

// write makes perRow writes for each row of the table, and returns how many that was.
func (c *churn) write(perRow float64) int {
	c.Helper()
	count := int(perRow * float64(len(c.added)))
	c.commit(count, 500, func(int) client.Op {
		row := c.pick()
		c.added[row]++
		return client.Add(churnTable, c.key(row), ledger.BalanceColumn, 1)
	})
	return count
}

// replace is like write, but gives each row new values in all its columns. So history takes as much disk as the rows did.
func (c *churn) replace(perRow float64) {
	c.Helper()
	rows := make([]int, int(perRow*float64(len(c.added))))
	for i := range rows {
		rows[i] = c.pick()
		c.added[rows[i]] = (c.added[rows[i]]/replacement + 1) * replacement
	}
	c.commit(len(rows), 500, func(i int) client.Op { // a row that is picked twice gets its last values both times, since the order is open
		return client.Put(churnTable, c.ledger.AppendJSON(nil, c.row(rows[i], c.added[rows[i]])))
	})
}

func (c *churn) pick() (row int) {
	rank, _ := slices.BinarySearch(c.weights, c.rng.Float64()*c.weights[len(c.weights)-1])
	return c.ranked[rank]
}

func (c *churn) export(req client.ExportRequest) instant {
	c.Helper()
	req.Table = churnTable
	e, err := c.client.CreateExport(c.Context(), req)
	noError(c, err)
	return instant{e, slices.Clone(c.added)}
}

func (c *churn) end(instants ...instant) {
	c.Helper()
	var g errgroup.Group
	for _, in := range instants {
		g.Go(func() error { return c.client.DeleteExport(c.Context(), in.ID) })
	}
	noError(c, g.Wait())
}

// file returns the bytes that an instant must have.
func (c *churn) file(in instant) (file []byte) {
	for row, added := range in.added {
		file = append(file, c.line(row, added)...)
	}
	return file
}

// need returns the size of the replaced versions that some instants, oldest first, can see.
func (c *churn) need(instants ...instant) (bytes int64) {
	for row, now := range c.added {
		for i, in := range instants {
			if then := in.added[row]; then != now && (i == 0 || then != instants[i-1].added[row]) {
				bytes += int64(len(c.line(row, then)))
			}
		}
	}
	return bytes
}

func (c *churn) status() client.Status {
	c.Helper()
	status, err := c.client.Status(c.Context())
	noError(c, err)
	return status
}

// copies is how many replicas each range has, with its observer.
func (c *churn) copies() int64 {
	return int64(min(3, len(c.cluster.Nodes())) + min(1, len(c.cluster.ExportNodes())))
}

// until waits for at most as long as cleanup may take.
func (c *churn) until(what string, done func() bool) {
	c.Helper()
	began := time.Now()
	for ; !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			c.Fatalf("waited a minute for %s; the cluster says %+v", what, c.status())
		}
	}
}

// untilKept waits until the cluster keeps exactly what some instants need.
func (c *churn) untilKept(instants ...instant) {
	c.Helper()
	want := c.copies() * c.need(instants...)
	c.until("history to be what its instants need", func() bool {
		status := c.status()
		return status.HistoryBytes == want && status.Snapshots == len(instants)
	})
}

// storeBytes is what du shows for the stores of all nodes.
func (c *churn) storeBytes() (bytes int64) {
	for _, n := range c.cluster.Nodes() {
		_ = filepath.WalkDir(filepath.Join(n.Dir, "data", "store"), func(_ string, e fs.DirEntry, err error) error {
			if err != nil {
				return nil //nolint:nilerr // it has just been deleted
			}
			if info, err := e.Info(); err == nil && !e.IsDir() {
				bytes += info.Size()
			}
			return nil
		})
	}
	return bytes
}

// historyFileBytes is the part of storeBytes that is old versions, whether they are needed or not.
func (c *churn) historyFileBytes() float64 {
	c.Helper()
	return c.sumOfMetric("tidemark_store_history_bytes")
}

// sumOfMetric adds up a metric without labels over the storage nodes.
func (c *churn) sumOfMetric(name string) (sum float64) {
	c.Helper()
	for _, n := range c.cluster.Nodes() {
		value, err := metricOf(c.Context(), c.cluster, n, name)
		noError(c, err)
		sum += value
	}
	return sum
}

func metricOf(ctx context.Context, cluster *localcluster.Cluster, n *localcluster.Node, name string) (value float64, err error) {
	node, err := client.New(client.Config{URLs: []string{n.URL}, Key: cluster.AdminKey()})
	if err != nil {
		return 0, err
	}
	defer node.Close()
	metrics, err := node.Metrics(ctx)
	if err == nil {
		_, rest, _ := strings.Cut(string(metrics), "\n"+name+" ")
		_, err = fmt.Sscan(rest, &value)
	}
	return value, err
}
