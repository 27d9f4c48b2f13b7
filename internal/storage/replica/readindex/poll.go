// Package readindex confirms a leader for a read, as Raft's ReadIndex does, but between pairs of nodes instead of within each group.
//
// A poll succeeds once a majority of a range's voters has said, after the poll began, that it is in the leader's term.
// Clocks only choose whom to ask, and when to give up.
package readindex

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// Confirmation says that a replica has applied every command that was answered before it was asked.
type Confirmation struct {
	Generation uint32 // of the descriptor whose voters agreed
	Revoked    uint64 // the highest [Peers.Revoked] of the followers among them
}

// Into returns a callback for a try, which puts any confirmation in a channel that has room, and closes that.
func Into(result chan<- Confirmation) func(Confirmation, bool) {
	return func(c Confirmation, ok bool) {
		if ok {
			result <- c
		}
		close(result)
	}
}

// Peers is how a [Poller] reaches the other nodes.
type Peers interface {
	// Question passes a question to a peer's [Poller.Answer]. It calls done once, within the timeout.
	Question(to base.NodeID, question []byte, timeout time.Duration, done func([]byte, error))
	// Alive is a guess, used only to choose whom to ask.
	Alive(base.NodeID) bool
	// Revoked returns a number that this node adds to its answers.
	Revoked() uint64
}

// Poller polls the other nodes for this one's reads, and answers their questions.
type Poller struct {
	peers       Peers
	looking     atomic.Bool // a look for slow nodes is due
	respondents sync.Map    // a *respondent for each base.NodeID
}

// NewPoller returns a poller. It runs no goroutine of its own.
func NewPoller(peers Peers) *Poller { return &Poller{peers: peers} }

// Request asks whether a majority of a range's voters are still in their leader's term.
type Request struct {
	Descriptor *base.Descriptor
	Term       uint64
	Leader     base.NodeID
	// Agreed, unless it is zero, is this node, whose own replica is in the term.
	Agreed base.NodeID
	// Done is called once and soon, perhaps at once, and perhaps on a connection's reader, so it must not block.
	Done func(Confirmation, bool)
	// Patient has Done told of each failure, after which the poll stays open. So it may never end.
	Patient bool
}

// AskQuickest asks only as many voters as a majority needs, and the others too if one of those is slow.
func (pl *Poller) AskQuickest(r Request) { pl.newPoll(r).askQuickest() }

// AskAll asks every voter at once.
func (pl *Poller) AskAll(r Request) { pl.newPoll(r).askAll() }

// poll is one try at a confirmation.
type poll struct {
	poller     *Poller
	term       uint64
	descriptor *base.Descriptor
	patient    bool
	done       func(Confirmation, bool)
	over       atomic.Bool

	mu            sync.Mutex
	asked, agreed memberSet
	revoked       uint64
}

// memberSet has a bit for each of a descriptor's replicas.
type memberSet uint64

func (pl *Poller) newPoll(r Request) *poll {
	p := &poll{poller: pl, term: r.Term, descriptor: r.Descriptor, patient: r.Patient, done: r.Done}
	if p.agreed = p.memberOn(r.Leader); r.Agreed != 0 {
		p.agreed, p.revoked = p.agreed|p.memberOn(r.Agreed), pl.peers.Revoked()
	}
	p.asked = p.agreed
	return p
}

func (p *poll) memberOn(node base.NodeID) memberSet {
	if i := slices.IndexFunc(p.descriptor.Replicas, func(m base.Replica) bool { return m.ID.Node() == node }); i >= 0 {
		return 1 << i
	}
	return 0
}

func (p *poll) isMajority(s memberSet) bool {
	return p.descriptor.HasQuorum(func(node base.NodeID) bool { return s&p.memberOn(node) != 0 })
}

// askQuickest is for a new poll.
func (p *poll) askQuickest() {
	now, chosen := time.Now(), p.asked
	for !p.isMajority(chosen) {
		best, least := -1, time.Duration(0)
		for i, m := range p.descriptor.Replicas {
			if m.Learner || chosen>>i&1 != 0 {
				continue
			}
			if delay := p.poller.respondent(m.ID.Node()).delay(now); best < 0 || delay < least {
				best, least = i, delay
			}
		}
		if best < 0 { // the replica is being removed
			p.fail()
			return
		}
		chosen |= 1 << best
	}
	p.ask(chosen)
}

func (p *poll) askAll() { p.ask(^memberSet(0)) }

// ask asks those of some voters that have not been asked yet.
func (p *poll) ask(some memberSet) {
	p.mu.Lock()
	some &^= p.asked
	p.asked |= some
	p.mu.Unlock()
	p.agree(0, 0) // a lone voter needs nobody
	for i, m := range p.descriptor.Replicas {
		if !m.Learner && some>>i&1 != 0 && !p.over.Load() {
			p.poller.respondent(m.ID.Node()).ask(item{p, m.ID})
		}
	}
}

func (p *poll) agree(voter memberSet, revoked uint64) {
	p.mu.Lock()
	p.agreed, p.revoked = p.agreed|voter, max(p.revoked, revoked)
	agreed, revoked := p.agreed, p.revoked
	p.mu.Unlock()
	if p.isMajority(agreed) && !p.over.Swap(true) {
		p.done(Confirmation{p.descriptor.Generation, revoked}, true)
	}
}

func (p *poll) fail() {
	if p.patient || !p.over.Swap(true) {
		p.done(Confirmation{}, false)
	}
}
