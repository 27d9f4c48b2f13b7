package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// Only appends and hints carry rows. All of Raft's other messages are urgent, and may overtake them.

// laneOf returns the lane of an append. Large ones are heavy, so that other groups' small ones pass them. A group's own
// must not, or the follower would refuse them, so they are heavy too until it has acknowledged the last large one.
func (g *group) laneOf(m *raftpb.Message) transport.Lane {
	to := base.ReplicaID(m.To)
	if wire.DataBytes(m.Entries) >= transport.HeavyBytes {
		g.heavyUntil[to] = m.Index + uint64(len(m.Entries))
		return transport.Heavy
	}
	if until, sent := g.heavyUntil[to]; sent {
		behind := false
		g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			behind = behind || id == m.To && p.Match < until
		})
		if behind {
			g.heavyUntil[to] = max(until, m.Index+uint64(len(m.Entries)))
			return transport.Heavy
		}
		delete(g.heavyUntil, to)
	}
	return transport.Ordinary
}
