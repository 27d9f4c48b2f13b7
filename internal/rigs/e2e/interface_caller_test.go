package e2e

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// caller speaks plain HTTP, as an outside program would. It shares no code with the product,
// never retries, and sends each call to the next node, so every test also shows that any node will do.
type caller struct {
	t    *testing.T
	urls []string
	key  string
	turn *atomic.Int64
}

func newCaller(t *testing.T, c *localcluster.Cluster) caller {
	return caller{t, c.URLs(), c.AdminKey(), new(atomic.Int64)}
}

func (c caller) withKey(key string) caller {
	c.key = key
	return c
}

type answer struct {
	t      *testing.T
	asked  string
	status int
	header http.Header
	body   string
}

// do sends a request to a path or a URL. headers alternates names and values.
func (c caller) do(method, target, body string, headers ...string) answer {
	c.t.Helper()
	if strings.HasPrefix(target, "/") {
		target = c.urls[int(c.turn.Add(1))%len(c.urls)] + target
	}
	req, err := http.NewRequestWithContext(c.t.Context(), method, target, strings.NewReader(body))
	noError(c.t, err)
	if c.key != "" {
		req.Header.Set("Authorization", "Bearer "+c.key)
	}
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	resp, err := sendDated(http.DefaultTransport, req)
	noError(c.t, err)
	defer resp.Body.Close()
	got, err := io.ReadAll(resp.Body)
	noError(c.t, err)
	return answer{c.t, method + " " + target + " " + body[:min(len(body), 300)], resp.StatusCode, resp.Header, string(got)}
}

// reusableName matches the paths whose deletion needs a tag, or an id and a date.
var reusableName = regexp.MustCompile(`/v1/(tables|keys|snapshots|schedules)/[^/]+$`)

// sendDated sends a request. If that has an Idempotency-Key and needs a date too, it first asks the same node for the time.
// A Tidemark-Sent that is given is kept, and an empty one is left out.
func sendDated(transport http.RoundTripper, req *http.Request) (*http.Response, error) {
	needsDate := strings.HasSuffix(req.URL.Path, "/v1/txn") || req.Method == http.MethodDelete && reusableName.MatchString(req.URL.Path)
	if req.Header["Tidemark-Sent"] == nil && needsDate && req.Header.Get("Idempotency-Key") != "" {
		node, _, _ := strings.Cut(req.URL.String(), "/v1/")
		health, err := transport.RoundTrip(must.Get(http.NewRequestWithContext(req.Context(), http.MethodGet, node+"/healthz", nil)))
		if err != nil || health.StatusCode != http.StatusOK {
			return health, err
		}
		_ = health.Body.Close()
		req.Header.Set("Tidemark-Sent", health.Header.Get("Tidemark-Time"))
	}
	if req.Header.Get("Tidemark-Sent") == "" {
		req.Header.Del("Tidemark-Sent")
	}
	return transport.RoundTrip(req)
}

// initProof returns what init takes as its bearer token.
func initProof(t *testing.T, c *localcluster.Cluster) string {
	mac := hmac.New(sha256.New, []byte(strings.TrimSpace(readText(t, c.SecretFile()))))
	mac.Write([]byte("init"))
	return hex.EncodeToString(mac.Sum(nil))
}

func (c caller) get(target string, headers ...string) answer {
	c.t.Helper()
	return c.do(http.MethodGet, target, "", headers...)
}

func (c caller) post(target, body string, headers ...string) answer {
	c.t.Helper()
	return c.do(http.MethodPost, target, body, headers...)
}

func (c caller) delete(target string) answer {
	c.t.Helper()
	return c.do(http.MethodDelete, target, "", "Idempotency-Key", rand.Text())
}

func (c caller) txn(ops ...string) answer {
	c.t.Helper()
	return c.post("/v1/txn", txnBody(ops...))
}

func txnBody(ops ...string) string { return `{"ops":[` + strings.Join(ops, ",") + `]}` }

func (a answer) is(status int) answer {
	a.t.Helper()
	if a.status != status {
		a.t.Fatalf("%s: got %d %.300s, want %d", a.asked, a.status, a.body, status)
	}
	return a
}

func (a answer) fails(status int, code string) answer {
	a.t.Helper()
	if a.is(status).header.Get("Tidemark-Error") != code || a.text("error.code") != code || a.text("error.message") == "" {
		a.t.Fatalf("%s: got %.300s, want %s", a.asked, a.body, code)
	}
	return a
}

func (a answer) expired(reason string) {
	a.t.Helper()
	if a.fails(410, "snapshot_expired").text("error.reason") != reason || !strings.HasPrefix(a.text("error.message"), "snapshot expired") {
		a.t.Fatalf("%s: got %s, want the reason %s", a.asked, a.body, reason)
	}
}

func (a answer) holds(want string) {
	a.t.Helper()
	if a.body != want {
		a.t.Fatalf("%s: got %d bytes, %.400q; want %d, %.400q", a.asked, len(a.body), a.body, len(want), want)
	}
}

func (a answer) has(path, want string) answer {
	a.t.Helper()
	if got := a.text(path); got != want {
		a.t.Fatalf("%s: %s is %s, want %s", a.asked, path, got, want)
	}
	return a
}

// text returns the member at a dotted path: a string's text, or any other value's JSON.
func (a answer) text(path string) string {
	a.t.Helper()
	value := json.RawMessage(a.body)
	for name := range strings.SplitSeq(path, ".") {
		var items []json.RawMessage
		if i, err := strconv.Atoi(name); err == nil && json.Unmarshal(value, &items) == nil && i < len(items) {
			value = items[i]
			continue
		}
		var members map[string]json.RawMessage
		if err := json.Unmarshal(value, &members); err != nil || members[name] == nil {
			a.t.Fatalf("%s: no %s in %d %.300s", a.asked, path, a.status, a.body)
		}
		value = members[name]
	}
	text := string(value)
	if value[0] == '"' {
		noError(a.t, json.Unmarshal(value, &text))
	}
	return text
}

// number returns a count or a timestamp.
func (a answer) number(path string) (n uint64) {
	a.t.Helper()
	noError(a.t, json.Unmarshal([]byte(a.text(path)), &n))
	return n
}

// urls returns an export's URL on each node.
func (a answer) urls() (urls []string) {
	a.t.Helper()
	noError(a.t, json.Unmarshal([]byte(a.text("urls")), &urls))
	return urls
}

// pathOf returns the path of an export's download.
func pathOf(export answer) string {
	link, err := url.Parse(export.text("url"))
	noError(export.t, err)
	return link.Path
}
