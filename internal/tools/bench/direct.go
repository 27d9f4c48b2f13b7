package bench

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"github.com/quarrytide/tidemark/client"
)

// direct makes plain HTTP requests to chosen nodes, without the Go client's routing.
type direct struct {
	key       string
	transport *http.Transport
}

func newDirect(cfg client.Config) *direct {
	return &direct{cfg.Key, &http.Transport{
		DialContext: cfg.DialContext, TLSClientConfig: cfg.TLS.Clone(), MaxIdleConnsPerHost: standingSenders, DisableCompression: true,
	}}
}

type answer struct {
	status int
	header http.Header
	body   []byte
}

func (d *direct) get(ctx context.Context, url string) (status int, body []byte, err error) {
	a, err := d.do(ctx, http.MethodGet, url, http.Header{}, nil)
	return a.status, a.body, err
}

// do sends a request that has a body only once, so that its caller knows of every attempt.
func (d *direct) do(ctx context.Context, method, url string, header http.Header, body []byte) (answer, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return answer{}, err
	}
	header.Set("Authorization", "Bearer "+d.key)
	req.Header, req.GetBody = header, nil
	resp, err := d.transport.RoundTrip(req)
	if err != nil {
		return answer{}, err
	}
	defer resp.Body.Close()
	body, err = io.ReadAll(resp.Body)
	return answer{resp.StatusCode, resp.Header, body}, err
}
