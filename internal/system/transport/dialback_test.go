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
