package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A leader answers a read only once a majority of confirmed voters has said, after the read came, that it is still in the leader's term.
// No clock is involved, so it does not matter how long a machine was frozen, or whether its clocks noticed.
// Nor is Raft: each replica publishes its term before any vote of that term leaves, and a sleeping group sleeps on.

// A leader that is not confirmed at the first try asks again after pauses that grow from leastRetry to mostRetry.
const leastRetry, mostRetry = 500 * time.Microsecond, 50 * time.Millisecond

// confirmations has the entries of a leader's log that its reads depend on.
type confirmations struct {
	termStart  uint64 // the index of this term's first entry
	structural uint64 // the index of the last structural command
	waiting    []applyWaiter
}

// applyWaiter is a read that waits for an entry to be applied.
type applyWaiter struct {
	index   uint64
	applied chan struct{}
}

func (c *confirmations) grant(applied uint64) {
	for len(c.waiting) > 0 && c.waiting[0].index <= applied {
		c.waiting[0].applied <- struct{}{}
		c.waiting = c.waiting[1:]
	}
}

// office is what a leader publishes for its reads.
type office struct {
	term  uint64
	needs uint64 // the index to apply first
}

// publishOffice must run before the messages of a round leave.
//
// A read need not wait for all that is committed, since this leader has answered none of what it
// has not applied. It must wait for earlier terms, for a change of voters, and for a split, whose other half
// could otherwise elect a leader and take writes while this range still answered for it.
func (g *group) publishOffice() {
	now := office{g.hard.Term, max(g.confirmations.termStart, min(g.hard.Commit, g.confirmations.structural))}
	switch last := g.office.Load(); {
	case !g.leading || g.survives():
		if last != nil {
			g.office.Store(nil)
		}
	case last == nil || *last != now:
		g.office.Store(new(now))
	}
}

// Confirmation says that a replica has applied every command that was answered before it was asked.
type Confirmation struct {
	Generation uint32 // of the descriptor whose voters agreed
	Revoked    uint64 // the highest [Peers.Revoked] of the followers among them
}

// Peers is how a [Confirmer] reaches the other nodes.
type Peers interface {
	// Question passes a question to a peer's [Confirmer.Answer]. It calls done once, within the timeout.
	Question(to base.NodeID, question []byte, timeout time.Duration, done func([]byte, error))
	// Alive is a guess, used only to choose whom to ask.
	Alive(base.NodeID) bool
	// Revoked returns a number that this node adds to its answers.
	Revoked() uint64
}

// Confirmer confirms a node's leaders, and answers those of other nodes.
type Confirmer struct {
	peers       Peers
	looking     atomic.Bool // a look for slow nodes is due
	respondents sync.Map    // a *respondent for each base.NodeID
}

// NewConfirmer returns a confirmer. It runs no goroutine of its own.
func NewConfirmer(peers Peers) *Confirmer { return &Confirmer{peers: peers} }

// Try is [Confirmer.Confirm] for the usual case, and needs no goroutine. It calls done once and soon, perhaps before
// it returns, and perhaps on a connection's reader, so done must not block. After false, only Confirm can tell.
func (cf *Confirmer) Try(r *Replica, done func(Confirmation, bool)) {
	if o := r.office.Load(); o != nil && r.Progress() >= o.needs {
		cf.newPoll(r.descriptor.Load(), Leadership{r.host.Node, o.term}, done).askQuickest()
	} else {
		done(Confirmation{}, false)
	}
}

// TryFor is the followers' half of [Confirmer.Try], for a node that passes a read on and asks them meanwhile. Its own replica may be one.
// The leader's half is [Replica.InOffice], and either may come first.
func (cf *Confirmer) TryFor(h *Host, d base.Descriptor, lead Leadership, done func(Confirmation, bool)) {
	p := cf.newPoll(&d, lead, done)
	if own, member := d.On(h.Node); member && h.isInTerm(d.ID, own.ID, lead.Term) {
		p.agreed |= p.memberOn(h.Node)
		p.asked, p.revoked = p.agreed, cf.peers.Revoked()
	}
	p.askQuickest()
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

// InOffice reports whether the replica takes itself to lead in a term and a generation, and has applied all that a read needs.
func (r *Replica) InOffice(term uint64, generation uint32) bool {
	o := r.office.Load()
	return o != nil && o.term == term && r.Progress() >= o.needs && r.Descriptor().Generation == generation
}

// Confirm returns once a replica has applied every command that was answered before the call, or has stopped leading.
func (cf *Confirmer) Confirm(ctx context.Context, r *Replica) (Confirmation, error) {
	own := cf.newCanvass(r)
	if o := r.office.Load(); o != nil && r.Progress() >= o.needs {
		own.poll(o.term).askQuickest()
		select {
		case c := <-own.confirmed:
			return c, nil
		case <-ctx.Done():
			return Confirmation{}, ctx.Err()
		case <-own.troubled:
		}
	}
	shared := r.insisters.join(r.host.ctx, cf.newCanvass(r).insist)
	defer r.insisters.leave(shared)
	select {
	case c := <-own.confirmed:
		return c, nil
	case <-ctx.Done():
		return Confirmation{}, ctx.Err()
	case <-shared.done:
		return shared.confirmation, shared.err
	}
}

// canvass is some polls that all stay open, so that an answer counts however late it comes.
type canvass struct {
	confirmer *Confirmer
	replica   *Replica
	confirmed chan Confirmation
	troubled  chan struct{}
}

func (cf *Confirmer) newCanvass(r *Replica) canvass {
	return canvass{cf, r, make(chan Confirmation, 1), make(chan struct{}, 1)}
}

func (cv canvass) poll(term uint64) *poll {
	p := cv.confirmer.newPoll(cv.replica.descriptor.Load(), Leadership{cv.replica.host.Node, term}, func(c Confirmation, ok bool) {
		if !ok {
			wait.Signal(cv.troubled)
			return
		}
		select {
		case cv.confirmed <- c:
		default:
		}
	})
	p.patient = true
	return p
}

// insist asks every voter again and again. It keeps the group awake, so that a leader with no majority steps down.
func (cv canvass) insist(ctx context.Context) (Confirmation, error) {
	r := cv.replica
	var began *office
	applied := make(chan struct{}, 1)
	for pause := leastRetry; ; pause = min(2*pause, mostRetry) {
		leads := false
		err := r.withGroup(func(g *group) {
			g.wakeForRequest()
			g.publishOffice()
			now := r.office.Load()
			if began == nil && now != nil {
				if began = now; r.Progress() < now.needs {
					g.confirmations.waiting = append(g.confirmations.waiting, applyWaiter{now.needs, applied})
				}
			}
			leads = now != nil && now.term == began.term
		})
		if err != nil || !leads {
			return Confirmation{}, ErrNotLeader
		}
		if r.Progress() >= began.needs {
			cv.poll(began.term).askAll()
		}
		select {
		case c := <-cv.confirmed:
			return c, nil
		case <-applied:
		case <-time.After(pause):
		case <-ctx.Done():
			return Confirmation{}, ErrNotLeader
		}
	}
}

// poll is one try at a confirmation.
type poll struct {
	confirmer  *Confirmer
	term       uint64
	descriptor *base.Descriptor
	patient    bool // it reports each failure and stays open, and so may never end
	done       func(Confirmation, bool)
	over       atomic.Bool

	mu            sync.Mutex
	asked, agreed memberSet
	revoked       uint64
}

// memberSet has a bit for each of a descriptor's replicas.
type memberSet uint64

func (cf *Confirmer) newPoll(d *base.Descriptor, lead Leadership, done func(Confirmation, bool)) *poll {
	p := &poll{confirmer: cf, term: lead.Term, descriptor: d, done: done}
	p.agreed = p.memberOn(lead.Node)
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

// askQuickest asks only as many voters as a majority needs. It is for a new poll.
func (p *poll) askQuickest() {
	now, chosen := time.Now(), p.asked
	for !p.isMajority(chosen) {
		best, least := -1, time.Duration(0)
		for i, m := range p.descriptor.Replicas {
			if m.Learner || chosen>>i&1 != 0 {
				continue
			}
			if delay := p.confirmer.respondent(m.ID.Node()).delay(now); best < 0 || delay < least {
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
			p.confirmer.respondent(m.ID.Node()).ask(item{p, m.ID})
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
