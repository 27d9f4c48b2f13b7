package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

const (
	txnPath = "/v1/txn"
	// TxnPattern is the route of transactions, which export nodes pass on to storage nodes.
	TxnPattern = "POST " + txnPath

	// forwardTimeout is longer than a storage node takes to give up on a transaction.
	forwardTimeout = 20 * time.Second
)

// Forwarder sends a request to some storage node, and returns its answer. It may build the request
// several times, for different base URLs, but delivers it at most once.
type Forwarder func(ctx context.Context, request func(ctx context.Context, baseURL string) *http.Request) (*http.Response, error)

// ErrNotForwarded is the error of a [Forwarder] that is sure that no node has had the request.
var ErrNotForwarded = base.Errorf(base.Unavailable, "no storage node can be reached")

func (s *server) forwardCommit(c *call) error { return s.forward(c, txnPath) }

func (s *server) forwardDeleteRows(c *call) error { return s.forward(c, c.r.URL.EscapedPath()) }

// forward has a storage node run a transaction or a step of a purge, and relays its answer.
func (s *server) forward(c *call, path string) error {
	return s.withBody(c, maxTxnBytes, func(body []byte) error {
		ctx, cancel := context.WithTimeout(c.ctx(), forwardTimeout)
		defer cancel()
		body = bytes.Clone(body) // the transport may still be reading it when the buffer is reused
		resp, err := s.Forward(ctx, func(ctx context.Context, baseURL string) *http.Request {
			req, _ := http.NewRequestWithContext(ctx, http.MethodPost, baseURL+path, bytes.NewReader(body)) // the URL is a member's
			copyHeaders(req.Header, c.r.Header, "Authorization", idempotencyHeader, base.SentHeader, base.FirstSentHeader, base.FollowerHeader, base.PositionHeader, "Content-Type")
			// With an Idempotency-Key, net/http would resend it by itself, and could then report only the second try's failure.
			req.GetBody = nil
			return req
		})
		var answer []byte
		if err == nil {
			defer resp.Body.Close()
			answer, err = io.ReadAll(resp.Body)
		}
		switch {
		case errors.Is(err, ErrNotForwarded):
			return err
		case err != nil:
			return base.Errorf(base.OutcomeUnknown, "the transaction may have committed: the storage node that ran it did not answer")
		}
		copyHeaders(c.w.Header(), resp.Header, "Tidemark-Error", "Retry-After", "WWW-Authenticate", base.TimeHeader, base.SettledHeader)
		c.replyEncoded(resp.StatusCode, answer)
		return nil
	})
}

func copyHeaders(to, from http.Header, names ...string) {
	for _, name := range names {
		for _, value := range from.Values(name) {
			to.Add(name, value)
		}
	}
}
