package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"
)

// gathered holds the small commands that have come for a group in this round. Each stays an entry of its own,
// but they are proposed together, so that they share one message to each follower, and one acknowledgement.
type gathered struct {
	entries []raftpb.Entry
	dones   []Done
	bytes   int
}

// gather has a command proposed by the end of the round. Its data begins with its id.
func (g *group) gather(data []byte, done Done) {
	g.wakeForRequest()
	all := &g.gathered
	all.entries, all.dones = append(all.entries, raftpb.Entry{Data: data}), append(all.dones, done)
	if all.bytes += len(data); all.bytes >= bulkBytes { // Raft takes or drops them all, by their size
		g.proposeGathered()
	}
}

func (g *group) proposeGathered() {
	entries, dones := g.gathered.entries, g.gathered.dones
	if len(entries) == 0 {
		return
	}
	g.gathered = gathered{dones: dones[:0]} // Raft may keep the entries
	defer clear(dones)
	if g.halted() || !g.leading || g.raft.Step(raftpb.Message{Type: raftpb.MsgProp, From: uint64(g.id), Entries: entries}) != nil {
		for _, done := range dones {
			done(nil, ErrNotLeader)
		}
		return
	}
	term := g.raft.BasicStatus().Term
	g.inboxMu.Lock()
	defer g.inboxMu.Unlock()
	for i, done := range dones {
		g.pending[binary.BigEndian.Uint64(entries[i].Data)] = proposal{term, done}
	}
}
