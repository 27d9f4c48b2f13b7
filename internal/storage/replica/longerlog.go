package replica

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// In a joint change, only the survivor of a pair can be elected, and it may need the vote of a third member whose log is longer.
// That member must not give it, since its last entries may have been committed after the change ended. So the survivor copies them first.
// A log that is replaced by one which Raft would prefer loses no committed entry. Package quorum has the model.

// longerLogSince is the first version that has [wire.LongerLog].
const longerLogSince = 5

// askForLongerLog is called at each tick of a replica that does not lead.
func (g *group) askForLongerLog() {
	if g.stepper.ticks%electionTicks != 0 || !g.needsLongerLog() || g.host.Version() < longerLogSince {
		return
	}
	last := g.LastEntry()
	for _, member := range g.Descriptor().Replicas {
		if member.ID != g.id && !member.Learner {
			g.stepper.out.Add(g.rangeID, wire.LongerLog, g.stamp(&raftpb.Message{From: uint64(g.id), To: uint64(member.ID), Index: last.Index, LogTerm: last.Term, Commit: g.hard.Commit}))
		}
	}
}

func (g *group) needsLongerLog() bool {
	return g.Descriptor().IsJoint() && g.survives() && g.raft.BasicStatus().Lead == raft.None
}

// hearOfLongerLog takes such a request, or its answer.
func (g *group) hearOfLongerLog(m *wire.Message) {
	if len(m.Entries) == 0 {
		g.offerLongerLog(m)
	} else {
		g.takeLongerLog(m)
	}
}

func (g *group) offerLongerLog(q *wire.Message) {
	from := q.Index
	if term, err := g.log.Term(from); err != nil || term != q.LogTerm {
		from = q.Commit
	}
	term, err := g.log.Term(from)
	if last := g.LastEntry(); err == nil && from < last.Index {
		if entries, _ := g.entries(g.log, from+1, last.Index+1, batchBytes); len(entries) > 0 { // there are none if the log has just been cut
			g.stepper.out.Add(g.rangeID, wire.LongerLog, &raftpb.Message{From: q.To, To: q.From, Index: from, LogTerm: term, Entries: entries})
		}
	}
}

// takeLongerLog appends in its own name, so that no leader takes the acknowledgement for one of its own entries.
func (g *group) takeLongerLog(m *wire.Message) {
	own, theirs := g.LastEntry(), m.Entries[len(m.Entries)-1]
	if g.lastIndex != 0 { // the log may not have that entry yet
		own.Index, own.Term = g.lastIndex, g.lastTerm
	}
	if !g.needsLongerLog() || g.raft.HasReady() || cmp.Or(cmp.Compare(theirs.Term, own.Term), cmp.Compare(theirs.Index, own.Index)) <= 0 {
		return
	}
	self := uint64(g.id)
	g.step(raftpb.Message{Type: raftpb.MsgApp, From: self, To: self, Term: max(g.raft.BasicStatus().Term, theirs.Term), Index: m.Index, LogTerm: m.LogTerm, Entries: m.Entries})
	_ = g.raft.ForgetLeader() // it fails only for reads by lease
}
