// Package readindex confirms a leader for a read, as Raft's ReadIndex does, but between pairs of nodes instead of within each group.
//
// A poll succeeds once a majority of a range's voters has said, after the poll began, that it is in the leader's term.
// It also hears from a majority of the meta group's voters, since the range's own may have been given up while they were frozen.
// Clocks only choose whom to ask, and when to give up.
package readindex

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/combiner"
)

// Confirmation says that a replica has applied every command that was answered before it was asked.
type Confirmation struct {
	Generation uint32 // of the descriptor whose voters agreed
	Revoked    uint64 // the highest [Peers.Revoked] of all who agreed, or [UnknownRevoked] if too few of the meta group's voters did
}

// UnknownRevoked stands for a number that only the meta leader knows.
const UnknownRevoked = math.MaxUint64

// OfGeneration marks a claim that a replica's log has no change of members after some generation. Any other claim is a term.
const OfGeneration = 1 << 63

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

// Replicas are those of one node.
type Replicas interface {
	// Agrees reports whether a replica is here and confirmed, and a claim is true of it. It does not block.
	Agrees(of base.RangeID, id base.ReplicaID, claim uint64) bool
}

// Poller polls the other nodes for this one's reads, and answers their questions.
type Poller struct {
	peers       Peers
	combiner    *combiner.Combiner
	atBeat      *combiner.Task
	looking     atomic.Bool // a look for slow nodes is due
	respondents sync.Map    // a *respondent for each base.NodeID
	meta        atomic.Pointer[base.Descriptor]
	metaGap     atomic.Int64 // a time.Duration
}

// SetMetaGroup names the voters that every later poll must also hear from. [Peers.Revoked] must be no older than their descriptor.
// A question that is only for one of them leaves no sooner than gap after the last.
func (pl *Poller) SetMetaGroup(d base.Descriptor, gap time.Duration) {
	pl.metaGap.Store(int64(gap))
	pl.meta.Store(&d)
}

// NewPoller returns a poller. It runs no goroutine of its own.
func NewPoller(peers Peers) *Poller {
	pl := &Poller{peers: peers}
	pl.FollowBeats(new(combiner.Combiner)) // which never has a pace
	return pl
}

// FollowBeats has questions leave at a combiner's beats while that has a pace. It must come before the first poll.
func (pl *Poller) FollowBeats(c *combiner.Combiner) {
	pl.combiner, pl.atBeat = c, c.AddForBeats(pl.sendAll)
}

// Request asks whether a majority of a range's voters are still in their leader's term.
type Request struct {
	Descriptor *base.Descriptor
	Term       uint64
	Leader     base.NodeID
	// Agreed, unless it is zero, is this node, whose own replica is in the term.
	Agreed base.NodeID
	// Self is this node, and Replicas are its own.
	Self     base.NodeID
	Replicas Replicas
	// Done is called once and soon, perhaps at once, and perhaps on a connection's reader, so it must not block.
	Done func(Confirmation, bool)
	// Patient has Done told of each failure, after which the poll stays open. So it may never end.
	Patient bool
}

// AskQuickest asks only as many voters as a majority needs, and the others too if one of those is slow.
func (pl *Poller) AskQuickest(r Request) { pl.newPoll(r).askQuickest() }

// AskAll asks every voter at once.
func (pl *Poller) AskAll(r Request) { pl.newPoll(r).ask(everyone, everyone) }

// poll is one try at a confirmation.
type poll struct {
	poller  *Poller
	patient bool
	done    func(Confirmation, bool)
	over    atomic.Bool

	mu        sync.Mutex // guards the sets in the tallies too
	own, meta tally      // the second has no descriptor if the meta group is not asked
	revoked   uint64
}

// tally is what one group's voters have said of a claim.
type tally struct {
	descriptor            *base.Descriptor
	claim                 uint64
	asked, agreed, failed memberSet
}

// memberSet has a bit for each of a descriptor's replicas.
type memberSet uint64

const everyone = ^memberSet(0)

func (t *tally) memberOn(node base.NodeID) memberSet {
	if i := slices.IndexFunc(t.descriptor.Replicas, func(m base.Replica) bool { return m.ID.Node() == node }); i >= 0 {
		return 1 << i
	}
	return 0
}

func (t *tally) isMajority(s memberSet) bool {
	return t.descriptor == nil || t.descriptor.HasQuorum(func(node base.NodeID) bool { return s&t.memberOn(node) != 0 })
}

// quickest returns the fewest voters that make a majority with those that have agreed. It is for a new poll.
func (t *tally) quickest(delay func(base.NodeID) time.Duration) (chosen memberSet, enough bool) {
	for chosen = t.asked; !t.isMajority(chosen); {
		best, least := -1, time.Duration(0)
		for i, m := range t.descriptor.Replicas {
			if m.Learner || chosen>>i&1 != 0 || t.failed>>i&1 != 0 {
				continue
			}
			if d := delay(m.ID.Node()); best < 0 || d < least {
				best, least = i, d
			}
		}
		if best < 0 {
			return 0, false
		}
		chosen |= 1 << best
	}
	return chosen, true
}

// take marks some members as asked, and returns the voters among them that were not.
func (t *tally) take(some memberSet) (fresh memberSet) {
	if t.descriptor == nil {
		return 0
	}
	for i, m := range t.descriptor.Replicas {
		if !m.Learner {
			fresh |= 1 << i
		}
	}
	fresh &= some &^ (t.asked | t.failed)
	t.asked |= fresh
	return fresh
}

func (pl *Poller) newPoll(r Request) *poll {
	p := &poll{poller: pl, own: tally{descriptor: r.Descriptor, claim: r.Term}, patient: r.Patient, done: r.Done}
	p.own.agreed = p.own.memberOn(r.Leader)
	if r.Agreed != 0 {
		p.own.agreed |= p.own.memberOn(r.Agreed)
	}
	if d := pl.meta.Load(); d != nil && r.Descriptor.ID != d.ID {
		p.meta = tally{descriptor: d, claim: OfGeneration | uint64(d.Generation)}
		if own, member := d.On(r.Self); member && r.Replicas.Agrees(d.ID, own.ID, p.meta.claim) {
			p.meta.agreed = p.meta.memberOn(r.Self)
		} else {
			p.meta.failed = p.meta.memberOn(r.Self)
		}
	}
	if r.Agreed != 0 || p.meta.descriptor != nil {
		p.revoked = pl.peers.Revoked()
	}
	p.own.asked, p.meta.asked = p.own.agreed, p.meta.agreed
	return p
}

// askQuickest is for a new poll. It prefers the meta group's voters that it asks in any case.
func (p *poll) askQuickest() {
	now := time.Now()
	delay := func(node base.NodeID) time.Duration { return p.poller.respondent(node).delay(now) }
	own, enough := p.own.quickest(delay)
	if !enough { // the replica is being removed
		p.fail()
		return
	}
	meta, _ := p.meta.quickest(func(node base.NodeID) time.Duration {
		if own&^p.own.asked&p.own.memberOn(node) != 0 {
			return -1
		}
		return delay(node)
	})
	p.ask(own, meta)
}

// ask asks those of some voters of each group that have not been asked yet. A node that votes in both gets one question.
func (p *poll) ask(own, meta memberSet) {
	p.note(func() { own, meta = p.own.take(own), p.meta.take(meta) }) // a lone voter needs nobody
	for i, m := range p.own.descriptor.Replicas {
		if own>>i&1 == 0 || p.over.Load() {
			continue
		}
		node, items := m.ID.Node(), append(make([]item, 0, 2), item{p, &p.own, m.ID})
		if meta != 0 && meta&p.meta.memberOn(node) != 0 {
			also, _ := p.meta.descriptor.On(node)
			meta, items = meta&^p.meta.memberOn(node), append(items, item{p, &p.meta, also.ID})
		}
		p.poller.respondent(node).ask(items...)
	}
	for i := 0; meta>>i != 0 && !p.over.Load(); i++ {
		if id := p.meta.descriptor.Replicas[i].ID; meta>>i&1 != 0 {
			p.poller.respondent(id.Node()).ask(item{p, &p.meta, id})
		}
	}
}

// note changes the tallies, and ends the poll if that decides it.
func (p *poll) note(change func()) {
	p.mu.Lock()
	change()
	decided, revoked := p.own.isMajority(p.own.agreed), p.revoked
	if decided && !p.meta.isMajority(p.meta.agreed) {
		decided, revoked = !p.meta.isMajority(p.meta.agreed|^p.meta.failed), UnknownRevoked
	}
	p.mu.Unlock()
	if decided && !p.over.Swap(true) {
		p.done(Confirmation{p.own.descriptor.Generation, revoked}, true)
	}
}

func (p *poll) fail() {
	if p.patient || !p.over.Swap(true) {
		p.done(Confirmation{}, false)
	}
}

// item is what a poll asks of one voter.
type item struct {
	*poll
	of    *tally
	voter base.ReplicaID
}

func (it item) isForMeta() bool { return it.of == &it.meta }

func (it item) agree(revoked uint64) {
	it.note(func() {
		it.of.agreed, it.revoked = it.of.agreed|it.of.memberOn(it.voter.Node()), max(it.revoked, revoked)
	})
}

// askOthers asks the rest of the voter's group.
func (it item) askOthers() {
	if it.isForMeta() {
		it.ask(0, everyone)
	} else {
		it.ask(everyone, 0)
	}
}

// miss is for a voter that has said no, or is far too late. The meta leader can stand in for the meta group's voters, so those fail no poll.
func (it item) miss() {
	if !it.isForMeta() {
		it.fail()
		return
	}
	it.note(func() { it.of.failed |= it.of.memberOn(it.voter.Node()) })
	it.askOthers()
}
