package confchange

import (
	"encoding/binary"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestBothKindsOfChangeCarryTheObservers(t *testing.T) {
	const proposal = 1<<60 | 9
	d := base.Descriptor{Generation: 3, Observer: 1, SecondObserver: 2}
	for want, context := range map[base.Observers]string{
		{}:                    "\x00\x00\x00\x03\x00\x00\x00\x00",
		{First: 4}:            "\x00\x00\x00\x03\x00\x00\x00\x04",
		{First: 4, Second: 5}: "\x00\x00\x00\x03\x00\x00\x00\x04\x00\x00\x00\x05",
	} {
		must.Equal(t, "the context", string(Context(d, want)), context)
		single := raftpb.ConfChange{ID: proposal, Context: []byte(context)}
		joint := raftpb.ConfChangeV2{Context: binary.BigEndian.AppendUint64([]byte(context), proposal)}
		for _, e := range []raftpb.Entry{{Type: raftpb.EntryConfChange, Data: must.Get(single.Marshal())}, {Type: raftpb.EntryConfChangeV2, Data: must.Get(joint.Marshal())}} {
			change, id, err := Decode(&e)
			must.Do(err)
			must.Equal(t, "the proposal", id, proposal)
			must.Equal(t, "the observers", ObserversAfter(d, change), want)
		}
	}
}
