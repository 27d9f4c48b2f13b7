package replica

import (
	"context"
	"time"

	"github.com/tinylib/msgp/msgp"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/readindex"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/combiner"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A leader answers a read only once a majority of confirmed voters has said, after the read came, that it is still in the leader's term.
// No clock is involved, so it does not matter how long a machine was frozen, or whether its clocks noticed.
// Nor is Raft: each replica publishes its term before any vote of that term leaves, and a sleeping group sleeps on.

// A leader that is not confirmed at the first try asks again after pauses that grow from leastRetry to mostRetry.
const leastRetry, mostRetry = 500 * time.Microsecond, 50 * time.Millisecond

// readBarrier has the entries of a leader's log that its reads depend on.
type readBarrier struct {
	termStart  uint64 // the index of this term's first entry
	structural uint64 // the index of the last structural command or change of members
	command    uint64 // that of the last structural command
	waiting    []applyWaiter
}

// applyWaiter is a read that waits for an entry to be applied.
type applyWaiter struct {
	index   uint64
	applied chan struct{}
}

// proposalKind says how much has to wait for a proposal. Each kind holds up all that the one before it does.
type proposalKind uint8

const (
	plainCommand      proposalKind = iota
	changeOfMembers                // every replica should apply it soon
	structuralCommand              // reads wait for it too
)

// note takes the highest kind of a round's proposals, and the round's last index.
func (c *readBarrier) note(kind proposalKind, index uint64) {
	if kind >= changeOfMembers {
		c.structural = index
	}
	if kind == structuralCommand {
		c.command = index
	}
}

func (c *readBarrier) grant(applied uint64) {
	for len(c.waiting) > 0 && c.waiting[0].index <= applied {
		c.waiting[0].applied <- struct{}{}
		c.waiting = c.waiting[1:]
	}
}

// readState is what a leader publishes for its reads.
type readState struct {
	term  uint64
	needs uint64 // the index to apply first
}

// publishReadState must run before the messages of a round leave.
//
// A read need not wait for all that is committed, since this leader has answered none of what it
// has not applied. It must wait for earlier terms, and for a split, whose other half
// could otherwise elect a leader and take writes while this range still answered for it.
// It need not wait for a change of members. The leader has applied all but the last, and every majority before a change meets every one after it.
func (g *group) publishReadState() {
	now := readState{g.hard.Term, max(g.readBarrier.termStart, min(g.hard.Commit, g.readBarrier.command))}
	switch last := g.readState.Load(); {
	case !g.leading || g.survives():
		if last != nil {
			g.readState.Store(nil)
		}
	case last == nil || *last != now:
		g.readState.Store(new(now))
	}
}

// publishMetaChange takes the meta group's new entries, before they are acknowledged.
// The first that a process gets counts as a change, since its log may have held one from before.
func (g *group) publishMetaChange(entries []raftpb.Entry) {
	for i := range entries {
		if last := g.stepper.metaChange.Load(); last == 0 || entries[i].Type != raftpb.EntryNormal {
			g.stepper.metaChange.Store(max(last, entries[i].Index))
		}
	}
}

// Confirmer confirms a node's leaders, and answers those of other nodes.
type Confirmer struct{ poller *readindex.Poller }

// NewConfirmer returns a confirmer. It runs no goroutine of its own.
func NewConfirmer(peers readindex.Peers) *Confirmer { return &Confirmer{readindex.NewPoller(peers)} }

// FollowBeats is [readindex.Poller.FollowBeats].
func (cf *Confirmer) FollowBeats(c *combiner.Combiner) { cf.poller.FollowBeats(c) }

// SetMetaGroup is [readindex.Poller.SetMetaGroup].
func (cf *Confirmer) SetMetaGroup(d base.Descriptor, gap time.Duration) {
	cf.poller.SetMetaGroup(d, gap)
}

// Try is [Confirmer.Confirm] for the usual case, and needs no goroutine. It calls done once and soon, perhaps before
// it returns, and perhaps on a connection's reader, so done must not block. After false, only Confirm can tell.
func (cf *Confirmer) Try(r *Replica, done func(readindex.Confirmation, bool)) {
	if o := r.readState.Load(); o != nil && r.Progress() >= o.needs {
		cf.poller.AskQuickest(r.pollRequest(o.term, done))
	} else {
		done(readindex.Confirmation{}, false)
	}
}

// TryFor is the followers' half of [Confirmer.Try], for a node that passes a read on and asks them meanwhile. Its own replica may be one.
// The leader's half is [Replica.ServesReads], and either may come first.
func (cf *Confirmer) TryFor(h *Host, d base.Descriptor, lead Leadership, done func(readindex.Confirmation, bool)) {
	request := readindex.Request{Descriptor: &d, Term: lead.Term, Leader: lead.Node, Self: h.Node, Replicas: h, Done: done}
	if own, member := d.On(h.Node); member && h.Agrees(d.ID, own.ID, lead.Term) {
		request.Agreed = h.Node
	}
	cf.poller.AskQuickest(request)
}

// ServesReads reports whether the replica takes itself to lead in a term and a generation, and has applied all that a read needs.
func (r *Replica) ServesReads(term uint64, generation uint32) bool {
	o := r.readState.Load()
	return o != nil && o.term == term && r.Progress() >= o.needs && r.Descriptor().Generation == generation
}

// Confirm returns once a replica has applied every command that was answered before the call, or has stopped leading.
func (cf *Confirmer) Confirm(ctx context.Context, r *Replica) (readindex.Confirmation, error) {
	own := cf.newOpenPolls(r)
	if o := r.readState.Load(); o != nil && r.Progress() >= o.needs {
		cf.poller.AskQuickest(own.request(o.term))
		select {
		case c := <-own.confirmed:
			return c, nil
		case <-ctx.Done():
			return readindex.Confirmation{}, ctx.Err()
		case <-own.troubled:
		}
	}
	shared := r.retries.Join(r.host.ctx, cf.newOpenPolls(r).retry)
	defer r.retries.Leave(shared)
	select {
	case c := <-own.confirmed:
		return c, nil
	case <-ctx.Done():
		return readindex.Confirmation{}, ctx.Err()
	case <-shared.Done():
		return shared.Result()
	}
}

// openPolls is some polls that all stay open, so that an answer counts however late it comes.
type openPolls struct {
	confirmer *Confirmer
	replica   *Replica
	confirmed chan readindex.Confirmation
	troubled  chan struct{}
}

func (cf *Confirmer) newOpenPolls(r *Replica) openPolls {
	return openPolls{cf, r, make(chan readindex.Confirmation, 1), make(chan struct{}, 1)}
}

func (ps openPolls) request(term uint64) readindex.Request {
	request := ps.replica.pollRequest(term, func(c readindex.Confirmation, ok bool) {
		if !ok {
			wait.Signal(ps.troubled)
			return
		}
		select {
		case ps.confirmed <- c:
		default:
		}
	})
	request.Patient = true
	return request
}

// retry asks every voter again and again. It keeps the group awake, so that a leader with no majority steps down.
func (ps openPolls) retry(ctx context.Context) (readindex.Confirmation, error) {
	r := ps.replica
	var began *readState
	applied := make(chan struct{}, 1)
	for pause := leastRetry; ; pause = min(2*pause, mostRetry) {
		leads := false
		err := r.withGroup(func(g *group) {
			g.wakeForRequest()
			g.publishReadState()
			now := r.readState.Load()
			if began == nil && now != nil {
				began = now
				if r.Progress() < now.needs {
					g.readBarrier.waiting = append(g.readBarrier.waiting, applyWaiter{now.needs, applied})
				}
			}
			leads = now != nil && now.term == began.term
		})
		if err != nil || !leads {
			return readindex.Confirmation{}, ErrNotLeader
		}
		if r.Progress() >= began.needs {
			ps.confirmer.poller.AskAll(ps.request(began.term))
		}
		select {
		case c := <-ps.confirmed:
			return c, nil
		case <-applied:
		case <-time.After(pause):
		case <-ctx.Done():
			return readindex.Confirmation{}, ErrNotLeader
		}
	}
}

func (r *Replica) pollRequest(term uint64, done func(readindex.Confirmation, bool)) readindex.Request {
	return readindex.Request{Descriptor: r.descriptor.Load(), Term: term, Leader: r.host.Node, Self: r.host.Node, Replicas: r.host, Done: done}
}

// Answer says, for each replica that a question names, whether it [Host.Agrees]. It does not block.
func (cf *Confirmer) Answer(h *Host, question []byte) []byte {
	return cf.poller.Answer(question, h.Agrees)
}

// Agrees implements [readindex.Replicas].
func (h *Host) Agrees(of base.RangeID, id base.ReplicaID, claim uint64) bool {
	r := h.Replica(of)
	if r == nil || r.id != id || !r.Confirmed() {
		return false
	}
	if claim&readindex.OfGeneration == 0 {
		return r.Leadership().Term == claim
	}
	change := h.raft.metaChange.Load()
	return change != 0 && r.Progress() >= change && claim == readindex.OfGeneration|uint64(r.descriptor.Load().Generation)
}

// Excerpt is [store.Buffer.Excerpt]. Call it only within [Replica.Inspect].
func (r *Replica) Excerpt(of statemachine.Selection) statemachine.Records {
	return r.buffer.Excerpt(of)
}

// Await returns once the machine is ready, the replica does not lead, or ctx ends. ready is called between commands, until then.
func (r *Replica) Await(ctx context.Context, ready func() bool) {
	over := make(chan struct{})
	r.Inspect(func(statemachine.Machine) {
		r.reportWaiters()
		r.waiters.Add(statemachine.Outcome{Poll: func() statemachine.Reply {
			if ctx.Err() == nil && !ready() {
				return nil
			}
			return msgp.Raw{}
		}}, func([]byte, error) { close(over) })
		r.pollWaiters()
	})
	select {
	case <-over:
	case <-ctx.Done():
	}
}
