package bench

import (
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// direct makes plain HTTP requests to chosen nodes, without the Go client's routing.
type direct struct {
	key       string
	transport *http.Transport
}

func newDirect(cfg client.Config) *direct {
	return &direct{cfg.Key, &http.Transport{TLSClientConfig: cfg.TLS.Clone(), MaxIdleConnsPerHost: maxInFlight, DisableCompression: true}}
}

func (d *direct) get(ctx context.Context, url string) (status int, code client.Code, body []byte, err error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, "", nil, err
	}
	req.Header.Set("Authorization", "Bearer "+d.key)
	resp, err := d.transport.RoundTrip(req)
	if err != nil {
		return 0, "", nil, err
	}
	defer resp.Body.Close()
	body, err = io.ReadAll(resp.Body)
	return resp.StatusCode, client.Code(resp.Header.Get("Tidemark-Error")), body, err
}

// plainReader reads rows as a program behind a simple load balancer does: each from a random node, which must forward it.
type plainReader struct {
	*direct
	nodes  []string
	schema *schema.Table
}

// Get has the signature of [client.Client.Get]. While ctx lasts, it tries another node if one is unavailable.
func (r *plainReader) Get(ctx context.Context, table string, key json.RawMessage) (client.Row, error) {
	query, err := r.schema.KeyQuery(key)
	if err != nil {
		return client.Row{}, err
	}
	path, first := "/v1/tables/"+url.PathEscape(table)+"/row?"+query.Encode(), rand.IntN(len(r.nodes))
	for attempt := 0; ; attempt++ {
		status, code, body, err := r.get(ctx, r.nodes[(first+attempt)%len(r.nodes)]+path)
		if err == nil && status == http.StatusOK {
			var row client.Row
			err := json.Unmarshal(body, &row)
			return row, err
		}
		if err == nil {
			if err = base.Errorf(code, "status %d: %s", status, body); status != http.StatusServiceUnavailable {
				return client.Row{}, err
			}
		}
		if wait.For(ctx, time.Duration(attempt)*time.Millisecond) != nil || ctx.Err() != nil {
			return client.Row{}, err
		}
	}
}
