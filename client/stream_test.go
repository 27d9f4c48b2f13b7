package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/stream"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// streamFault stands between a frame and its answer. run carries the call out, and reply sends an answer.
type streamFault func(conn net.Conn, f stream.Frame, run func() stream.Frame, reply func(stream.Frame))

// streaming is a fake cluster of one node that accepts streams, and a client that has opened one.
type streaming struct {
	*fake.Cluster
	client      *client.Client
	fault       atomic.Pointer[streamFault]
	open, calls atomic.Int32
}

func startStreaming(t *testing.T) *streaming {
	s := &streaming{Cluster: fake.New(t, 1)}
	s.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if r.URL.Path == stream.Path {
			s.serveStream(w, r, serve)
		} else {
			serve(w, r)
		}
	})
	s.client = s.Client(t, client.Config{})
	s.awaitStream(t)
	return s
}

func until(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never saw that %s", what)
		}
	}
}

func (s *streaming) readsByStream(t *testing.T) bool {
	before := s.calls.Load()
	readFrom(t, s.client, 1)
	return s.calls.Load() > before
}

func (s *streaming) awaitStream(t *testing.T) {
	t.Helper()
	until(t, "reads go by a stream", func() bool { return s.readsByStream(t) })
}

func (s *streaming) set(fault streamFault) { s.fault.Store(&fault) }

func (s *streaming) serveStream(w http.ResponseWriter, upgrade *http.Request, serve http.HandlerFunc) {
	conn, _, _ := http.NewResponseController(w).Hijack()
	defer conn.Close()
	s.open.Add(1)
	defer s.open.Add(-1)
	_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+stream.Protocol+"\r\n\r\n")
	in, out := stream.NewReader(conn, stream.MaxCallBytes), stream.NewWriter(conn)
	reply := func(f stream.Frame) { _ = out.Send(f) }
	for {
		var f stream.Frame
		if in.Next(&f) != nil {
			return
		}
		run := func() stream.Frame {
			var r *http.Request
			switch f.Kind {
			case stream.Read:
				r = httptest.NewRequest(http.MethodGet, "/v1/tables/"+string(f.Head)+"/row?"+string(f.Body), nil)
			case stream.Commit:
				r = httptest.NewRequest(http.MethodPost, "/v1/txn", bytes.NewReader(f.Body))
				r.Header.Set("Idempotency-Key", string(f.Head))
			default:
				return stream.Frame{Kind: stream.Ping}
			}
			s.calls.Add(1)
			r.Header["Authorization"] = upgrade.Header["Authorization"]
			w := httptest.NewRecorder()
			serve(w, r)
			return stream.Frame{Kind: stream.Answer, ID: f.ID, Head: stream.AppendHead(nil, w.Code, w.Header()), Body: w.Body.Bytes()}
		}
		if fault := s.fault.Load(); fault != nil {
			go (*fault)(conn, f, run, reply)
		} else {
			go reply(run())
		}
	}
}

func (s *streaming) commit(ctx context.Context) error {
	_, err := s.client.Commit(ctx, client.Delete("ledger", key(1)))
	return err
}

func TestEachCallOnAStreamGetsItsOwnAnswer(t *testing.T) {
	t.Parallel()
	s := startStreaming(t)
	s.set(func(_ net.Conn, f stream.Frame, run func() stream.Frame, reply func(stream.Frame)) {
		time.Sleep(time.Duration(f.ID*7%5) * time.Millisecond)
		reply(run())
	})
	var readers sync.WaitGroup
	for id := range min(32, fake.RowsPerRange-1) {
		readers.Go(func() {
			for range 20 {
				hasty, cancel := context.WithTimeout(t.Context(), time.Millisecond) // its answer mostly comes too late
				_, _ = s.client.Get(hasty, "ledger", key(id+1))
				cancel()
				readFrom(t, s.client, id)
			}
		})
	}
	readers.Wait()
	if open := s.open.Load(); open != 1 {
		t.Errorf("%d streams are open", open)
	}
	s.client.Close()
	until(t, "closing the client closes its stream", func() bool { return s.open.Load() == 0 })
}

func TestACommitWhoseStreamBreaksAppliesOnce(t *testing.T) {
	t.Parallel()
	s := startStreaming(t)
	s.set(func(conn net.Conn, _ stream.Frame, run func() stream.Frame, _ func(stream.Frame)) {
		s.fault.Store(nil)
		run()
		conn.Close()
	})
	if err := s.commit(t.Context()); err != nil || s.Commits() != 1 || s.fault.Load() != nil {
		t.Fatalf("%d commits, and the error %v", s.Commits(), err)
	}
	s.awaitStream(t)
}

// A firewall may forget one connection, while the node answers probes on others.
func TestASilentStreamIsLeftAndThenClosed(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	s := startStreaming(t)
	s.set(func(net.Conn, stream.Frame, func() stream.Frame, func(stream.Frame)) {})
	committed := make(chan error)
	go func() { committed <- s.commit(t.Context()) }()
	readFrom(t, s.client, 1)
	if s.open.Load() != 1 {
		t.Error("a read waited until the stream was closed")
	}
	if err := <-committed; err != nil || s.Commits() != 1 {
		t.Fatalf("%d commits, and the error %v", s.Commits(), err)
	}
	s.fault.Store(nil)
	s.awaitStream(t)
}

func TestALongTransactionOnALiveStreamIsNotRepeated(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		s := startStreaming(t)
		s.set(func(_ net.Conn, f stream.Frame, run func() stream.Frame, reply func(stream.Frame)) {
			if f.Kind == stream.Commit {
				time.Sleep(6 * time.Second) // longer than a stream may be silent
			}
			reply(run())
		})
		before := s.calls.Load()
		if err := s.commit(t.Context()); err != nil || s.calls.Load() != before+1 || s.open.Load() != 1 {
			t.Fatalf("it ran %d times on %d streams, with the error %v", s.calls.Load()-before, s.open.Load(), err)
		}
	})
}

func TestCancellingATransactionOnAStreamTellsTheNode(t *testing.T) {
	t.Parallel()
	s := startStreaming(t)
	ctx, cancel := context.WithCancel(t.Context())
	var sent, cancelled atomic.Uint32
	s.set(func(_ net.Conn, f stream.Frame, _ func() stream.Frame, _ func(stream.Frame)) {
		switch f.Kind {
		case stream.Commit:
			sent.Store(f.ID)
			cancel()
		case stream.Cancel:
			cancelled.Store(f.ID)
		}
	})
	if _, unknown := errors.AsType[*client.UnknownOutcomeError](s.commit(ctx)); !unknown {
		t.Error("the outcome is not reported as unknown")
	}
	until(t, "the node is told", func() bool { return cancelled.Load() == sent.Load() })
}

func TestLargeCallsStayOffAStream(t *testing.T) {
	t.Parallel()
	s := startStreaming(t)
	padding := strings.Repeat(" ", stream.MaxCallBytes)
	before := s.calls.Load()
	if _, err := s.client.Commit(t.Context(), client.Delete("ledger", append(key(1), padding...))); err != nil || s.calls.Load() != before {
		t.Errorf("a large transaction made %d calls on the stream, with the error %v", s.calls.Load()-before, err)
	}
	s.set(func(_ net.Conn, _ stream.Frame, run func() stream.Frame, reply func(stream.Frame)) {
		answer := run()
		answer.Body = append(answer.Body, padding...)
		reply(answer)
	})
	s.awaitStream(t)
	if s.readsByStream(t) {
		t.Error("a table with a wide row is still read by the stream")
	}
}

func TestNoStreamGoesThroughALoadBalancer(t *testing.T) {
	t.Parallel()
	cluster := fake.New(t, 1)
	var upgrades atomic.Int32
	balancer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(must.Get(url.Parse(cluster.Nodes[0].URL)))
		if r.In.URL.Path == stream.Path {
			upgrades.Add(1)
		}
	}})
	defer balancer.Close()
	c := cluster.Client(t, client.Config{URLs: []string{balancer.URL}, DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
		if addr != balancer.Listener.Addr().String() {
			return nil, errors.New("only the load balancer can be reached")
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}})
	for range 50 {
		readFrom(t, c, 1)
	}
	if upgrades.Load() != 0 {
		t.Error("the client asked the load balancer for a stream")
	}
}

// A node of release 0.2 takes all of a frame's head for the key, so a repeat with a new date would apply again.
func TestNoStreamGoesToANodeThatKnowsNoDates(t *testing.T) {
	t.Parallel()
	s := &streaming{Cluster: fake.New(t, 1)}
	asked := make(chan string, 1)
	s.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if r.URL.Path != stream.Path {
			serve(w, r)
			return
		}
		select {
		case asked <- r.Header.Get("Upgrade"):
		default:
		}
		w.WriteHeader(http.StatusBadRequest)
	})
	s.client = s.Client(t, client.Config{})
	until(t, "the client asks for a stream", func() bool { return !s.readsByStream(t) && len(asked) > 0 })
	if protocol := <-asked; strings.Contains(protocol, "tidemark-stream/1") {
		t.Errorf("it asks for %s, which such a node grants", protocol)
	}
	must.Do(s.commit(t.Context()))
}

func TestFewCallsGoAroundAStreamThatIsFull(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		s := startStreaming(t)
		var plain atomic.Int32
		held := make(chan struct{})
		s.set(func(_ net.Conn, f stream.Frame, run func() stream.Frame, reply func(stream.Frame)) {
			if f.Kind != stream.Ping {
				<-held
			}
			reply(run())
		})
		s.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if r.Method == http.MethodPost {
				plain.Add(1)
				<-held
			}
			serve(w, r)
		})
		var calls sync.WaitGroup
		until(t, "the stream is full of reads that were given up", func() bool {
			hasty, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			defer cancel()
			var around atomic.Bool
			for range stream.MaxCalls {
				calls.Go(func() {
					if _, err := s.client.Get(hasty, "ledger", key(1)); err == nil {
						around.Store(true)
					}
				})
			}
			calls.Wait()
			return around.Load()
		})
		for range 200 {
			calls.Go(func() { must.Do(s.commit(t.Context())) })
		}
		until(t, "commits go around it", func() bool { return plain.Load() >= 64 })
		time.Sleep(100 * time.Millisecond)
		must.Equal(t, "plain requests at once", plain.Load(), 64)
		close(held)
		calls.Wait()
	})
}
