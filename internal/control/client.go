package control

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/machine"
	"github.com/quarrytide/tidemark/internal/peer"
	"github.com/quarrytide/tidemark/internal/transport"
	"github.com/quarrytide/tidemark/internal/txn"
	"github.com/quarrytide/tidemark/internal/wait"
)

const (
	searchPause = 10 * time.Millisecond
	// quickTry bounds one try at a request that the leader answers from memory.
	quickTry = 500 * time.Millisecond
	// oracleTime bounds the wait for a batch of timestamps. Its callers hold locks, and will ask again.
	oracleTime = 600 * time.Millisecond
	// batchesPerSecond bounds the requests for timestamps of all nodes together. Unbounded, a fast
	// network would make every transaction a batch of its own, and the leader's load would grow with theirs.
	batchesPerSecond = 20_000
)

// Client finds the meta leader and asks it things.
type Client struct {
	transport  *transport.Transport
	candidates func() []string // addresses that may lead, or know who does
	local      atomic.Pointer[Leader]
	leader     atomic.Pointer[string] // the address that last answered
	turn       atomic.Uint32
	batchEvery atomic.Int64  // a duration
	last       atomic.Uint64 // a timestamp

	mu       sync.Mutex
	next     *batch // gathers callers while a request for timestamps is under way
	fetching bool
}

// NewClient returns a client that searches among the given addresses, of which there is at least one.
func NewClient(t *transport.Transport, candidates func() []string) *Client {
	c := &Client{transport: t, candidates: candidates}
	c.leader.Store(new(""))
	return c
}

// ShareOracle tells the client how many nodes ask for timestamps.
func (c *Client) ShareOracle(nodes int) {
	gap := time.Duration(nodes) * time.Second / batchesPerSecond
	if gap < time.Millisecond {
		gap = 0 // a sleep may last a millisecond however short it is meant to be
	}
	c.batchEvery.Store(int64(gap))
}

// Call asks the meta leader, until it answers or ctx ends. A refusal is returned as the error.
func (c *Client) Call(ctx context.Context, req *Request) (Response, error) {
	addr, hinted := *c.leader.Load(), false
	for {
		resp, err := c.try(ctx, addr, req)
		if err == nil && !resp.Elsewhere {
			if resp.Result.Err != nil {
				return resp, resp.Result.Err
			}
			return resp, nil
		}
		// A hint may be as stale as the one before it, so never follow two in a row.
		if hinted = !hinted && resp.Leader != "" && resp.Leader != addr; hinted {
			addr = resp.Leader
			continue
		}
		if wait.For(ctx, searchPause) != nil {
			return resp, base.Errorf(base.Unavailable, "the meta group has no working leader")
		}
		candidates := c.candidates()
		addr = candidates[int(c.turn.Add(1))%len(candidates)]
	}
}

func (c *Client) try(ctx context.Context, addr string, req *Request) (resp Response, err error) {
	if l := c.local.Load(); l != nil {
		return l.serve(ctx, req), nil
	}
	if addr == "" {
		return Response{Elsewhere: true}, nil
	}
	if req.Timestamps > 0 || req.Heartbeat != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, quickTry)
		defer cancel()
	}
	body, err := c.transport.Call(ctx, addr, peer.Meta, machine.Encode(nil, req))
	if err == nil {
		_, err = resp.UnmarshalMsg(body)
	}
	if err == nil && !resp.Elsewhere && *c.leader.Load() != addr {
		c.leader.Store(new(addr))
	}
	return resp, err
}

// Serve answers a peer's request if this node leads, and otherwise says who may. It does not block.
func (c *Client) Serve(body []byte, reply func([]byte, error), guess func() string) {
	var req Request
	if _, err := req.UnmarshalMsg(body); err != nil {
		reply(nil, err)
		return
	}
	go func() {
		resp := Response{Elsewhere: true}
		if l := c.local.Load(); l != nil {
			resp = l.serve(l.ctx, &req)
		}
		if resp.Elsewhere {
			resp.Leader = guess()
		}
		reply(machine.Encode(nil, &resp), nil)
	}()
}

// batch is the callers that share one request for timestamps.
type batch struct {
	size  int
	done  chan struct{}
	first base.Timestamp
	err   error
}

// LastTimestamp returns the last timestamp that this node was given, or zero.
func (c *Client) LastTimestamp() base.Timestamp { return base.Timestamp(c.last.Load()) }

// AskTimestamp asks for a timestamp above all that were issued before the call.
// A caller only ever joins a request that has yet to be sent.
func (c *Client) AskTimestamp() txn.PendingTimestamp {
	c.mu.Lock()
	if c.next == nil {
		c.next = &batch{done: make(chan struct{})}
	}
	b, place := c.next, c.next.size
	b.size++
	if !c.fetching {
		c.fetching = true
		go c.fetchTimestamps()
	}
	c.mu.Unlock()

	return func(ctx context.Context) (base.Timestamp, error) {
		select {
		case <-b.done:
			return b.first + base.Timestamp(place), b.err
		case <-ctx.Done():
			return 0, fmt.Errorf("wait for a timestamp: %w", ctx.Err())
		}
	}
}

func (c *Client) fetchTimestamps() {
	for {
		c.mu.Lock()
		b := c.next
		c.next, c.fetching = nil, b != nil
		c.mu.Unlock()
		if b == nil {
			return
		}
		next := time.Now().Add(time.Duration(c.batchEvery.Load()))
		ctx, cancel := context.WithTimeout(context.Background(), oracleTime)
		resp, err := c.Call(ctx, &Request{Timestamps: b.size})
		cancel()
		if b.first, b.err = resp.Result.TS, err; err == nil {
			c.last.Store(uint64(b.first) + uint64(b.size) - 1)
		}
		close(b.done)
		time.Sleep(time.Until(next))
	}
}

// every calls f at intervals until ctx ends.
func every(ctx context.Context, interval time.Duration, f func()) {
	for wait.For(ctx, interval) == nil {
		f()
	}
}
