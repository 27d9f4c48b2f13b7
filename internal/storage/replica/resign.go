package replica

import "go.etcd.io/raft/v3/raftpb"

// Resign ends a term, if this replica still leads it, and calls an election.
func (r *Replica) Resign(term uint64) error {
	return r.withGroup(func(g *group) {
		if g.leading && g.raft.BasicStatus().Term == term {
			g.resign()
		}
	})
}

func (g *group) resign() {
	g.stepDown()
	g.step(raftpb.Message{Type: raftpb.MsgTimeoutNow, From: uint64(g.id), To: uint64(g.id), Term: g.raft.BasicStatus().Term})
}
