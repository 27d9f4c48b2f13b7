package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// An election takes a round trip and a sync, and Raft begins it again after a fixed number of ticks. So that one can end however long those take,
// a group takes no tick while a vote is being saved, and fewer after each term that has come to nothing.
// This can delay an election, but not affect its safety. See journal/bugs/slow-voter-blocks-elections.md.
const (
	// savingTime is how long a member's word stands that it is saving a vote.
	savingTime = 3 * tick
	// freeTerms are those that slow nothing down: an election, and another if its vote is split.
	freeTerms = 2
	// slowestPace still has a leader's heartbeats within the promiseTime of a follower that takes every tick.
	slowestPace = 4
)

// election is what sets the pace of a group's ticks until it commits again.
type election struct {
	seen        raftpb.HardState // at the last tick
	terms       int              // that have begun since the commit index moved
	savingUntil time.Duration
}

// note takes in Raft's next hard state.
func (e *election) note(next raftpb.HardState) {
	if next.Commit > e.seen.Commit {
		e.terms = 0
	} else if next.Term > e.seen.Term {
		e.terms++
	}
	e.seen = next
}

// waitsForElection reports whether the group leaves this tick out. It tells the other members while its own vote is being saved.
func (g *group) waitsForElection() bool {
	g.election.note(g.hard)
	if g.Leadership().Node == 0 {
		if saved := g.log.HardState(); g.hard.Vote != raft.None && (saved.Term < g.hard.Term || saved.Vote == raft.None) && g.host.logAnswers() {
			g.wakeMembers(g.hard.Term)
			return true
		}
		if g.stepper.now < g.election.savingUntil {
			return true
		}
	}
	return g.election.terms > freeTerms && g.stepper.ticks%min(g.election.terms-freeTerms+1, slowestPace) != 0
}

// noteSaving takes a member's word that it is saving its vote.
func (g *group) noteSaving(m *wire.Message) {
	if m.Term != 0 && m.Term == g.hard.Term {
		g.election.savingUntil = g.stepper.now + savingTime
	}
}

// logAnswers reports whether what waits for the log can be expected to end.
func (h *Host) logAnswers() bool { return !h.writer.Hangs() && !h.writer.Full() }

// answerPreVotes sends those of some responses that answer others' pre-votes, and returns the rest. Such an answer binds nobody, so it need not wait for the log.
// If it did, one slow sync would release it together with this replica's answer to itself, and the two candidates would split the vote.
func (g *group) answerPreVotes(responses []raftpb.Message) []raftpb.Message {
	for i := len(responses) - 1; i >= 0; i-- {
		if m := &responses[i]; m.Type == raftpb.MsgPreVoteResp && m.To != uint64(g.id) && g.host.logAnswers() {
			g.stepper.out.Add(g.rangeID, wire.Plain, m)
			responses = slices.Delete(responses, i, i+1)
		}
	}
	return responses
}
