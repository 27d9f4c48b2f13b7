package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestCallsBothWaysShareAConnection(t *testing.T) {
	a, b := start(t), start(t)
	for _, size := range []int{0, 1, readBufferSize, 3 << 20} {
		a.mustEcho(t, b.addr, strings.Repeat("x", size))
		b.mustEcho(t, a.addr, strings.Repeat("y", size))
	}
	if na, nb := len(a.appendLinks(nil)), len(b.appendLinks(nil)); na != 1 || nb != 1 {
		t.Errorf("the nodes have %d and %d connections", na, nb)
	}
	if s := a.Stats(); s.FramesSent != 8 || s.BytesSent < 6<<20 {
		t.Errorf("stats = %+v", s)
	}
}

func TestCallsToSelfAndByOtherSpellings(t *testing.T) {
	a, b := start(t), start(t)
	respell := func(addr string) string { return strings.Replace(addr, ":", ":0", 1) }
	for range 2 {
		for _, addr := range []string{a.addr, respell(a.addr), respell(b.addr), b.addr} {
			a.mustEcho(t, addr, addr)
			b.mustEcho(t, addr, addr)
		}
	}
}

func TestErrors(t *testing.T) {
	a, b := start(t), start(t)
	if _, err := a.Call(t.Context(), b.addr, methodFail, []byte("no such row")); !errors.Is(err, RemoteError("no such row")) {
		t.Errorf("a handler's error: %v", err)
	}
	if _, err := a.Call(t.Context(), b.addr, 99, nil); err == nil || !strings.Contains(err.Error(), "no handler for method 99") {
		t.Errorf("an unknown method: %v", err)
	}

	late, soon := a.hang(b.addr, time.Hour), a.hang(b.addr, 20*time.Millisecond)
	later := a.hang(b.addr, 40*time.Millisecond)
	if soon, later := await(t, soon), await(t, later); !errors.Is(soon, ErrTimeout) || !errors.Is(later, ErrTimeout) || len(late) > 0 {
		t.Errorf("timeouts: %v, %v, and %d early", soon, later, len(late))
	}

	ctx, cancel := context.WithCancel(t.Context())
	b.Handle(methodNote, func([]byte, func([]byte, error)) { cancel() })
	if _, err := a.Call(ctx, b.addr, methodNote, nil); !errors.Is(err, context.Canceled) || errors.Is(err, ErrNotSent) {
		t.Errorf("cancelled in flight: %v", err)
	}
	if _, err := a.Call(ctx, b.addr, methodNote, nil); !errors.Is(err, context.Canceled) || !errors.Is(err, ErrNotSent) {
		t.Errorf("cancelled beforehand: %v", err)
	}

	a.Close()
	if err := await(t, late); err == nil || errors.Is(err, ErrNotSent) {
		t.Errorf("pending at Close: %v", err)
	}
	if err := a.echo(b.addr, ""); !errors.Is(err, ErrNotSent) {
		t.Errorf("after Close: %v", err)
	}
}

func TestSizeLimits(t *testing.T) {
	a, b := start(t), start(t)
	huge := make([]byte, MaxBody+1)
	b.Handle(methodNote, func(body []byte, reply func([]byte, error)) { reply(huge[:len(body)+1], nil) })
	if _, err := a.Call(t.Context(), b.addr, methodNote, huge); !errors.Is(err, ErrNotSent) || !errors.Is(err, ErrTooLarge) {
		t.Errorf("a request over the limit: %v", err)
	}
	if _, err := a.Call(t.Context(), b.addr, methodNote, huge[:MaxBody]); !errors.Is(err, ErrTooLarge) || errors.Is(err, ErrNotSent) {
		t.Errorf("a request at the limit, with a reply over it: %v", err)
	}

	deaf := listen() // the dial hangs, so the queue does not drain
	defer deaf.Close()
	if !a.Send(deaf.Addr().String(), methodNote, huge[:MaxBody]) {
		t.Error("an empty queue refused a message")
	}
	if _, err := a.Call(t.Context(), deaf.Addr().String(), methodNote, huge[:MaxBody]); !errors.Is(err, ErrNotSent) || !errors.Is(err, errQueueFull) {
		t.Errorf("a full queue: %v", err)
	}
}

func TestSimultaneousDialsLoseNothing(t *testing.T) {
	const nodes, messages = 6, 200
	usual := quick
	t.Cleanup(func() { quick = usual })
	quick = patient // a dial that times out on a busy machine rightly loses its messages
	for range 5 {
		var all []*node
		var received atomic.Int64
		for range nodes {
			n := start(t)
			var next [nodes]atomic.Uint32
			n.Handle(methodNote, func(body []byte, _ func([]byte, error)) {
				if got, want := binary.LittleEndian.Uint32(body[1:]), next[body[0]].Add(1)-1; got != want {
					t.Errorf("message %d came in place of %d", got, want)
				}
				received.Add(1)
			})
			all = append(all, n)
		}
		var senders sync.WaitGroup
		for i, from := range all {
			senders.Go(func() {
				for seq := range uint32(messages) {
					for _, to := range all {
						from.Send(to.addr, methodNote, binary.LittleEndian.AppendUint32([]byte{byte(i)}, seq))
					}
					time.Sleep(10 * time.Microsecond)
				}
			})
		}
		senders.Wait()
		eventually(t, "all has arrived", func() bool { return received.Load() == nodes*nodes*messages })
		for _, n := range all {
			if got := len(n.appendLinks(nil)); got != nodes+1 { // both ends of its own are here
				t.Errorf("a node has %d links, want %d", got, nodes+1)
			}
		}
	}
}

func TestQueuedFramesLeaveInOneWrite(t *testing.T) {
	a := start(t)
	b, r := startBehindRelay(t)
	r.inward.stalled.Store(true)
	for range 100 {
		a.Send(b.addr, methodHang, make([]byte, 1000))
	}
	r.inward.stalled.Store(false)
	eventually(t, "all has arrived", func() bool { return b.hung.Load() == 100 })
	if s := a.Stats(); s.Writes > 6 { // up to four for the handshake, and perhaps a ping
		t.Errorf("stats = %+v", s)
	}
}

func TestOnlyHoldersOfTheSecretAreHeard(t *testing.T) {
	a, l := start(t), listen()
	stranger := startAt(t, l, l.Addr().String(), []byte("another secret"))
	if err := stranger.echo(a.addr, ""); !errors.Is(err, ErrNotSent) || !errors.Is(err, errWrongSecret) {
		t.Errorf("a stranger's call: %v", err)
	}

	// The acceptor must refuse on its own, even if the dialler checks nothing.
	a.BulkMux().HandleFunc("/", func(http.ResponseWriter, *http.Request) { t.Error("a stranger reached a bulk handler") })
	for _, certs := range [][]tls.Certificate{stranger.tls.Certificates, nil} {
		careless := must.Get(New(Config{Secret: testSecret}))
		careless.Identify(Identity{Cluster: "ours"}, nil)
		careless.tls = &tls.Config{Certificates: certs, InsecureSkipVerify: true}
		if _, err := careless.Call(t.Context(), a.addr, methodEcho, nil); !errors.Is(err, ErrNotSent) {
			t.Errorf("a careless stranger's call: %v", err)
		}
		if body, err := get(careless.BulkClient(), "http://"+a.addr); err == nil {
			t.Errorf("a careless stranger fetched %q", body)
		}
		careless.Close()
	}
}

func get(c *http.Client, url string) (string, error) {
	resp, err := c.Get(url)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return string(body), err
}

func TestOnePortServesUsersAndPeers(t *testing.T) {
	say := func(text string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, text) }
	}
	for _, startServer := range []func(*httptest.Server){(*httptest.Server).Start, (*httptest.Server).StartTLS} {
		a, b := start(t), start(t)
		b.BulkMux().Handle("/", say("bulk"))
		users := &httptest.Server{Listener: b.public, Config: &http.Server{Handler: say("public")}}
		startServer(users)

		quiet := must.Get(net.Dial("tcp", b.addr)) // must hold nobody up
		if body, err := get(users.Client(), users.URL); body != "public" {
			t.Errorf("a user got %q, %v", body, err)
		}
		users.Close()
		if body, err := get(a.BulkClient(), "http://"+b.addr); body != "bulk" {
			t.Errorf("a peer got %q, %v", body, err)
		}
		a.mustEcho(t, b.addr, "live")
		quiet.Close()
	}
}

// BenchmarkCall counts both ends, which are in this process.
func BenchmarkCall(b *testing.B) {
	for _, callers := range []int{1, 16, 256} {
		b.Run(fmt.Sprintf("callers=%d", callers), func(b *testing.B) {
			from, to := start(b), start(b)
			from.mustEcho(b, to.addr, "")
			body := make([]byte, 300)
			var calls atomic.Int64
			var wg sync.WaitGroup
			b.ReportAllocs()
			b.ResetTimer()
			for range callers {
				wg.Go(func() {
					for calls.Add(1) <= int64(b.N) {
						must.Get(from.Call(context.Background(), to.addr, methodEcho, body))
					}
				})
			}
			wg.Wait()
			b.ReportMetric(float64(from.Stats().Writes+to.Stats().Writes)/float64(b.N), "writes/op")
		})
	}
}
