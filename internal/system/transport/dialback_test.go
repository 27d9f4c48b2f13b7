package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestANodeThatCannotDialAPeerHasItDialBack(t *testing.T) {
	t.Parallel()
	walled, peer := start(t), start(t)
	walled.dialer = func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("a firewall") }
	peer.BulkMux().HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "a snapshot") })
	get := func() (string, error) {
		resp, err := walled.BulkClient().Do(must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+peer.addr, nil)))
		if err != nil {
			return "", err
		}
		defer resp.Body.Close()
		text, err := io.ReadAll(resp.Body)
		return string(text), err
	}
	if _, err := get(); !errors.Is(err, ErrNotSent) {
		t.Fatalf("with no connection at all, the error is %v", err)
	}
	peer.mustEcho(t, walled.addr, "the peer dials")
	walled.mustEcho(t, peer.addr, "and the connection is shared")
	must.Equal(t, "the answer", must.Get(get()), "a snapshot")
}

func TestDialingBackKeepsNothingOfTheLentRequest(t *testing.T) {
	t.Parallel()
	peer, reused := start(t), make(chan struct{})
	ours, theirs := net.Pipe()
	defer ours.Close()
	var dialled string
	peer.dialer = func(_ context.Context, _, addr string) (net.Conn, error) {
		<-reused
		dialled = addr
		return theirs, nil
	}
	id := ticket{1, 2, 3}
	request := []byte(string(id[:]) + "asker:7400")
	peer.dialBack(request, nil)
	clear(request) // as the link's next message does
	close(reused)

	want := append(preamble(connBack), id[:]...)
	got := make([]byte, len(want))
	must.Get(io.ReadFull(ours, got))
	must.Equal(t, "what is sent", string(got), string(want))
	must.Equal(t, "the address", dialled, "asker:7400")
}
