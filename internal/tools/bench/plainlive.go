package bench

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// liveClient is what the live load needs of [client.Client].
type liveClient interface {
	Get(ctx context.Context, table string, key json.RawMessage) (client.Row, error)
	CommitWithKey(ctx context.Context, idempotencyKey string, ops ...client.Op) (client.Timestamp, error)
}

// balanced is a [liveClient] that works as a program behind a simple load balancer does:
// each call is a plain HTTP request to a random node, which must forward it.
type balanced struct {
	*direct
	nodes  []string
	schema *schema.Table // all of a night's tables have the same key
	clock  atomic.Pointer[toldTime]
}

// toldTime is the cluster's time, and when a node gave it.
type toldTime struct {
	time base.Time
	at   time.Time
}

// eachNode calls try with one node after another while ctx lasts, until it asks for no more.
func (b *balanced) eachNode(ctx context.Context, try func(node string) (again bool)) {
	first := rand.IntN(len(b.nodes))
	for attempt := 0; try(b.nodes[(first+attempt)%len(b.nodes)]); attempt++ {
		if wait.For(ctx, time.Duration(attempt)*time.Millisecond) != nil || ctx.Err() != nil {
			return
		}
	}
}

// call decodes a 200 into result, and makes any other answer an error. The status is 0 if there was no answer.
func (b *balanced) call(ctx context.Context, method, url string, header http.Header, body []byte, result any) (status int, err error) {
	a, err := b.do(ctx, method, url, header, body)
	if err != nil {
		return 0, base.Errorf(base.Unavailable, "%v", err)
	}
	if told, ok := base.ParseTime(a.header.Get(base.TimeHeader)); ok {
		b.clock.Store(&toldTime{told, time.Now()})
	}
	if a.status != http.StatusOK {
		return a.status, base.Errorf(client.Code(a.header.Get("Tidemark-Error")), "status %d: %s", a.status, a.body)
	}
	return a.status, json.Unmarshal(a.body, result)
}

func (b *balanced) Get(ctx context.Context, table string, key json.RawMessage) (row client.Row, err error) {
	query, err := b.schema.KeyQuery(key)
	if err != nil {
		return row, err
	}
	path := "/v1/tables/" + url.PathEscape(table) + "/row?" + query.Encode()
	b.eachNode(ctx, func(node string) bool {
		var status int
		status, err = b.call(ctx, http.MethodGet, node+path, http.Header{}, nil, &row)
		return status == 0 || status == http.StatusServiceUnavailable
	})
	return row, err
}

func (b *balanced) CommitWithKey(ctx context.Context, idempotencyKey string, ops ...client.Op) (client.Timestamp, error) {
	body, err := json.Marshal(map[string][]client.Op{"ops": ops})
	if err != nil {
		return 0, err
	}
	var committed struct {
		TS client.Timestamp `json:"ts,string"`
	}
	inDoubt := false
	b.eachNode(ctx, func(node string) bool {
		header := http.Header{"Idempotency-Key": {idempotencyKey}}
		if told := b.clock.Load(); told != nil { // or else the refusal gives the time
			header.Set(base.SentHeader, told.time.Add(time.Since(told.at)).Header())
		}
		var status int
		switch status, err = b.call(ctx, http.MethodPost, node+"/v1/txn", header, body, &committed); status {
		case 0, http.StatusGatewayTimeout:
			inDoubt = true
			return true
		case http.StatusPreconditionRequired, http.StatusTooManyRequests, http.StatusServiceUnavailable:
			return true
		}
		return client.CodeOf(err) == client.Conflict
	})
	if inDoubt && !settled(err) {
		return 0, base.Errorf(client.OutcomeUnknown, "%v", err)
	}
	return committed.TS, err
}
