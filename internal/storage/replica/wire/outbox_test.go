package wire

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// recorder notes each frame as its addressee, its lane and the ranges of its messages.
type recorder struct{ frames [][]any }

func (r *recorder) Send(to base.NodeID, lane transport.Lane, frame []byte) bool {
	_, _, messages, err := Decode(nil, frame)
	must.Do(err)
	noted := []any{int(to), lane}
	for _, m := range messages {
		noted = append(noted, int(m.Range))
	}
	r.frames = append(r.frames, noted)
	return true
}

func recordedOutbox() (Outbox, *recorder) {
	sent := &recorder{}
	return NewOutbox(Sender{Node: 1, Seq: func() uint64 { return 9 }}, sent), sent
}

func to(node base.NodeID, bytes int) *raftpb.Message {
	return &raftpb.Message{To: uint64(base.NewReplicaID(1, node)), Context: make([]byte, bytes)}
}

func TestAQuietMessageWaitsForAnotherToTheSameNode(t *testing.T) {
	o, sent := recordedOutbox()
	o.AddQuietly(transport.Ordinary, 5, Hints, to(2, 0))
	o.Add(6, Plain, to(3, 0))
	o.Flush()
	o.AddOn(transport.Heavy, 7, Plain, to(2, 0))
	o.AddOn(transport.Ordinary, 8, Plain, to(2, 0))
	o.Flush()
	o.Flush()
	must.Equal(t, "frames", sent.frames, [][]any{{3, transport.Urgent, 6}, {2, transport.Ordinary, 5, 8}, {2, transport.Heavy, 7}})
}

func TestAFullFrameWaitsForNoFlush(t *testing.T) {
	o, sent := recordedOutbox()
	for id := range base.RangeID(3) {
		o.AddOn(transport.Heavy, id, Plain, to(2, FullFrameBytes/2))
	}
	must.Equal(t, "frames", sent.frames, [][]any{{2, transport.Heavy, 0, 1}})
}
