package export_test

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// The time is virtual. The home stays up as far as the cluster knows, so only its silence shows the asker that it is stuck.
func TestAHomeWhoseDiskHangsIsLeftWithinSixteenSecondsAndASlowOneIsNot(t *testing.T) {
	for step, left := range map[time.Duration]bool{12 * time.Second: false, 17 * time.Second: true, time.Minute: true} {
		t.Run(step.String(), func(t *testing.T) {
			memnet.Simulate(t, func(t *testing.T) {
				c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, ExportNodes: 1, Rows: 10, RowsPerPiece: 20, CacheBytes: 1 << 30})
				asker, home, d := c.Nodes[0], c.Nodes[1], &c.Ranges()[0].Descriptor
				d.SetMembers(d.Replicas, base.Observers{First: 2})
				home.ScanDelay.Store(int64(step))
				f, began := open(t, asker, c.Export(base.NDJSON, 1)), time.Now()
				got, err := read(t, f, 0, f.Size(), false)
				must.Do(err)
				must.Equal(t, "the file", string(got), string(c.File(base.NDJSON)))
				must.Equal(t, "the asker scanned in its place", asker.Scanned.Load() > 0, left)
				if took := time.Since(began); took > 16*time.Second {
					t.Errorf("the download took %v", took)
				}
				time.Sleep(step)
			})
		})
	}
}
