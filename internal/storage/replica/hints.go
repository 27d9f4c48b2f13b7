package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// share has hints go to the followers with whatever is next sent to their nodes.
func (g *group) share(made []raftpb.Entry) {
	if len(made) == 0 {
		return
	}
	lane := transport.Ordinary
	if wire.DataBytes(made) >= transport.HeavyBytes {
		lane = transport.Heavy
	}
	for _, member := range g.Descriptor().Replicas {
		if member.ID != g.id && !member.Demoted { // which is too far behind to use them
			g.stepper.out.AddQuietly(lane, g.rangeID, wire.Hints, &raftpb.Message{From: uint64(g.id), To: uint64(member.ID), Entries: made})
		}
	}
}

// withholdCommit keeps news of a commit from a follower until the leader has applied it, so that the hints arrive first.
// Otherwise a leader that fell behind would send its followers to their disks too, and they lead other ranges.
func (g *group) withholdCommit(m *raftpb.Message) {
	if g.appliedIndex >= g.readBarrier.structural && m.Commit <= g.appliedIndex+closeEnough {
		m.Commit = min(m.Commit, g.appliedIndex)
	}
}
