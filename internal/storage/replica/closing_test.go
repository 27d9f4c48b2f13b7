package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// frameCounter is a [wire.Network] that only counts.
type frameCounter struct{ frames int }

func (n *frameCounter) Send(base.NodeID, transport.Lane, []byte) bool { n.frames++; return true }

func TestAHostThatStopsAcknowledgesNoEntryThatItHasNotWritten(t *testing.T) {
	withRig(t, 2, 2, func(t *testing.T, r *rig) {
		h, sent := r.host(2), new(frameCounter)
		var g *group
		r.check(h.Replica(firstRange).withGroup(func(own *group) { g = own }))
		r.crash(2)
		h.writer.out = wire.NewOutbox(h.sender, sent)

		// The second job answers a repeat of the append, and so has nothing to write.
		entry := raftpb.Entry{Index: g.lastIndex + 1, Term: g.hard.Term}
		answer := []raftpb.Message{{Type: raftpb.MsgAppResp, From: uint64(g.id), To: uint64(r.host(1).Replica(firstRange).id), Term: entry.Term, Index: entry.Index}}
		h.writer.runSome([]logJob{{group: g, write: true, hard: g.hard, entries: []raftpb.Entry{entry}, responses: answer}})
		h.writer.runSome([]logJob{{group: g, hard: g.hard, responses: answer}})
		must.Equal(t, "the acknowledgements", sent.frames, 0)
	})
}
