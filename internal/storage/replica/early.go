package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Two followers commit an entry without their leader, but Raft hands it out only once the leader's own log has it too. So that a disk
// which stalls delays no answer, a leader applies such entries from memory. If its store gets ahead of its log and it crashes,
// it starts as if from a snapshot. See journal/early-answer.md.

// mostAheadBytes bounds what a node answers for ahead of its log, since that stays in memory.
const mostAheadBytes = 32 << 20

// early is what a leader needs for that.
type early struct {
	own       []raftpb.Entry // those that it has appended in this term, and has yet to hand to a worker
	handedOut uint64
}

func (g *group) noteAppended(entries []raftpb.Entry) {
	if g.leading && len(entries) > 0 {
		g.early.own = join(g.early.own, entries)
	}
}

// handOut passes on those of some committed entries that have not gone ahead.
func (g *group) handOut(committed []raftpb.Entry) {
	e := &g.early
	committed = entriesAfter(committed, e.handedOut)
	if len(committed) == 0 {
		return
	}
	g.hold(committed)
	e.handedOut = committed[len(committed)-1].Index
	e.own = entriesAfter(e.own, e.handedOut)
}

// entriesAfter returns nil if there are none, so as to keep no others from being freed.
func entriesAfter(entries []raftpb.Entry, index uint64) []raftpb.Entry {
	if len(entries) == 0 || entries[len(entries)-1].Index <= index {
		return nil
	}
	return entries[max(index+1, entries[0].Index)-entries[0].Index:]
}

// handOutEarly takes only plain commands. A structural one waits for the log, and so does the entry that confirms the leader.
func (g *group) handOutEarly() {
	e, h := &g.early, g.host
	if len(e.own) == 0 || e.own[0].Index > g.hard.Commit || e.own[0].Index != e.handedOut+1 || e.handedOut < g.readBarrier.structural {
		return
	}
	if g.moreToApply || h.writer.Full() || h.writer.Unlogged() > h.Memory.Bytes(mostAheadBytes) {
		return
	}
	committed := e.own[:min(g.hard.Commit-e.handedOut, uint64(len(e.own)))]
	if !slices.ContainsFunc(committed, func(entry raftpb.Entry) bool { return entry.Type != raftpb.EntryNormal }) {
		g.handOut(committed)
	}
}

// loggedProgress is [Replica.Progress] for one who will read the log up to there.
func (r *Replica) loggedProgress() uint64 {
	applied := r.Progress()
	if r.led.Load() == nil {
		return applied
	}
	last, _ := r.log.LastIndex()
	return min(applied, last)
}
