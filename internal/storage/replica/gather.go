package replica

import (
	"encoding/binary"
	"errors"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// maxUncommittedBytes bounds the entries that a leader has yet to commit. Beyond it, proposals get [ErrBusy].
const maxUncommittedBytes = 32 << 20

// gathered holds the small commands that have come for a group in this round. Each stays an entry of its own,
// but they are proposed together, so that they share one message to each follower, and one acknowledgement.
type gathered struct {
	entries []raftpb.Entry
	dones   []Done
	bytes   int
	due     bool // somebody waits for one of them
}

// ProposeUnhurried is [Replica.Propose] for a command that nobody is waiting for. It goes with the
// group's next proposal, or at the next tick, and so mostly costs no message or sync of its own.
func (r *Replica) ProposeUnhurried(command []byte, done Done) {
	if r.refuses(command, done) {
		return
	}
	_, data := r.withID(command)
	r.host.steps.PushQuietly(func() {
		if g := r.group; g != nil && g.leading && !g.sleep.asleep {
			g.sleep.idle = 0
			g.gathered.add(data, done)
		} else if g != nil {
			g.gather(data, done)
		} else {
			done(nil, ErrNotLeader)
		}
	})
	if !r.Leads() { // so that its sender can try elsewhere
		r.host.steps.Wake()
	}
}

func (all *gathered) add(data []byte, done Done) {
	if all.entries == nil {
		all.entries = make([]raftpb.Entry, 0, 2) // mostly a commit, and then the next prepare
	}
	all.entries, all.dones = append(all.entries, raftpb.Entry{Data: data}), append(all.dones, done)
	all.bytes += len(data)
}

// gather has a command proposed by the end of the round. Its data begins with its id.
func (g *group) gather(data []byte, done Done) {
	g.wakeForRequest()
	g.gathered.add(data, done)
	g.gathered.due = true
	if g.gathered.bytes >= bulkBytes { // Raft takes or drops them all, by their size
		g.proposeGathered()
	}
}

// tickGathered proposes the commands that have waited in vain for another.
func (g *group) tickGathered() {
	if len(g.gathered.entries) > 0 {
		g.proposeGathered()
		g.touch()
	}
}

func (g *group) proposeGathered() {
	entries, dones := g.gathered.entries, g.gathered.dones
	if len(entries) == 0 {
		return
	}
	g.gathered = gathered{dones: dones[:0]} // Raft may keep the entries
	defer clear(dones)
	refusal := ErrNotLeader
	if !g.halted() && g.leading && !g.survives() {
		refusal = g.whyRefused(g.raft.Step(raftpb.Message{Type: raftpb.MsgProp, From: uint64(g.id), Entries: entries}))
	}
	if refusal != nil {
		for _, done := range dones {
			done(nil, refusal)
		}
		return
	}
	term, now := g.raft.BasicStatus().Term, time.Now()
	g.inboxMu.Lock()
	defer g.inboxMu.Unlock()
	for i, done := range dones {
		g.pending[binary.BigEndian.Uint64(entries[i].Data)] = proposal{term, now, done}
	}
}

// whyRefused turns the error of a proposal into [ErrBusy] or [ErrNotLeader]. Raft has one error for every proposal that it drops.
// A leader that is a member, and is not handing over, drops one only for its limit on uncommitted entries.
func (g *group) whyRefused(err error) error {
	if err == nil {
		return nil
	}
	status := g.raft.Status()
	_, member := status.Progress[status.ID]
	if errors.Is(err, raft.ErrProposalDropped) && status.RaftState == raft.StateLeader && member && status.LeadTransferee == raft.None {
		return ErrBusy
	}
	return ErrNotLeader
}
