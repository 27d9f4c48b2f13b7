package export_test

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func wantSenders(t *testing.T, when string, f *export.File, want ...base.NodeID) {
	t.Helper()
	named := map[base.NodeID]bool{}
	for _, p := range must.Get(f.Pieces(t.Context(), 0)) {
		named[p.Sender.ID] = true
	}
	if got := slices.Sorted(maps.Keys(named)); !slices.Equal(got, want) {
		t.Errorf("%s, the pieces are sent by nodes %v, not %v", when, got, want)
	}
}

// readTogether has several readers each take a stretch of a file, and checks what they get.
func readTogether(t *testing.T, f *export.File, want []byte, readers int64) {
	var group sync.WaitGroup
	for i := range readers {
		group.Go(func() {
			from, to := i*f.Size()/readers, (i+1)*f.Size()/readers
			got, err := read(t, f, from, to, false)
			if err != nil || !bytes.Equal(got, want[from:to]) {
				t.Errorf("bytes %d to %d are wrong: %v", from, to, err)
			}
		})
	}
	group.Wait()
}

func TestANodeWhoseScansAreBehindSendsNothing(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, exporttest.Options{Nodes: 3, Replicas: 3, ExportNodes: 3, Rows: 4000, RowsPerPiece: 40, CacheBytes: 1 << 30})
		for i := range c.Ranges() {
			d := &c.Ranges()[i].Descriptor
			d.SetMembers(d.Replicas, base.Observers{First: 4})
		}
		c.Nodes[3].ScanDelay.Store(int64(2 * time.Second))
		f := open(t, c.Nodes[5], c.Export(base.NDJSON, 1))
		wantSenders(t, "at first", f, 4, 5, 6)

		var reading sync.WaitGroup
		reading.Go(func() { readTogether(t, f, c.File(base.NDJSON), 16) })
		time.Sleep(5 * time.Second)
		wantSenders(t, "while the observer is behind", f, 5, 6)

		c.Nodes[3].ScanDelay.Store(0)
		reading.Wait()
		time.Sleep(15 * time.Second)
		wantSenders(t, "once it has caught up", f, 4, 5, 6)
	})
}
