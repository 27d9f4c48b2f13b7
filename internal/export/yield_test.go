package export_test

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAnExportThatYieldsWaitsButIsNotIdle(t *testing.T) {
	t.Parallel()
	c := exporttest.Start(t, standard)
	e, other, n := c.Export(base.NDJSON, 1), c.Export(base.CSV, 1), c.Nodes[0]
	n.SetYielding([]meta.ExportID{e.ID})
	wantWholeFile(t, c, n, other)
	n.TakeActivity()

	f, done := open(t, n, e), make(chan error, 1)
	go func() {
		_, err := read(t, f, 0, 1000, false)
		done <- err
	}()
	time.Sleep(500 * time.Millisecond)
	var got []meta.Activity
	eventually(t, "it counts as in use", func() bool { got = n.TakeActivity(); return len(got) > 0 })
	must.Equal(t, "the bytes that it was sent meanwhile", got[0].SentBytes, 0)
	n.SetYielding(nil)
	must.Equal(t, "its error once it need not yield", <-done, nil)
}
