package machinestore

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/replicatest"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

func TestAHintServesOnlyItsOwnCommandAndKey(t *testing.T) {
	const share = 64 << 10
	s := &Store{Buffer: replicatest.Store(t).NewBuffer()}
	s.Set("ha", []byte("stored"))
	s.Commit()
	get := func(index uint64, key string) string {
		s.index = index
		return string(s.Get(key))
	}
	s.Receive([]raftpb.Entry{
		wire.NewHint(4, "ha", []byte("past")), {Index: 5, Data: []byte{2, 'h'}},
		wire.NewHint(6, "ha", []byte("hinted")), wire.NewHint(7, "ha", nil),
		wire.NewHint(8, "ha", []byte("hinted")), wire.NewHint(8, "ha", []byte("from another leader")),
	}, maxHintBytes)
	must.Equal(t, "between commands", get(0, "ha"), "stored")
	must.Equal(t, "with a hint that is cut short", get(5, "ha"), "stored")
	must.Equal(t, "another key", get(6, "hb"), "")
	must.Equal(t, "its own key", get(6, "ha"), "hinted")
	must.Equal(t, "a record that was absent", get(7, "ha"), "")
	must.Equal(t, "before a write", get(8, "ha"), "hinted")
	s.Set("ha", []byte("written"))
	must.Equal(t, "after a write", get(8, "ha"), "written")

	for range 3 {
		s.Receive([]raftpb.Entry{wire.NewHint(9, "ha", make([]byte, maxHintBytes/3))}, 2*maxHintBytes)
	}
	must.Equal(t, "hints held", len(s.received), 2)
	s.Passed(9)
	must.Equal(t, "no hints, nor room for any", s.received == nil, true)
	s.Receive([]raftpb.Entry{wire.NewHint(10, "ha", make([]byte, share))}, share)
	must.Equal(t, "those over the range's share", len(s.received), 0)
}
