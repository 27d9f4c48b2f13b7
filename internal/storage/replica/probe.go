package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// probeBytes bounds the entries in a probe, which is the append by which a leader finds out where a follower's log ends.
//
// Raft repeats a probe at each answer to a heartbeat, until the follower has synced one. A follower whose disk is slow
// or full answers heartbeats and syncs nothing. Full probes for all of its ranges would flood its leaders' disks, links and memory.
const probeBytes = 4 << 10

func (g *group) isProbe(m *raftpb.Message) (probe bool) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		probe = probe || id == m.To && p.State == tracker.StateProbe
	})
	return probe
}

// stepHeartbeatAnswer has Raft read only a probe's worth of the log for the append that the answer sets off.
// If the follower is merely behind, it acknowledges that append, and the rest follows in full.
func (g *group) stepHeartbeatAnswer(m raftpb.Message) {
	g.readsForProbe = true
	g.step(m)
	g.readsForProbe = false
}

// trimProbe takes the entries out of a probe that is too large, as it is if its first entry is.
// That loses nothing, since Raft does not count a probe's entries as sent.
func (g *group) trimProbe(m *raftpb.Message) {
	size := 0
	for i := range m.Entries {
		size += m.Entries[i].Size()
	}
	if size > probeBytes && g.isProbe(m) {
		m.Entries = nil
	}
}
