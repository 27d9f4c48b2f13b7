package meta

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func (r *rig) records(space string) (count int) {
	r.store.Scan(space, space+"\xff", func(_, _ []byte) bool { count++; return true })
	return count
}

func TestEvictionsTakeBoundedRoom(t *testing.T) {
	quick.SkipUnlessLong(t)
	r, nights := newRig(t), 1
	r.expect("", Command{Format: base.LatestVersion})
	r.expect("", nightly("nightly"))
	evict := func(snapshots int) {
		for range snapshots {
			nights++
			r.expect("", Command{EvictPin: r.pin(r.firing(nights))})
		}
	}
	reason := func(n int) base.EndReason {
		return r.exportOf("e", r.Catalog.Schedule("nightly").SnapshotName(night(n)), base.SnapshotExpired).Err.Reason
	}
	evict(keptEvictions)
	full := r.records(statemachine.MetaSpace)
	must.Equal(t, "the first one's reason", reason(2), base.EndBudget)
	r.restart()
	evict(10)
	must.Equal(t, "records", r.records(statemachine.MetaSpace), full)
	must.Equal(t, "reasons", []base.EndReason{reason(11), reason(12), reason(nights)}, []base.EndReason{base.EndLease, base.EndBudget, base.EndBudget})
}
