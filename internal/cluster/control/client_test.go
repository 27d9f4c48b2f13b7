package control

import (
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// newOracleClient returns the client of an oracle whose answers take some time, and the oracle's counts.
func newOracleClient(t *testing.T, delay time.Duration) (c *Client, batches, issued *atomic.Int64) {
	batches, issued = new(atomic.Int64), new(atomic.Int64)
	return newClientOf(t, delay, func(req Request) Response {
		batches.Add(1)
		first := issued.Add(int64(req.Timestamps)) - int64(req.Timestamps) + 1
		return Response{Result: meta.Result{TS: base.Timestamp(first)}}
	}), batches, issued
}

// newClientOf returns the client of a leader whose answers take some time to arrive.
func newClientOf(t *testing.T, delay time.Duration, answer func(Request) Response) *Client {
	return newClientWith(t, func(req Request) (Response, time.Duration) { return answer(req), delay })
}

// newClientWith is newClientOf with a time for each answer.
func newClientWith(t *testing.T, answer func(Request) (Response, time.Duration)) *Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	addr := listener.Addr().String()
	wire, err := transport.New(transport.Config{Addr: addr, Secret: []byte("sixteen bytes or more"), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { wire.Close() })
	wire.Handle(route.MethodMeta, func(body []byte, reply func([]byte, error)) {
		var req Request
		_, err := req.UnmarshalMsg(body)
		resp, delay := answer(req)
		time.AfterFunc(delay, func() { reply(statemachine.Encode(nil, &resp), err) })
	})
	wire.Listen(listener)
	wire.Identify(transport.Identity{Cluster: "test", Node: 1}, nil)
	return NewClient(wire, func() []string { return []string{addr} })
}

func TestANodeGetsTimestampsFromASlowOracle(t *testing.T) {
	c, _, _ := newOracleClient(t, leastPatience+2*searchTime)
	for range 10 {
		if _, err := c.AskTimestamp()(t.Context()); err == nil {
			return
		}
	}
	t.Error("the client dropped every answer")
}

func TestPatienceIsBoundedAndReturnsToItsLeast(t *testing.T) {
	var p patience
	must.Equal(t, "before any answer", p.limit(), leastPatience)
	p.answered(time.Minute / 2)
	must.Equal(t, "after a very late one", p.limit(), mostPatience)
	for range 40 {
		p.answered(time.Millisecond)
	}
	must.Equal(t, "after quick ones", p.limit(), leastPatience)
}

func TestANodeKeepsToItsShareOfTheOracle(t *testing.T) {
	const nodes, callers, each = 256, 8, 10
	c, batches, issued := newOracleClient(t, 0)
	c.ShareOracle(nodes)
	began := time.Now()
	var seen sync.Map
	var calling sync.WaitGroup
	for range callers {
		calling.Go(func() {
			for range each {
				floor := base.Timestamp(issued.Load())
				ts, err := c.AskTimestamp()(t.Context())
				if _, twice := seen.LoadOrStore(ts, nil); err != nil || twice || ts <= floor {
					t.Errorf("got %d (twice: %v, error: %v) after %d was issued", ts, twice, err, floor)
				}
			}
		})
	}
	calling.Wait()
	// A slow machine only raises the allowance.
	if allowed := 1 + int64(time.Since(began).Seconds()*mostBatches/nodes); batches.Load() > allowed {
		t.Errorf("%d batches, where the node's share was %d", batches.Load(), allowed)
	}
}

func TestTheGapBetweenBatchesGrowsWithTheCluster(t *testing.T) {
	const us = time.Microsecond
	for nodes, want := range map[int]time.Duration{3: 0, 16: 0, 32: 4000 * us, 64: 8000 * us, 128: 8000 * us, 256: 12800 * us} {
		must.Equal(t, fmt.Sprint("the gap with ", nodes, " nodes"), batchGap(nodes), want)
	}
}

func TestPacedRequestsShareTheBatchOfTheNextBeat(t *testing.T) {
	c, batches, _ := newOracleClient(t, 0)
	c.combiner.SetPace(time.Millisecond)
	first, second := c.AskTimestamp(), c.AskTimestamp()
	go c.combiner.Beat(t.Context(), time.Sleep)
	must.Equal(t, "the timestamps", []base.Timestamp{must.Get(first(t.Context())), must.Get(second(t.Context()))}, []base.Timestamp{1, 2})
	must.Equal(t, "the batches", batches.Load(), 1)
}
