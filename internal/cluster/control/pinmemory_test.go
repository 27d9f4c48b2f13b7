package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

func TestInstantsThatTheNodesHaveNoMemoryForAreRefused(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	for limit, fit := range map[int64]int{1: leastPins, 2 * (replicaBytes + 10*pinBytes): 10} {
		r := newLeaderRig(t)
		r.MemoryLimit = limit
		r.addTable("t", 1)
		r.startPinning()
		must.Equal(t, "the snapshot", codeOf(r.ask(meta.Claim{Snapshot: &meta.SnapshotSpec{Name: "s", Tables: []string{"t"}, Lease: time.Hour}})), "")
		for i := 1; i < fit; i++ {
			must.Equal(t, "an export that fits", codeOf(r.ask(exportOf(meta.ExportID(fmt.Sprint(i)), "t", ""))), "")
		}
		must.Equal(t, "one more instant", codeOf(r.ask(exportOf("more", "t", ""))), base.Busy)
		must.Equal(t, "an export of the snapshot", codeOf(r.ask(exportOf("shared", "t", "s"))), "")
		r.apply(meta.Command{EndExport: &meta.EndExport{ID: "1", Reason: base.EndReleased}})
		must.Equal(t, "one more once another has ended", codeOf(r.ask(exportOf("more", "t", ""))), "")
	}
}
