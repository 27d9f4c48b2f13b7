package mend

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/replicatest"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestAReplicaTakesOnlyWhatDiffersFromAPeerThatHasComeAsFar(t *testing.T) {
	d, wide := replicatest.Pair(), strings.Repeat("x", 10_000)
	db := replicatest.StoreWith(t, statemachine.RowSpace, map[string]string{"changed": "old", "deleted": "old", "same": wide})
	theirs := map[string]string{"added": "new", "changed": "new", "same": wide}
	own := Stalled{
		Range: d.ID, ID: d.Replicas[0].ID, Span: d.Span, Intervals: []statemachine.Interval{record.WholeSpace(statemachine.RowSpace)},
		Records: db.View(), Index: 5, Nodes: []base.NodeID{2},
		Open: func(base.RangeID, []byte, statemachine.Store) (statemachine.Machine, error) { return nil, nil },
	}
	defer own.Records.Close()
	changes := db.NewBuffer()
	_, err := From(replicatest.HostWithPeer(t, d, 4, theirs), own, changes)
	must.Equal(t, "whether a peer that is behind is refused", err != nil && err.Error() == "no member that has come as far can supply what it lacks" && changes.Bytes() == 0, true)

	parts := must.Get(From(replicatest.HostWithPeer(t, d, 6, theirs), own, changes))
	must.Equal(t, "the replica afterwards", []any{len(parts), parts[0].Record.ID, parts[0].Record.Applied.Index}, []any{1, own.ID, uint64(6)})
	must.Equal(t, "whether the row that is the same was left out", changes.Bytes() < len(wide), true)
	changes.Commit()
	must.Equal(t, "the rows", replicatest.Records(db, statemachine.RowSpace), theirs)
}
