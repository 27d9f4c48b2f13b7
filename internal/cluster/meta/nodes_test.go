package meta

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestOnlyAClusterThatNeverHadThreeVotersGoesBackToTwoNodes(t *testing.T) {
	voter := func(node base.NodeID) base.Replica { return base.Replica{ID: base.NewReplicaID(1, node)} }
	learner := func(node base.NodeID) base.Replica {
		return base.Replica{ID: base.NewReplicaID(1, node), Learner: true}
	}
	for name, c := range map[string]struct {
		meta, table []base.Replica
		leaver      base.NodeID
		isUp        bool
		want        base.Code
	}{
		"it holds nothing":              {meta: []base.Replica{voter(1)}, leaver: 2},
		"its successor has a copy too":  {meta: []base.Replica{voter(1), learner(2), learner(3)}, leaver: 2},
		"it has the only second copy":   {meta: []base.Replica{voter(1), learner(2)}, leaver: 2, want: base.InUse},
		"it is the voter":               {meta: []base.Replica{voter(1), learner(3)}, leaver: 1, want: base.InUse},
		"it votes in a range":           {meta: []base.Replica{voter(1), learner(3)}, table: []base.Replica{voter(1), voter(2), voter(3)}, leaver: 2, want: base.InUse},
		"three nodes vote":              {meta: []base.Replica{voter(1), voter(2), voter(3)}, leaver: 2, want: base.InUse},
		"it is up, or the log is older": {meta: []base.Replica{voter(1)}, leaver: 2, isUp: true, want: base.InUse},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for n := 2; n <= 3; n++ {
				r.expect("", Command{Join: &Node{Addr: fmt.Sprint("a:", n), Token: fmt.Sprint(n)}})
			}
			r.SetMembers(c.meta, base.Observers{})
			if c.table != nil {
				r.Ranges[0].Descriptor.Replicas = c.table
			}
			r.expect(c.want, Command{Drain: c.leaver, IsDown: !c.isUp})
			if c.want == "" {
				must.Equal(t, "the replicas", r.Catalog.Replicas, 2)
				r.expect("", Command{Drain: c.leaver})
				r.expect(base.InUse, Command{Drain: 3, IsDown: true})
			}
		})
	}
}
