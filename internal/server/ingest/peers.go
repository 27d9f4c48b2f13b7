package ingest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// route takes a call to its builder.
func (s *Service) route(ctx context.Context, c *call) (stored bool, _ error) {
	builder := c.Upload.Builder()
	if builder == s.Host.Node {
		return s.serve(ctx, c)
	}
	encoded := statemachine.Encode(nil, c)
	a, err := s.post(ctx, builder, callPath, bytes.NewReader(encoded), int64(len(encoded)))
	switch {
	case err != nil:
		return false, errLost(c.Upload)
	case a.Err != nil:
		return false, a.Err
	}
	return a.Stored, nil
}

func (s *Service) serveCall(w http.ResponseWriter, req *http.Request) {
	var c call
	var stored bool
	body := make([]byte, max(req.ContentLength, 0))
	_, err := io.ReadFull(req.Body, body)
	if err == nil {
		_, err = c.UnmarshalMsg(body)
	}
	if err == nil {
		stored, err = s.serve(req.Context(), &c)
	}
	reply(w, stored, err)
}

func reply(w http.ResponseWriter, stored bool, err error) {
	_, _ = w.Write(statemachine.Encode(nil, &answer{stored, base.AsError(err)})) // a peer that does not hear it asks again
}

// post waits for a peer's answer for as long as that peer is alive.
func (s *Service) post(ctx context.Context, to base.NodeID, path string, body io.Reader, size int64) (a answer, _ error) {
	addr := s.Book.Addr(to)
	if addr == "" {
		return a, fmt.Errorf("node %d has no address", to)
	}
	ctx, cancel := s.Book.WhileAlive(ctx, to)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addr+path, body)
	if err != nil {
		return a, err
	}
	req.ContentLength = size
	resp, err := s.Book.Transport.BulkClient().Do(req)
	if err != nil {
		return a, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return a, fmt.Errorf("node %d answered %s", to, resp.Status)
	}
	encoded, err := io.ReadAll(resp.Body)
	if err == nil {
		_, err = a.UnmarshalMsg(encoded)
	}
	return a, err
}
