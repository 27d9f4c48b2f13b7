package load

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// spreadAppend splits a table as for 64 MiB of rows that come after those of earlier nights.
func spreadAppend(t *testing.T, cluster Cluster, c *fakeCluster, night int) {
	t.Helper()
	var keys [][]byte
	for id := range 1000 {
		keys = append(keys, must.Get(c.table.ParseKey(must.Get(json.Marshal(map[string]int{"id": 1000*night + id})))))
	}
	if err := spread(t.Context(), cluster, "t", c.table, sample{keys: keys, bytes: 64 << 20}); err != nil {
		t.Fatal(err)
	}
}

func TestLoadsThatAppendDoNotEachAddRanges(t *testing.T) {
	c := newCluster("*id int64")
	for night := range 10 {
		spreadAppend(t, c, c, night)
		must.Equal(t, "the ranges on three nodes", len(c.starts)+1, 3*rangesPerNode)
	}
}

// fullCluster has as many ranges as it may.
type fullCluster struct{ *fakeCluster }

func (fullCluster) SplitTable(context.Context, string, []json.RawMessage) error {
	return base.Errorf(base.TooLarge, "too many ranges")
}

func TestALoadGoesOnWhenNoRangeMayBeAdded(t *testing.T) {
	c := newCluster("*id int64")
	spreadAppend(t, fullCluster{c}, c, 0)
}
