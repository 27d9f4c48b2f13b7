package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

// echo answers with the query, except to "hang", and counts its connections.
type echo struct {
	*httptest.Server
	transport *readTransport
	accepted  atomic.Int32
	hanging   chan struct{}
}

func startEcho(t *testing.T) *echo {
	e := &echo{hanging: make(chan struct{})}
	e.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery == "hang" {
			close(e.hanging)
			<-r.Context().Done()
		}
		_, _ = io.WriteString(w, r.URL.RawQuery)
	}))
	e.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			e.accepted.Add(1)
		}
	}
	e.StartTLS()
	t.Cleanup(e.Close)
	e.transport = newReadTransport(newTransport(Config{TLS: e.Client().Transport.(*http.Transport).TLSClientConfig}))
	t.Cleanup(e.transport.CloseIdleConnections)
	return e
}

func (e *echo) ask(ctx context.Context, query string) (string, error) {
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, e.URL+"?"+query, nil)
	resp, err := e.transport.RoundTrip(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return string(body), err
}

func (e *echo) want(t *testing.T, query string, connections int32) {
	t.Helper()
	if got, err := e.ask(t.Context(), query); got != query || e.accepted.Load() != connections {
		t.Fatalf("got %q, %v after %d connections; want %q after %d", got, err, e.accepted.Load(), query, connections)
	}
}

func TestReadsShareAConnectionAndReplaceOneThatWasClosed(t *testing.T) {
	e := startEcho(t)
	e.want(t, "a", 1)
	e.want(t, "b", 1)
	e.CloseClientConnections()
	e.want(t, "c", 2)
}

func TestTheAnswerToACancelledReadReachesNoOther(t *testing.T) {
	e := startEcho(t)
	e.want(t, "a", 1)
	ctx, cancel := context.WithCancelCause(t.Context())
	go func() {
		<-e.hanging
		cancel(errSilent)
	}()
	if _, err := e.ask(ctx, "hang"); !errors.Is(err, errSilent) {
		t.Fatalf("got %v", err)
	}
	e.want(t, "b", 2)
}

func TestReadsCheckTheCertificate(t *testing.T) {
	e := startEcho(t)
	e.transport = newReadTransport(newTransport(Config{}))
	if _, err := e.ask(t.Context(), "a"); err == nil || linkFailure(&node{}, err).transient {
		t.Fatalf("got %v", err)
	}
}
