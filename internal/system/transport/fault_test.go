package transport

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestRestartedPeer(t *testing.T) {
	a, b := start(t), start(t)
	pending := a.hang(b.addr, 0)
	eventually(t, "the request has arrived", func() bool { return b.hung.Load() == 1 })
	b.Close()
	if err := await(t, pending); err == nil || errors.Is(err, ErrNotSent) {
		t.Errorf("a request that ran: %v", err)
	}
	eventually(t, "the peer is unreachable", func() bool { return !a.Reachable(b.addr) })
	if err := a.echo(b.addr, ""); !errors.Is(err, ErrNotSent) || a.Send(b.addr, methodNote, nil) {
		t.Errorf("a call to a dead peer: %v", err)
	}

	b = startAt(t, must.Get(net.Listen("tcp", b.addr)), b.addr, testSecret)
	eventually(t, "the peer is reachable", func() bool { return a.Reachable(b.addr) })
	a.mustEcho(t, b.addr, "again")
	if b.hung.Load() != 0 {
		t.Error("the old request was sent again")
	}
}

// After a power cut the old connection still looks alive to the survivor.
func TestNewIncarnationReplacesTheOld(t *testing.T) {
	for range 8 { // either end may be the one that decides
		a, old := start(t), start(t)
		a.mustEcho(t, old.addr, "")
		old.mu.Lock() // frozen: it does not redial when its connection is closed
		reborn := startAt(t, listen(), old.addr, testSecret)
		reborn.mustEcho(t, a.addr, "")
		a.hang(old.addr, 0)
		eventually(t, "the new process gets the calls", func() bool { return reborn.hung.Load() == 1 })
		old.cancel()
		old.mu.Unlock()
	}
}

func TestSilentPeer(t *testing.T) {
	t.Parallel()
	for _, cut := range []string{"inward", "outward", "inward and outward"} {
		t.Run(cut, func(t *testing.T) {
			t.Parallel()
			unanswered := listen() // so that b's own dials cannot get round the relay
			defer unanswered.Close()
			a := startAt(t, listen(), unanswered.Addr().String(), testSecret)
			b, r := startBehindRelay(t)
			pending := a.hang(b.addr, 0)
			eventually(t, "the request has arrived", func() bool { return b.hung.Load() == 1 })

			r.inward.stalled.Store(strings.Contains(cut, "inward"))
			r.outward.stalled.Store(strings.Contains(cut, "outward"))
			if err := await(t, pending); err == nil || errors.Is(err, ErrNotSent) {
				t.Errorf("the pending call: %v", err)
			}
			eventually(t, "the peer is unreachable", func() bool { return !a.Reachable(b.addr) })
			if err := a.echo(b.addr, ""); !errors.Is(err, ErrNotSent) {
				t.Errorf("a new call: %v", err)
			}

			r.inward.stalled.Store(false)
			r.outward.stalled.Store(false)
			eventually(t, "calls work again", func() bool { return a.echo(b.addr, "") == nil })
		})
	}
}

func TestSlowFrameIsNotSilence(t *testing.T) {
	t.Parallel()
	for _, direction := range []string{"request", "reply"} {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			a := start(t)
			b, r := startBehindRelay(t)
			a.mustEcho(t, b.addr, "")
			slow := map[string]*valve{"request": &r.inward, "reply": &r.outward}[direction]
			slow.delay.Store(int64(40 * time.Millisecond))
			a.mustEcho(t, b.addr, strings.Repeat("x", 1<<20)) // takes 2.6 s
		})
	}
}

func TestPingsMeasureAndThenStop(t *testing.T) {
	t.Parallel()
	a := start(t)
	b, r := startBehindRelay(t)
	const delay = 5 * time.Millisecond
	r.inward.delay.Store(int64(delay))
	var samples atomic.Int64
	a.OnRoundTrip(func(addr string, rtt time.Duration) {
		samples.Add(1)
		if addr != b.addr || rtt < delay {
			t.Errorf("a round trip of %v to %s", rtt, addr)
		}
	})
	// This comes first, because a process that is held up looks idle.
	eventually(t, "five round trips are measured", func() bool { a.mustEcho(t, b.addr, ""); return samples.Load() >= 5 })
	var writes uint64
	eventually(t, "the connection is idle", func() bool {
		before := writes
		time.Sleep(4 * tickInterval)
		writes = a.Stats().Writes + b.Stats().Writes
		return writes == before
	})
	if !a.Reachable(b.addr) {
		t.Error("an idle peer is unreachable")
	}
}

// Connections are cut at random while calls flow both ways.
func TestCallsEndOnceAndRunAtMostOnce(t *testing.T) {
	const calls = 20000
	var ran, ended [calls]atomic.Int32
	var outcomes [calls]error
	nodes := [2]*node{start(t), start(t)}
	for _, n := range nodes {
		n.Handle(methodNote, func(body []byte, reply func([]byte, error)) {
			ran[binary.LittleEndian.Uint32(body)].Add(1)
			reply(body, nil)
		})
	}
	rng := rand.New(rand.NewPCG(1, 2))
	var pending sync.WaitGroup
	for i := range uint32(calls) {
		from := rng.IntN(2)
		pending.Add(1)
		nodes[from].Go(nodes[1-from].addr, methodNote, binary.LittleEndian.AppendUint32(nil, i), 0, func(body []byte, err error) {
			if err == nil && binary.LittleEndian.Uint32(body) != i {
				t.Errorf("call %d got the reply %x", i, body)
			}
			outcomes[i] = err
			ended[i].Add(1)
			pending.Done()
		})
		if rng.IntN(40) == 0 {
			time.Sleep(time.Millisecond)
		}
		if rng.IntN(500) == 0 {
			for _, l := range nodes[from].appendLinks(nil) {
				if c := l.conn.Load(); c != nil {
					c.socket.Close()
				}
			}
		}
	}
	pending.Wait()
	nodes[0].Close()
	nodes[1].Close()
	succeeded := 0
	for i, err := range outcomes {
		runs := ran[i].Load()
		if ended[i].Load() != 1 || runs > 1 || (err == nil && runs != 1) || (errors.Is(err, ErrNotSent) && runs != 0) {
			t.Fatalf("call %d ran %d times and ended %d times, with %v", i, runs, ended[i].Load(), err)
		}
		if err == nil {
			succeeded++
		}
	}
	if succeeded == 0 || succeeded == calls {
		t.Errorf("%d of %d calls succeeded, so the cuts tested nothing", succeeded, calls)
	}
}
