package load

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// fakeCluster holds one table in memory.
type fakeCluster struct {
	// beforeCommit, if set, may delay or fail a transaction, or a part of a load, which has no ops.
	beforeCommit func(ops []client.Op) error
	// writer says that the key is a writer's, and listed holds the exports that an admin's would see.
	writer bool
	listed []client.Export

	mu           sync.Mutex
	table        *schema.Table
	rows         map[string]schema.Row
	load         *fakeLoad
	loads, parts int      // so far
	mayReplace   bool     // as the last load asked
	starts       []string // of all ranges but the first
	label        string
	commits      [][]int // the ranges that each touched
}

// newCluster takes columns such as "*id int64" (in the key) and "memo string?" (nullable).
func newCluster(columns ...string) *fakeCluster {
	def := schema.Definition{Name: "t"}
	for _, c := range columns {
		c, inKey := strings.CutPrefix(c, "*")
		c, nullable := strings.CutSuffix(c, "?")
		space := strings.LastIndexByte(c, ' ')
		def.Columns = append(def.Columns, schema.Column{Name: c[:space], Type: schema.Type(c[space+1:]), Nullable: nullable})
		if inKey {
			def.PrimaryKey = append(def.PrimaryKey, c[:space])
		}
	}
	return &fakeCluster{table: must.Get(schema.Compile(def)), rows: map[string]schema.Row{}}
}

func (c *fakeCluster) Table(context.Context, string) (client.Table, error) {
	if c.table == nil {
		return client.Table{}, base.Errorf(base.TableNotFound, "no such table")
	}
	return c.table.Definition(), nil
}

func (c *fakeCluster) Scan(_ context.Context, req client.ScanRequest) (client.Page, error) {
	if req.After == "" {
		return client.Page{Next: "a later range"}, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	rows := c.rows
	if c.load != nil {
		rows = c.load.rows
	}
	return client.Page{Rows: make([]client.Row, min(len(rows), req.Limit))}, nil
}

func (c *fakeCluster) Status(context.Context) (client.Status, error) {
	return client.Status{Nodes: make([]client.Node, 3)}, nil
}

func (c *fakeCluster) Ranges(context.Context, string) ([]client.Range, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	ranges := []client.Range{{}}
	for _, start := range c.starts {
		ranges = append(ranges, client.Range{Start: []byte(start), Leader: start})
	}
	return ranges, nil
}

func (c *fakeCluster) SplitTable(_ context.Context, _ string, keys []json.RawMessage) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key := range keys {
		c.starts = append(c.starts, string(must.Get(c.table.ParseKey(key))))
	}
	slices.Sort(c.starts)
	return nil
}

func (c *fakeCluster) rangeOf(key string) int {
	i, _ := slices.BinarySearch(c.starts, key+"\x00")
	return i
}

func (c *fakeCluster) Commit(_ context.Context, ops ...client.Op) (client.Timestamp, error) {
	if c.beforeCommit != nil {
		if err := c.beforeCommit(ops); err != nil {
			return 0, err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, op := range ops {
		if op.IfVersion != nil && c.rows[string(c.table.AppendKey(nil, must.Get(c.table.ParseRow(nil, op.Row))))] != nil {
			return 0, base.Errorf(base.ConditionFailed, "the row exists")
		}
	}
	touched := map[int]bool{}
	for _, op := range ops {
		if op.Row == nil {
			delete(c.rows, string(must.Get(c.table.ParseKey(op.Key))))
			continue
		}
		row := must.Get(c.table.ParseRow(nil, op.Row))
		if !op.AllowYearZero {
			must.Do(c.table.CheckWritable(row))
		}
		key := string(c.table.AppendKey(nil, row))
		c.rows[key], touched[c.rangeOf(key)] = row, true
	}
	c.commits = append(c.commits, slices.Collect(maps.Keys(touched)))
	return 1, nil
}

func (c *fakeCluster) Label(context.Context, string) (string, error) { return c.label, nil }

func (c *fakeCluster) SetLabel(_ context.Context, _, was, label string) error {
	if c.label != was && c.label != label {
		return base.Errorf(base.ConditionFailed, "it has another label")
	}
	c.label = label
	return nil
}

var errWriter = base.Errorf(base.Forbidden, "a writer may not do that")

func (c *fakeCluster) Exports(context.Context) ([]client.Export, error) {
	if c.writer {
		return nil, errWriter
	}
	return slices.Clone(c.listed), nil
}

// listing makes the cluster list a CSV export of a table.
func (c *fakeCluster) listing(table, text string) *fakeCluster {
	checksum := client.FormatChecksum(schema.Checksum([]byte(text)))
	c.listed = append(c.listed, client.Export{Table: table, Rows: int64(strings.Count(text, "\n") - 1), Bytes: int64(len(text)), Checksum: checksum})
	return c
}

func (c *fakeCluster) export(f base.Format) string {
	out := c.table.Header(f)
	for _, key := range slices.Sorted(maps.Keys(c.rows)) {
		out = c.table.AppendLine(out, f, c.rows[key])
	}
	return string(out)
}

// loadOne loads a single file into the table t.
func loadOne(ctx context.Context, c Cluster, r io.Reader, opts Options) (Report, error) {
	return Load(ctx, c, "t", opts, File{Content: r})
}

// sources are the two ways in which text reaches a load.
var sources = map[string]func(*testing.T, string) io.Reader{"pipe": pipe, "file": file}

func pipe(_ *testing.T, text string) io.Reader { return bytes.NewBufferString(text) }

func file(t *testing.T, text string) io.Reader {
	path := filepath.Join(t.TempDir(), "input")
	must.Do(os.WriteFile(path, []byte(text), 0o600))
	f := must.Get(os.Open(path))
	t.Cleanup(func() { f.Close() })
	return f
}

func wantError(t *testing.T, err error, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if err == nil || !strings.Contains(err.Error(), part) {
			t.Errorf("got error %v, want one with %q", err, part)
		}
	}
}
