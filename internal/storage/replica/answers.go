package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// Raft counts plain majorities, and has no hook for another quorum. So it is told of an unconfirmed member's vote or
// acknowledgement, this replica's own included, only once a quorum agrees. Any majority that Raft then finds
// is either wholly confirmed, or has a member whose answer a quorum shares.

// peer is what a replica knows of one member of its group, which may be itself.
type peer struct {
	id       base.ReplicaID
	heard    bool
	heardAt  time.Duration
	run      run           // that of its last message, or zero if it was confirmed by then
	excludes []base.NodeID // see [group.excludedPartners]; from its last answer while it was unconfirmed

	// held is the last index that it has acknowledged in this term, or 1 if it has voted in this ballot.
	// trusted is the same for the answers that it gave as a confirmed member, and told for those that Raft has heard.
	held, trusted, told uint64

	due  uint64 // on a leader, the entry that will confirm its run
	asks bool   // it has been heard from since it was last sent its confirmation
}

// ballot names what the peers' answers are to: a pre-vote, a vote, or the appends of one term.
type ballot struct {
	answer raftpb.MessageType
	term   uint64
}

func ballotOf(status raft.BasicStatus) ballot {
	switch status.RaftState {
	case raft.StatePreCandidate:
		return ballot{raftpb.MsgPreVoteResp, status.Term + 1}
	case raft.StateCandidate:
		return ballot{raftpb.MsgVoteResp, status.Term}
	case raft.StateLeader:
		return ballot{raftpb.MsgAppResp, status.Term}
	default:
		return ballot{}
	}
}

func isAgreement(m *raftpb.Message) bool {
	return !m.Reject && (m.Type == raftpb.MsgAppResp || m.Type == raftpb.MsgVoteResp || m.Type == raftpb.MsgPreVoteResp)
}

// peer returns the record of a replica, or nil if it has none and is no member.
func (g *group) peer(id base.ReplicaID) *peer {
	for _, p := range g.peers {
		if p.id == id {
			return p
		}
	}
	d := g.Descriptor()
	isGone := func(p *peer) bool { member, _ := d.On(p.id.Node()); return member.ID != p.id }
	p := &peer{id: id}
	if isGone(p) {
		return nil
	}
	g.peers = append(slices.DeleteFunc(g.peers, isGone), p)
	return p
}

// openBallot forgets the answers so far.
func (g *group) openBallot(b ballot) {
	g.ballot = b
	for _, p := range g.peers {
		p.held, p.trusted, p.told = 0, 0, 0
	}
}

// count takes a vote or an acknowledgement in Raft's place.
func (g *group) count(m raftpb.Message) {
	b, from := ballotOf(g.raft.BasicStatus()), base.ReplicaID(m.From)
	if b != (ballot{m.Type, m.Term}) {
		_ = g.raft.Step(m) // it counts for nothing, but may bring a later term
		return
	}
	p := g.peer(from)
	if p == nil || m.Type == raftpb.MsgVoteResp && from != g.id && m.Commit != g.stepper.trust.run {
		return // a vote for an earlier run may have been for a longer log
	}
	if g.ballot != b {
		g.openBallot(b)
	}
	index := m.Index
	if m.Type != raftpb.MsgAppResp {
		index = 1
	}
	p.held = max(p.held, index)
	if from == g.id && g.Confirmed() || from != g.id && m.Vote == 0 {
		p.trusted = max(p.trusted, index)
		g.tell(p, index)
	} else if m.Type == raftpb.MsgAppResp {
		g.tell(p, min(index, g.agreedIndex())) // Raft's flow control needs every answer, even if it has no news
	}
	g.release()
}

// tell gives Raft a member's answer to the present ballot.
func (g *group) tell(p *peer, index uint64) {
	p.told = max(p.told, index)
	_ = g.raft.Step(raftpb.Message{Type: g.ballot.answer, From: uint64(p.id), To: uint64(g.id), Term: g.ballot.term, Index: index})
}

// release tells Raft of the answers that need be held back no longer. An expelled partner is taken to have given them too.
func (g *group) release() {
	partner := g.ignoredPartner()
	if partner == nil && !slices.ContainsFunc(g.peers, func(p *peer) bool { return p.held > p.told }) || g.ballot != ballotOf(g.raft.BasicStatus()) {
		return
	}
	agreed := g.agreedIndex()
	for _, p := range g.peers {
		index := min(p.held, agreed)
		if p == partner {
			index = agreed
		}
		if index > p.told {
			g.tell(p, index)
		}
	}
}

// agreedIndex returns the last index that a quorum has acknowledged or, in an election, 1 if a quorum has voted.
// Raft never commits an earlier term's entries by counting, so it may hear of those at any time.
func (g *group) agreedIndex() (agreed uint64) {
	if g.ballot.answer == raftpb.MsgAppResp && g.leading {
		agreed = max(g.readBarrier.termStart-1, g.hard.Commit)
	}
	for _, candidate := range g.peers {
		for _, index := range [...]uint64{candidate.held, candidate.trusted} {
			if index > agreed && g.isQuorum(func(p *peer) quorum.State { return g.stateAt(p, index) }) {
				agreed = index
			}
		}
	}
	return agreed
}

func (g *group) stateAt(p *peer, index uint64) quorum.State {
	switch {
	case p.held < index:
		return quorum.Silent
	case p.trusted >= index || p.id == g.id && g.Confirmed():
		return quorum.Confirmed
	}
	return g.whileUnconfirmed(p)
}

// stateOf returns how a member would count if it answered now.
func (g *group) stateOf(p *peer) quorum.State {
	if g.isConfirmed(p) {
		return quorum.Confirmed
	}
	return g.whileUnconfirmed(p)
}

func (g *group) isConfirmed(p *peer) bool {
	if p != nil && p.id == g.id {
		return g.Confirmed()
	}
	return p != nil && p.heard && p.run == 0
}

// isQuorum applies the rule. The descriptor may be a change ahead of Raft's members, which is as if Raft had applied that sooner.
func (g *group) isQuorum(state func(*peer) quorum.State) bool {
	d := g.Descriptor()
	d.Tied = d.Tied && g.countsTie()
	byNode := func(node base.NodeID) quorum.State {
		member, _ := d.On(node)
		if i := slices.IndexFunc(g.peers, func(p *peer) bool { return p.id == member.ID }); i >= 0 {
			return state(g.peers[i])
		}
		return quorum.Silent
	}
	if pair, partner := g.pair(); partner != nil {
		return quorum.ReachedBy(pair, d, byNode)
	}
	return quorum.Reached(d, byNode)
}

// countsLikeRaft reports whether every majority is a quorum, as far as this replica has heard.
func (g *group) countsLikeRaft() bool {
	return g.Confirmed() && !g.survives() && !slices.ContainsFunc(g.peers, func(p *peer) bool { return p.run != 0 })
}

// needs reports whether the unconfirmed members leave no quorum without one other.
func (g *group) needs(id base.ReplicaID) bool {
	return !g.countsLikeRaft() && !g.isQuorum(func(p *peer) quorum.State {
		if p.id == id {
			return quorum.Silent
		}
		return g.stateOf(p)
	})
}

func (g *group) hasHeard(p *peer, within time.Duration) bool {
	return p != nil && (p.id == g.id || p.heard && g.stepper.now-p.heardAt <= within)
}

// heardWithin returns the states of the members that have been heard from lately.
func (g *group) heardWithin(limit time.Duration) func(*peer) quorum.State {
	return func(p *peer) quorum.State {
		if !g.hasHeard(p, limit) {
			return quorum.Silent
		}
		return g.stateOf(p)
	}
}

// checkQuorum is Raft's check of that name, under the rule. A leader that cannot commit steps down, so that requests fail quickly.
func (g *group) checkQuorum() {
	if partner := g.ignoredPartner(); partner != nil && partner.told > 0 && g.ballot == ballotOf(g.raft.BasicStatus()) {
		g.tell(partner, partner.told) // for Raft's own check
	}
	if g.countsLikeRaft() || g.isQuorum(g.heardWithin(electionTicks*tick)) {
		g.ticksWithoutQuorum = 0
	} else {
		g.ticksWithoutQuorum++
		if g.ticksWithoutQuorum > electionTicks {
			g.stepDown()
		}
	}
}

func (g *group) stepDown() {
	g.ticksWithoutQuorum = 0
	g.step(raftpb.Message{Type: raftpb.MsgHeartbeatResp, From: uint64(g.id), To: uint64(g.id), Term: g.raft.BasicStatus().Term + 1})
}

// noticeLoss begins a new term if a follower refuses to go on from an entry that it has acknowledged. Its disk
// has gone back, and within a term Raft would never send it anything from before that entry.
func (g *group) noticeLoss(m *wire.Message) {
	lost := false
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		lost = lost || id == m.From && p.State == tracker.StateProbe && p.Match == m.Index
	})
	if lost && ballotOf(g.raft.BasicStatus()) == (ballot{m.Type, m.Term}) {
		if from := base.ReplicaID(m.From); !g.isOut(from) { // or else the survivor acknowledged them in its name
			g.host.Logger.Warn("a follower has lost entries that it acknowledged, and will be sent them again", "range", g.rangeID, "node", from.Node())
		}
		g.resign()
	}
}

// stepVoteRequest gives a term's vote once only. Raft would give it again to the same candidate, which may have led that term and forgotten it.
func (g *group) stepVoteRequest(m *wire.Message) {
	hasVote := func() bool { status := g.raft.BasicStatus(); return status.Term == m.Term && status.Vote == m.From }
	if hasVote() {
		return
	}
	g.step(m.Message)
	if hasVote() {
		g.votedFor = m.Commit
	}
}

// heardTime outlasts the pause between a voter's tries to be elected, each of which the others hear.
const heardTime = 4 * electionTicks * tick
