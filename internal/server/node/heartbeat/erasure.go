package heartbeat

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// mustShred returns a test for the store's deletions that may cover a dropped column's values, and are due to leave the disk.
// Those are in the tables that have dropped one, and in deleted tables, of which the catalog no longer says whether they had.
//
// History is due once the table has no instant left in its bucket. Until then exports release
// it a section at a time, and each of those releases would cost a compaction in every bucket.
func mustShred(view *meta.View) func(statemachine.Interval) bool {
	var dropping []base.TableID
	for _, t := range view.Stored() {
		if t.Revision() > 0 && view.TableByID(t.ID).Schema.LastDrop(t.Revision()) > 0 {
			dropping = append(dropping, t.ID)
		}
	}
	return func(deleted statemachine.Interval) bool {
		had, ok := ranges.VersionsIn(deleted)
		return ok && (view.Purged(had.FirstTable) && had.FirstTable != 0 || slices.ContainsFunc(dropping, func(table base.TableID) bool {
			return had.FirstTable <= table && table <= had.LastTable && !slices.ContainsFunc(view.Pins, func(p meta.Pin) bool {
				return had.Oldest <= p.TS && p.TS <= had.Newest && view.Pinned(p.TS, table) != nil
			})
		}))
	}
}
