package metarestore

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/recordsum"
	"github.com/quarrytide/tidemark/internal/storage/replica/replicatest"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

func TestTheRecordsAreRewrittenOnlyOnceAllThatMatchTheSumAreFound(t *testing.T) {
	storeWith := func(records map[string]string) *store.Store {
		return replicatest.StoreWith(t, statemachine.MetaSpace, records)
	}
	want, own := map[string]string{"a": "right", "b": "right"}, map[string]string{"a": "right", "b": "earlier", "c": "deleted"}
	sum := recordsum.Of(storeWith(want).NewBuffer(), metaRecords)
	db, peer := storeWith(own), storeWith(map[string]string{"a": "later", "b": "right"})
	host := replicatest.NewHost(t, func(_ base.NodeID, _ wire.Kind, q *raftpb.Message) (raftpb.Message, error) {
		return Answer(peer, nil, q)
	})

	found := Gather(host, db, base.Descriptor{}, nil)
	_, err := found.Rewrite(sum)
	must.Equal(t, "without the peer", []any{errors.Is(err, ErrRecordGone), replicatest.Records(db, statemachine.MetaSpace)}, []any{true, own})

	must.Do(found.addFrom(host, 2, base.MetaRange, []statemachine.Interval{metaRecords}))
	must.Get(found.Rewrite(sum))
	must.Equal(t, "with it", replicatest.Records(db, statemachine.MetaSpace), want)
}
