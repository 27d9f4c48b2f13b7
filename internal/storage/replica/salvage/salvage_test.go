package salvage

import (
	"fmt"
	"log/slog"
	"maps"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/replicatest"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// startingHost has no replica yet.
type startingHost struct{ *replicatest.Host }

func (startingHost) Has(base.RangeID) bool                       { return false }
func (startingHost) Running() map[base.RangeID]snapshot.Snapshot { return nil }
func (startingHost) Describe(base.RangeID, record.Record) snapshot.Snapshot {
	panic("no state is left")
}
func (startingHost) Add(base.RangeID, func(map[base.RangeID]snapshot.Snapshot) error) (bool, error) {
	panic("it is not running")
}

func TestALostStateIsTakenOnlyIfTheLogGoesOnFromIt(t *testing.T) {
	d, theirs := replicatest.Pair(), map[string]string{"b": "theirs"}
	for index, want := range map[uint64]map[string]string{4: {}, 5: theirs, 6: theirs} {
		disk := record.Disk{Log: replicatest.Log(t), Store: replicatest.StoreWith(t, "", map[string]string{UnfinishedKey: "1", statemachine.RowSpace + "c": "stale"})}
		must.Do(disk.Log.Append([]raftlog.Write{{Range: d.ID, Replica: d.Replicas[0].ID, Reset: &raftlog.Position{Index: 5, Term: 1}}}, true))
		s := Salvager{Disk: disk, Host: startingHost{replicatest.HostWithPeer(t, d, index, theirs)}, Node: 1, Peers: []base.NodeID{2}, Logger: slog.New(slog.DiscardHandler)}
		must.Equal(t, "whether it was needed", must.Get(s.RunIfNeeded(false)), true)
		must.Equal(t, fmt.Sprint("the rows from a peer at entry ", index), replicatest.Records(disk.Store, statemachine.RowSpace), want)
		must.Equal(t, "the saved states", len(maps.Collect(disk.Records(d.ID, d.ID+1))), len(want))
	}
}
