// Package fakecluster serves a little of the HTTP interface from memory, with faults on demand,
// for the tests of clients. It has one table, whose key is the int64 column "id".
package fakecluster

import (
	"bytes"
	"cmp"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
)

const (
	// Key is the API key that every fake cluster accepts.
	Key = "secret"
	// RowsPerRange says who leads what: node i has the ids from i*RowsPerRange.
	RowsPerRange = 100

	piecesPerList = 50
)

// A Fault stands between a request and a node. It may call serve, with any writer, or not.
type Fault func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc)

// Cluster is a fake cluster. Its nodes share their state.
type Cluster struct {
	Nodes []*httptest.Server
	// Homes, if set before an export is made, is how many of the nodes hold its pieces.
	Homes int

	network *memnet.Network // nil for real sockets

	mu      sync.Mutex
	table   client.Table
	pieces  [][]byte // what the next export will hold
	fault   Fault
	commits map[string]int // by idempotency key
	exports []*export
}

type export struct {
	client.Export
	repeat  string
	content []byte
	pieces  []client.Piece
}

// New starts a cluster that lasts until the test ends.
func New(t testing.TB, nodes int) *Cluster {
	c := &Cluster{network: memnet.Of(t), commits: map[string]int{}, table: client.Table{
		Name: "ledger", PrimaryKey: []string{"id"},
		Columns: []client.Column{{Name: "id", Type: schema.Int64}, {Name: "memo", Type: schema.String}},
	}}
	for i := range nodes {
		routes := c.routes(i)
		node := c.Serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			c.mu.Lock()
			fault := c.fault
			c.mu.Unlock()
			if IsDownload(r) {
				w.Header().Set("Tidemark-Checksum", "0000000000000000") // clients only look whether it is there
			}
			if fault == nil {
				routes.ServeHTTP(w, r)
			} else {
				fault(i, w, r, routes.ServeHTTP)
			}
		}))
		t.Cleanup(func() { node.CloseClientConnections(); node.Close() })
		c.Nodes = append(c.Nodes, node)
	}
	return c
}

// Client returns a client of cfg.URLs, or else of the first node, that lasts until the test ends.
func (c *Cluster) Client(t testing.TB, cfg client.Config) *client.Client {
	cfg.Key = cmp.Or(cfg.Key, Key)
	if cfg.URLs == nil {
		cfg.URLs = []string{c.Nodes[0].URL}
	}
	if c.network != nil && cfg.DialContext == nil {
		cfg.DialContext = c.Dial
	}
	made, err := client.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(made.Close)
	return made
}

// SetFault replaces the fault. Nil removes it.
func (c *Cluster) SetFault(f Fault) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fault = f
}

// SetTable replaces the definition that exports carry.
func (c *Cluster) SetTable(table client.Table) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.table = table
}

// SetPieces says what later exports hold, and returns their bytes.
func (c *Cluster) SetPieces(pieces [][]byte) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pieces = pieces
	return bytes.Join(pieces, nil)
}

// Commits returns how many transactions have been applied.
func (c *Cluster) Commits() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.commits)
}

// Exports returns every export ever made, oldest first.
func (c *Cluster) Exports() []client.Export {
	c.mu.Lock()
	defer c.mu.Unlock()
	var all []client.Export
	for _, e := range c.exports {
		all = append(all, e.Export)
	}
	return all
}

// Expire ends the active exports.
func (c *Cluster) Expire(reason base.EndReason) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range c.exports {
		if e.State == "active" {
			e.State, e.Reason = "expired", string(reason)
		}
	}
}
