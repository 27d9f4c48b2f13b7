package export_test

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAStorageNodePacesPiecesHoweverSmallTheyAre(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		const pieces = 50
		c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, Rows: pieces, RowsPerPiece: 1, CacheBytes: 1 << 30})
		must.Get(read(t, open(t, c.Nodes[0], c.Export(base.NDJSON, 1)), 0, int64(len(c.File(base.NDJSON))), false))
		if charged := time.Duration(c.Nodes[0].Governor.Charged.Load()); charged < pieces*time.Millisecond {
			t.Errorf("the governor was asked for %v for %d pieces", charged, pieces)
		}
	})
}
