package heartbeat

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestATableThatWentUnseenMayHaveDroppedAColumn(t *testing.T) {
	empty, gone := meta.NewView(meta.Catalog{}), meta.NewView(meta.Catalog{LastTable: 1})
	must.Equal(t, "at the start of a new cluster", dropsColumn(nil, empty), false)
	must.Equal(t, "at a start after a table has gone", dropsColumn(nil, gone), true)
	must.Equal(t, "once that is known", dropsColumn(gone, gone), false)
}
