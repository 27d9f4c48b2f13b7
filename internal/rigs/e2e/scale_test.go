package e2e

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

// The split takes two stages, and the map more than one briefing.
func TestARestartedNodeServesOnlyWithTheWholeOfALongMap(t *testing.T) {
	t.Parallel()
	const table, count = "long", control.MapPage + 200
	cluster := startCluster(t, 4)
	node := cluster.Nodes()[3]
	c := newClient(t, cluster, client.Config{URLs: []string{node.URL}})
	l, err := ledger.New(ledger.Spec{Seed: 1, Rows: count, Width: 256, Key: ledger.IntKey})
	noError(t, err)
	noError(t, c.CreateTable(t.Context(), l.Table(table)))
	var keys []json.RawMessage
	for row := int64(1); row < count; row++ {
		keys = append(keys, l.AppendKey(nil, l.ID(row)))
	}
	noError(t, c.SplitTable(t.Context(), table, keys))
	before, err := c.Ranges(t.Context(), table)
	noError(t, err)

	noError(t, node.Restart(t.Context()))
	after, err := c.Ranges(t.Context(), table)
	noError(t, err)
	sameStart := func(a, b client.Range) bool { return bytes.Equal(a.Start, b.Start) }
	if len(before) != count || !slices.EqualFunc(before, after, sameStart) {
		t.Errorf("%d ranges before the restart and %d after it; want the same %d", len(before), len(after), count)
	}
}
