package mend

import (
	"strings"
	"testing"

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
		Records: db.View(), Index: 5, Progress: func() uint64 { return 5 },
	}
	defer own.Records.Close()
	changes := db.NewBuffer()
	_, err := From(replicatest.HostWithPeer(t, d, 4, theirs), 2, own, changes)
	must.Equal(t, "from a peer that is behind", err, errBehind)

	parts := must.Get(From(replicatest.HostWithPeer(t, d, 6, theirs), 2, own, changes))
	must.Equal(t, "the replica afterwards", []any{len(parts), parts[0].Record.ID, parts[0].Record.Applied.Index}, []any{1, own.ID, uint64(6)})
	must.Equal(t, "whether the row that is the same was left out", changes.Bytes() < len(wide), true)
	changes.Commit()
	must.Equal(t, "the rows", replicatest.Records(db, statemachine.RowSpace), theirs)
}
