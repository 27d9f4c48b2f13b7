package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// keyChoice is how the transactions of an overload choose their rows.
type keyChoice string

const (
	uniformKeys keyChoice = "uniform"
	zipfKeys    keyChoice = "zipf"
	// hotKeys are so few that most transactions clash. Half of them are also written with conditions, which cannot share a key.
	hotKeys keyChoice = "hot"
)

func (k keyChoice) rows() int {
	if k == hotKeys {
		return 36
	}
	return 48_000
}

// route is how they reach the cluster.
type route string

const (
	goClient route = "client"
	// plainHTTP asks a random node, and waits for as long as Retry-After says.
	plainHTTP route = "plain"
	// impatientHTTP also gives each try only 1.5 s.
	impatientHTTP route = "impatient"
)

// maxPlainCalls keeps the clients within their limit of open files. A call beyond it is put off for a second.
const maxPlainCalls = 6000

// overload is the clients of BenchmarkOverload, and what they have seen.
type overload struct {
	b       *testing.B
	cluster *localcluster.Cluster
	keys    keyChoice
	dates   faults.Dates
	via     route
	client  *client.Client
	http    *http.Transport
	calls   atomic.Int64 // plain ones under way
	began   time.Time

	mu              sync.Mutex
	commitsBySecond [3600]int
	waits           []time.Duration // of the transactions that had an outcome in time
	refusals        []time.Duration // how long each 429 took. The Go client does not tell, so there they are zero.
	longestAnswer   time.Duration   // to a plain request, whatever it said
	failed          int
	added, inDoubt  int64 // to the balances
}

func accountKey(id int) []byte { return fmt.Appendf(nil, `{"id":%d}`, id) }

func newOverload(b *testing.B, cluster *localcluster.Cluster, keys keyChoice, via route) *overload {
	o := &overload{b: b, cluster: cluster, keys: keys, via: via, http: &http.Transport{MaxIdleConnsPerHost: maxPlainCalls / 3}}
	b.Cleanup(o.http.CloseIdleConnections)
	o.client = newClient(b, cluster, client.Config{RetryFor: 90 * time.Second, OnRetry: func(err error, _ time.Duration) {
		if client.CodeOf(err) == client.Busy {
			o.noteRefusal(0)
		}
	}})
	var table client.Table
	noError(b, json.Unmarshal([]byte(accountsTable("t")), &table))
	noError(b, o.client.CreateTable(b.Context(), table))
	const ranges = 12
	step := keys.rows() / ranges
	var splits []json.RawMessage
	for i := 1; i < ranges; i++ {
		splits = append(splits, accountKey(i*step))
	}
	noError(b, o.client.SplitTable(b.Context(), "t", splits))
	for first := 0; first < keys.rows(); first += step {
		var ops []client.Op
		for id := first; id < first+step; id++ {
			ops = append(ops, client.Put("t", fmt.Appendf(nil, `{"id":%d,"balance":0,"memo":"%0200d"}`, id, id)))
		}
		_, err := o.client.Commit(b.Context(), ops...)
		noError(b, err)
	}
	time.Sleep(2 * time.Second) // for the leaders to spread
	return o
}

// invent returns adds of one to from one to eight rows. With hot keys it is up to four, and some have a condition that holds.
func (o *overload) invent(random *rand.Rand) (ops []client.Op) {
	rows, most := o.keys.rows(), 8
	if o.keys == hotKeys {
		most = 4
	}
	taken := map[int]bool{}
	for range 1 + random.IntN(most) {
		id := random.IntN(rows)
		if o.keys == zipfKeys { // with an exponent of 1, and the ranks scattered over the ranges
			id = int(math.Pow(float64(rows), random.Float64())) * 70_001 % rows
		}
		switch {
		case taken[id]:
		case o.keys == hotKeys && id%2 == 0 && random.IntN(3) == 0:
			ops = append(ops, client.Delete("t", accountKey(rows+id)).If(0)) // that row never exists
		default:
			ops = append(ops, client.Add("t", accountKey(id), "balance", 1))
		}
		taken[id] = true
	}
	return ops
}

func (o *overload) noteRefusal(took time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.refusals = append(o.refusals, took)
}

func (o *overload) noteAnswer(took time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.longestAnswer = max(o.longestAnswer, took)
}

func (o *overload) send(ops []client.Op, due time.Time, limit time.Duration) {
	ctx, cancel := context.WithDeadline(o.b.Context(), due.Add(limit))
	defer cancel()
	var committed, doubt bool
	if o.via == goClient {
		_, err := o.client.Commit(ctx, ops...)
		committed, doubt = err == nil, client.CodeOf(err) == client.OutcomeUnknown
	} else {
		committed, doubt = o.sendPlain(ctx, ops)
	}
	var adds int64
	for _, op := range ops {
		if op.Op == "add" {
			adds++
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if committed {
		o.commitsBySecond[int(time.Since(o.began).Seconds())]++
		o.waits, o.added = append(o.waits, time.Since(due)), o.added+adds
	} else {
		o.failed++
		if doubt {
			o.inDoubt += adds
		}
	}
}

func (o *overload) sendPlain(ctx context.Context, ops []client.Op) (committed, doubt bool) {
	body, _ := json.Marshal(map[string]any{"ops": ops}) // operations always encode
	header := http.Header{"Authorization": {"Bearer " + o.cluster.AdminKey()}, "Idempotency-Key": {client.NewIdempotencyKey()}}
	for {
		began := time.Now()
		status, retryAfter := o.post(ctx, header, body)
		if status != 0 {
			o.noteAnswer(time.Since(began))
		}
		switch status {
		case http.StatusOK:
			return true, false
		case http.StatusTooManyRequests:
			o.noteRefusal(time.Since(began))
		case 0, http.StatusGatewayTimeout:
			doubt = true
		}
		if wait.For(ctx, retryAfter+rand.N(50*time.Millisecond)) != nil {
			return false, doubt
		}
	}
}

// post returns the status 0 if no answer came.
func (o *overload) post(ctx context.Context, header http.Header, body []byte) (status int, retryAfter time.Duration) {
	defer o.calls.Add(-1)
	if o.calls.Add(1) > maxPlainCalls {
		return http.StatusServiceUnavailable, time.Second
	}
	if o.via == impatientHTTP {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 1500*time.Millisecond)
		defer cancel()
	}
	urls := o.cluster.URLs()
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, urls[rand.IntN(len(urls))]+"/v1/txn", bytes.NewReader(body)) // the URL is well formed
	req.Header = header.Clone()
	o.dates.Stamp(req)
	resp, err := o.http.RoundTrip(req)
	if err != nil {
		return 0, 0
	}
	defer resp.Body.Close()
	o.dates.Note(resp)
	_, _ = io.Copy(io.Discard, resp.Body) // the status is the answer
	seconds, err := strconv.Atoi(resp.Header.Get("Retry-After"))
	if err != nil && resp.StatusCode == http.StatusTooManyRequests {
		o.b.Error("a 429 has no Retry-After")
	}
	return resp.StatusCode, time.Duration(seconds) * time.Second
}

// checkBalances fails if a commit was lost or applied twice, or if a refused transaction was applied.
func (o *overload) checkBalances() {
	export, err := o.client.CreateExport(o.b.Context(), client.ExportRequest{Table: "t"})
	noError(o.b, err)
	var file bytes.Buffer
	noError(o.b, o.client.Download(o.b.Context(), export, &file, client.DownloadOptions{}))
	var sum int64
	for line := range bytes.Lines(file.Bytes()) {
		sum += gjson.GetBytes(line, "balance").Int()
	}
	if sum < o.added || sum > o.added+o.inDoubt {
		o.b.Errorf("the balances sum to %d, after %d was added and %d left in doubt", sum, o.added, o.inDoubt)
	}
	o.b.ReportMetric(100*float64(sum-o.added)/float64(sum), "%late")
}
