package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const (
	answerTime = 700 * time.Millisecond
	retryPause = 10 * time.Millisecond
)

// node is one run of a process that coordinates transactions and does upkeep. It is the [txn.Cluster] of its coordinator.
type node struct {
	*world
	id          base.NodeID
	coordinator *txn.Coordinator
	tasks       []*task
	dead        bool

	skew     time.Duration
	cutUntil time.Duration // it is partitioned off until then
	ranges   meta.RangeMap
	catalog  meta.Catalog

	lastTimestamp base.Timestamp
}

func (w *world) newNode(id base.NodeID) *node {
	n := &node{world: w, id: id, skew: w.upTo(w.weather.skew), ranges: slices.Clone(w.meta().Ranges)}
	n.coordinator = txn.NewCoordinator(id, n)
	n.start(n.keep)
	return n
}

func (n *node) start(body func()) *task {
	t := n.spawn(body)
	n.tasks = append(slices.DeleteFunc(n.tasks, func(t *task) bool { return t.done }), t)
	return t
}

// die stops every task wherever it is. What the node has already sent still arrives.
func (n *node) die() {
	n.dead = true
	for _, t := range n.tasks {
		t.kill()
		t.done = true
	}
}

func (n *node) isCut() bool { return n.now < n.cutUntil }

func (n *node) Now() base.Time { return n.origin.Add(n.now + n.skew) }
func (n *node) Random() uint64 { return n.rand.Uint64() }

func (n *node) Sleep(_ context.Context, d time.Duration) error {
	if !n.sleep(d) {
		return context.DeadlineExceeded
	}
	return nil
}

func (n *node) Locate(key base.Key) base.Span {
	entry, _ := n.ranges.Find(key)
	return entry.Descriptor.Span
}

func (n *node) learn(key base.Key) {
	n.ranges.Update(meta.Range{Descriptor: n.owner(key).witness.machine.Descriptor()})
}

// call takes a request over the network, and its answer back. It calls done exactly once.
func (n *node) call(serve func(answer), done answer) {
	answered := false
	once := func(reply []byte, err error) {
		if !answered {
			answered = true
			done(reply, err)
		}
	}
	if n.isCut() && n.chance(0.7) {
		n.after(0, func() { once(nil, errNotLeader) }) // it could not even be sent
		return
	}
	timeout, broken := n.weather.timeout, n.chance(n.weather.breaks)
	if broken {
		timeout = n.latency()
	}
	n.after(timeout, func() { once(nil, errNoAnswer) })
	if (broken || n.isCut()) && n.chance(0.5) {
		return
	}
	n.after(n.latency(), func() {
		serve(func(reply []byte, err error) {
			if !n.isCut() {
				n.after(n.latency(), func() { once(reply, err) })
			}
		})
	})
}

// persist repeats a call until a leader takes it, or until a time.
func (n *node) persist(until time.Duration, serve func(answer), done answer) {
	n.call(serve, func(reply []byte, err error) {
		switch {
		case n.dead:
		case !errors.Is(err, errNotLeader):
			done(reply, err)
		case n.now >= until:
			done(nil, txn.ErrNotApplied)
		default:
			n.after(n.upTo(retryPause), func() { n.persist(until, serve, done) })
		}
	})
}

// ask blocks for the answer to a harmless request, which it repeats as needed.
func ask[T any](n *node, serve func() (T, bool)) (value T, ok bool) {
	for !ok {
		var got T
		var err error
		inTime := n.await(func(done func()) {
			n.call(func(reply answer) {
				var served bool
				got, served = serve()
				if served {
					reply(nil, nil)
				} else {
					reply(nil, errNotLeader)
				}
			}, func(_ []byte, failure error) { err = failure; done() })
		})
		value, ok = got, inTime && err == nil
		if !ok && !n.sleep(n.upTo(retryPause)) {
			break
		}
	}
	return value, ok
}

func (n *node) LastTimestamp() base.Timestamp { return n.lastTimestamp }

// AskTimestamp asks in a task of its own, which races with whatever the caller does next.
func (n *node) AskTimestamp() txn.PendingTimestamp {
	owner, deadline := n.history.running[n.current], n.current.deadline
	var ts base.Timestamp
	arrived := func() {}
	n.start(func() {
		n.current.deadline = deadline
		if got, ok := ask(n, n.issue); ok {
			n.history.issued(got, owner)
			ts, n.lastTimestamp = got, got
			arrived()
		}
	})
	return func(context.Context) (base.Timestamp, error) {
		if ts == 0 && !n.await(func(done func()) { arrived = done }) {
			return 0, context.DeadlineExceeded
		}
		return ts, nil
	}
}

// Arbitrate is only for attempts that an earlier release has left.
func (n *node) Arbitrate(context.Context, ranges.TxnID, base.Timestamp) (base.Timestamp, error) {
	return 0, errors.ErrUnsupported
}

// Catalog is seldom behind, since no right is ever taken away here.
func (n *node) Catalog() meta.CatalogVersion {
	if n.chance(n.weather.loss / 10) {
		return 0
	}
	return n.meta().Catalog.Version
}

func (n *node) AskVerdict(_ context.Context, request meta.VerdictRequest) (meta.VerdictReply, bool, error) {
	if request.Commit {
		n.history.askers[request.Txn] = n.history.running[n.current]
	}
	var body []byte
	var err error
	serve := func(reply answer) { n.hear(request, reply) }
	repeated := n.chance(n.weather.duplicates)
	if repeated {
		n.after(n.upTo(time.Second), func() { serve(func([]byte, error) {}) })
	}
	if !n.await(func(done func()) {
		n.persist(min(n.now+n.upTo(answerTime), n.current.deadline), serve, func(reply []byte, failure error) { body, err = reply, failure; done() })
	}) {
		return meta.VerdictReply{}, repeated, errNoAnswer
	}
	if err != nil {
		return meta.VerdictReply{}, repeated, err
	}
	var result meta.Result
	must.Get(result.UnmarshalMsg(body))
	n.lastTimestamp = max(n.lastTimestamp, result.VerdictReplies[0].TS)
	return result.VerdictReplies[0], repeated, nil
}

func (n *node) Finish(commits []ranges.TxnID) {
	encoded := statemachine.Encode(nil, &meta.Command{VerdictBatch: &meta.VerdictBatch{Finished: commits}})
	n.persist(n.now+answerTime, func(reply answer) { n.metaGroup().propose(encoded, reply) }, func([]byte, error) {})
}

func (n *node) SendWithin(ctx context.Context, limit time.Duration, commands ...ranges.Command) (replies []txn.Reply) {
	n.within(min(limit, n.current.deadline-n.now), func() { replies = n.Send(ctx, limit, commands...) })
	return replies
}

func (n *node) Send(_ context.Context, patience time.Duration, commands ...ranges.Command) []txn.Reply {
	replies := slices.Repeat([]txn.Reply{{Err: context.DeadlineExceeded}}, len(commands))
	until, waiting := min(n.now+patience, n.current.deadline), len(commands)
	if waiting == 0 {
		return nil
	}
	n.await(func(done func()) {
		for i, c := range commands {
			n.deliver(c, until, func(reply txn.Reply) {
				replies[i], waiting = reply, waiting-1
				if waiting == 0 {
					done()
				}
			})
		}
	})
	return slices.Clone(replies) // late answers must not change it
}

func (n *node) Post(commands ...ranges.Command) {
	for _, c := range commands {
		if !n.chance(n.weather.loss) {
			n.deliver(c, n.now+answerTime, func(txn.Reply) {})
		}
	}
}

func (n *node) SendThen(patience time.Duration, commands []ranges.Command, done func([]txn.Reply)) {
	n.start(func() {
		if n.chance(n.weather.loss) {
			n.sleep(n.upTo(longestStall))
		}
		done(n.Send(context.Background(), patience, commands...))
	})
}

func (n *node) deliver(c ranges.Command, until time.Duration, done func(txn.Reply)) {
	c.Now = n.Now()
	encoded := statemachine.Encode(nil, &c)
	serve := func(reply answer) {
		g := n.owner(c.Key)
		if known, _ := n.ranges.Find(c.Key); n.chance(0.5) {
			g = n.group(known.Descriptor.ID)
		}
		switch {
		case c.MayPreview():
			g.preview(encoded, reply)
		case c.OnePhase != nil:
			g.proposeOnePhase(c.Intent(), encoded, reply)
		case c.Unhurried:
			g.proposeUnhurried(encoded, reply)
		default:
			g.propose(encoded, reply)
		}
	}
	n.persist(until, serve, func(body []byte, err error) {
		reply := txn.Reply{Err: err}
		if err == nil {
			must.Get(reply.UnmarshalMsg(body))
			if reply.Status == ranges.Moved || n.retiring && c.Prepare != nil && reply.Status == ranges.Stale {
				n.learn(c.Key)
			} else if c.Prepare == nil && c.OnePhase == nil && n.chance(n.weather.duplicates) {
				n.mark("a late copy of a command")
				n.after(n.upTo(time.Second), func() { n.owner(c.Key).propose(encoded, func([]byte, error) {}) })
			}
		}
		done(reply)
	})
}
