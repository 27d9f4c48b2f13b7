package control

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/boottime"
	"github.com/quarrytide/tidemark/internal/system/combiner"
	"github.com/quarrytide/tidemark/internal/system/transport"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const searchPause = 10 * time.Millisecond

// Client finds the meta leader and asks it things.
type Client struct {
	// Clock may be set before the first call. The leader that [Client.Lead] runs has the same, through its host.
	Clock boottime.Clock
	// Workers may likewise be replaced. It sends batches, and answers peers.
	Workers *wait.Workers

	transport  *transport.Transport
	combiner   *combiner.Combiner // the transport's
	atBeat     *combiner.Task
	candidates func() []string // addresses that may lead, or know who does
	local      atomic.Pointer[Leader]
	leader     atomic.Pointer[string] // the address that last answered
	turn       atomic.Uint32
	batchEvery atomic.Int64  // a duration
	last       atomic.Uint64 // a timestamp
	revoked    atomic.Uint64 // a version of the catalog, from the last batch
	logged     atomic.Uint64 // a time, likewise
	patience   patience
	lookups    lookups
	told       atomic.Pointer[toldSilences]

	verdicts, inquiries batcher

	timestamps batcher
}

// NewClient returns a client that searches among the given addresses, of which there is at least one.
func NewClient(t *transport.Transport, candidates func() []string) *Client {
	c := &Client{Workers: new(wait.Workers), transport: t, combiner: new(combiner.Combiner), candidates: candidates}
	if t != nil { // a client of a leader in its own process needs none
		c.combiner = t.Combiner()
	}
	c.atBeat = c.combiner.AddForBeats(c.flushAll)
	c.leader.Store(new(""))
	return c
}

// Call asks the meta leader, until it answers or ctx ends. A refusal is returned as the error.
// If the request is a change that may have been made, the error's code is OutcomeUnknown.
func (c *Client) Call(ctx context.Context, req *Request) (Response, error) {
	first, asked := tried{addr: *c.leader.Load()}, c.Clock.Now()
	first.resp, first.err = c.try(ctx, first.addr, req)
	resp, err := c.callAfter(ctx, req, first)
	if resp.Briefing != nil && (err == nil || resp.Result.Err != nil) {
		c.told.Store(&toldSilences{resp.Briefing.Silences, asked})
	}
	return resp, err
}

// tried is what came of asking one node.
type tried struct {
	addr string
	resp Response
	err  error
}

// callAfter is the rest of [Client.Call], from the end of its first try.
func (c *Client) callAfter(ctx context.Context, req *Request, first tried) (Response, error) {
	addr, hinted, ambiguous := first.addr, false, false
	for resp, err := first.resp, first.err; ; resp, err = c.try(ctx, addr, req) {
		if err == nil && !resp.Elsewhere {
			switch refusal := resp.Result.Err; {
			case refusal == nil:
				resp.Repeated = ambiguous
				return resp, nil
			case ambiguous && (refusal.Code == base.Unavailable || refusal.Code == base.Busy): // these say nothing of another duplicate
				return resp, unknownOutcome(refusal)
			}
			return resp, resp.Result.Err
		}
		if req.changes() && (resp.Begun || err != nil && !errors.Is(err, transport.ErrNotSent)) {
			ambiguous = true
			if req.Command != nil && req.Command.Origin != nil {
				req.Command.Origin.Doubted = true
			}
		}
		if errors.Is(err, transport.ErrTooLarge) {
			if ambiguous {
				return resp, unknownOutcome(errTooLarge)
			}
			return resp, errTooLarge
		}
		// A node's hint about the leader may be as stale as the one before it, so the client never follows two hints in a row.
		hinted = !hinted && resp.Leader != "" && resp.Leader != addr
		if hinted {
			addr = resp.Leader
			continue
		}
		if wait.For(ctx, searchPause) != nil {
			if ambiguous {
				return resp, unknownOutcome(errNoLeader)
			}
			return resp, errNoLeader
		}
		candidates := c.candidates()
		addr = candidates[int(c.turn.Add(1))%len(candidates)]
	}
}

var (
	errNoLeader = base.Errorf(base.Unavailable, "the meta group has no working leader")
	errTooLarge = base.Errorf(base.TooLarge, "the request to the meta group, or its answer, is too large to send")
)

func unknownOutcome(cause *base.Error) error {
	return base.Errorf(base.OutcomeUnknown, "the change may have been made: %s", cause.Message)
}

func (c *Client) try(ctx context.Context, addr string, req *Request) (resp Response, err error) {
	if l := c.local.Load(); l != nil {
		return l.serve(ctx, req), nil
	}
	if addr == "" {
		return Response{Elsewhere: true}, nil
	}
	if req.Timestamps > 0 || req.concernsVerdicts() || req.Revocations || req.Heartbeat != nil || req.Exports != nil {
		resp, err = c.askQuickly(ctx, addr, req)
	} else {
		resp, err = decodeResponse(c.transport.Call(ctx, addr, route.MethodMeta, statemachine.Encode(nil, req)))
	}
	if err == nil && !resp.Elsewhere && *c.leader.Load() != addr {
		c.leader.Store(new(addr))
	}
	return resp, err
}

// Patience returns how long one try at a heartbeat, a batch or the state of an export may take just now.
func (c *Client) Patience() time.Duration { return c.patience.limit() }

// askQuickly is [Client.askThen] that waits.
func (c *Client) askQuickly(ctx context.Context, addr string, req *Request) (Response, error) {
	if err := ctx.Err(); err != nil {
		return Response{}, err
	}
	ended := make(chan tried, 1)
	c.askThen(addr, req, func(resp Response, err error) { ended <- tried{addr, resp, err} })
	select {
	case t := <-ended:
		return t.resp, t.err
	case <-ctx.Done():
		return Response{}, ctx.Err()
	}
}

// askThen calls done once, which must not block: with the answer, or when its patience has run out. It times an answer that comes later too.
func (c *Client) askThen(addr string, req *Request, done func(Response, error)) {
	body, began := statemachine.Encode(nil, req), time.Now()
	limit := mostPatience
	if req.awaitsLog() {
		limit = logPatience
	}
	answers := c.patience.answers.Load()
	deadline := newDeadline(c.Patience(), func() { done(Response{}, context.DeadlineExceeded) }, func() bool {
		before := answers
		answers = c.patience.answers.Load()
		return limit == logPatience && answers != before && *c.leader.Load() == addr
	})
	c.transport.Go(addr, route.MethodMeta, body, limit, func(body []byte, err error) {
		resp, err := decodeResponse(body, err)
		if err == nil && !resp.Elsewhere {
			c.patience.answered(min(time.Since(began), mostPatience))
		}
		if deadline.stop() {
			done(resp, err)
		}
	})
}

func decodeResponse(body []byte, err error) (resp Response, _ error) {
	if err == nil {
		_, err = resp.UnmarshalMsg(body)
	}
	return resp, err
}

var requestDecoder = statemachine.NewDecoder[*Request]()

// Serve answers a peer's request if this node leads, and otherwise says who may. It does not block.
func (c *Client) Serve(body []byte, reply func([]byte, error), guess func() string) {
	var req Request
	// The leader encodes a command again to propose it, and would leave out what it does not know. A heartbeat only reports.
	_, err := req.UnmarshalMsg(body)
	if err == nil && req.Heartbeat == nil {
		err = requestDecoder.Check(body)
	}
	if err != nil {
		refusal := base.Errorf(base.Unavailable, "a node of the meta group runs a release that does not know this request: %v", err)
		reply(statemachine.Encode(nil, &Response{Result: meta.Result{Err: refusal}}), nil)
		return
	}
	l := c.local.Load()
	respond := func(resp Response) {
		if !resp.Elsewhere {
			reply(statemachine.Encode(nil, &resp), nil)
			return
		}
		c.Workers.Go(func() { // the caller may hold its replica's lock
			resp.Leader = guess()
			reply(statemachine.Encode(nil, &resp), nil)
		})
	}
	if l == nil {
		respond(Response{Elsewhere: true})
	} else if !l.tryLogVerdicts(&req, respond) {
		c.Workers.Go(func() { respond(l.serve(l.ctx, &req)) })
	}
}
