package api

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/stream"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/txn"
)

func TestATransactionExpiresByItsDate(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("GET", "/healthz", "").wantHeader(base.TimeHeader, "3600000000")
	wantSent := func(sent base.Time, undated bool) {
		t.Helper()
		req := n.cluster.takeLast().(txn.Request)
		must.Equal(t, "its expiry, and whether it is undated", []any{req.Expires, req.Undated}, []any{sent.Add(base.RequestLifetime), undated})
	}
	s := n.dialStream()
	for date, sent := range map[string]base.Time{"5000000": base.Time(5 * time.Second), "9000000000": fakeNow} {
		n.do("POST", "/v1/txn", deleteOne, base.SentHeader, date).want(200)
		wantSent(sent, false)
		s.call(stream.Commit, 1, "k"+stream.SentMark+date, deleteOne).answerTo(1).want(200)
		wantSent(sent, false)
	}
	s.call(stream.Commit, 1, "k", deleteOne).answerTo(1).want(200)
	wantSent(fakeNow, true)

	for _, bad := range []string{"", "-1", "1.5", "Thu, 07 Jan 2027 19:00:00 GMT", "18446744073709551615"} {
		n.do("POST", "/v1/txn", deleteOne, base.SentHeader, bad).wantError(400, base.BadRequest, base.TimeHeader).wantHeader(base.TimeHeader, "3600000000")
	}
}

func TestALateTransactionSparesTheTableThatReplacedItsOwn(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	succeed := func(at base.Time) {
		n.cluster.data.Change(func(c *meta.Catalog) { c.Tables[0].Succeeded, c.LastTable = at, c.Tables[0].ID })
		n.do("GET", "/v1/tables", "").want(200)
		n.cluster.takeLast()
	}
	created, s := fakeNow.Add(-10*time.Second), n.dialStream()
	succeed(created)
	late := created.Add(-time.Millisecond).Header()
	n.do("POST", "/v1/txn", deleteOne, base.SentHeader, late).wantError(409, base.Conflict, "created again").wantHeader(base.TimeHeader, "3600000000")
	s.call(stream.Commit, 1, "k"+stream.SentMark+late, deleteOne).answerTo(1).wantError(409, base.Conflict, "created again").wantHeader(base.TimeHeader, "3600000000")
	must.Equal(t, "what reached the cluster", n.cluster.takeLast(), nil)
	n.do("POST", "/v1/txn", deleteOne, base.SentHeader, created.Header()).want(200)

	succeed(fakeNow.Add(clockLag / 2)) // this node's clock is a little behind
	n.do("POST", "/v1/txn", deleteOne).want(200)
	succeed(fakeNow.Add(2 * clockLag))
	n.do("POST", "/v1/txn", deleteOne).wantError(409, base.Conflict, "created again")
}

func TestADeletionThatAProxyMayHaveRepeatedIsNotDenied(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("DELETE", "/v1/tables/x", "", "Via", "1.1 nginx").want(204)
	for code, status := range map[base.Code]int{base.Unavailable: 503, base.Busy: 429} {
		n.cluster.set(func() { n.cluster.failure = base.Errorf(code, "not now") })
		n.do("DELETE", "/v1/tables/x", "").wantError(504, base.OutcomeUnknown, "not now").wantHeader("Retry-After", "1")
		n.do("POST", "/v1/txn", deleteOne, "Via", "1.1 nginx").want(status)
		for _, header := range []string{"Via", "Forwarded", "X-Forwarded-For"} {
			n.do("DELETE", "/v1/tables/x", "", header, "proxy").wantError(504, base.OutcomeUnknown, "not now")
		}
		c := n.dialPlain()
		fmt.Fprintf(c, "DELETE /v1/tables/x HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n", n.key)
		c.answer().wantError(504, base.OutcomeUnknown, "not now")
	}
}

func TestADeletionThatAnUnmarkedProxyRepeatsIsNotDenied(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("DELETE", "/v1/tables/x", "", idempotencyHeader, "once").want(204) // the proxy loses this answer
	n.cluster.set(func() { n.cluster.failure = base.Errorf(base.Unavailable, "no leader") })
	n.do("DELETE", "/v1/tables/x", "", idempotencyHeader, "once").wantError(504, base.OutcomeUnknown, "no leader")
	n.do("DELETE", "/v1/tables/x", "").wantError(504, base.OutcomeUnknown, "no leader")
}

func TestADeletionThatIsNotAddressedToTheNodeCountsAsProxied(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	view := meta.NewView(meta.Catalog{Nodes: []meta.Node{{ID: n.cluster.Self(), URL: "https://db1:7400"}}})
	ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1), Port: 7400})
	for host, proxied := range map[string]bool{"10.0.0.1:7400": false, "DB1:7400": false, "db1": true, "tidemark": true} {
		c := &call{view: view, r: httptest.NewRequestWithContext(ctx, "DELETE", "https://"+host+"/v1/tables/x", nil)}
		must.Equal(t, host, must.Get(n.server.identify(c)).proxied, proxied)
	}
}

func TestABlankIdempotencyKeyIsRefused(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("POST", "/v1/txn", deleteOne, idempotencyHeader, " ").wantError(400, base.BadRequest, "blank")
	n.do("POST", "/v1/exports", `{"table":"ledger"}`, idempotencyHeader, "").wantError(400, base.BadRequest, "blank")
	n.dialStream().call(stream.Commit, 1, " \t", deleteOne).answerTo(1).wantError(400, base.BadRequest, "blank")
	must.Equal(t, "what reached the cluster", n.cluster.takeLast(), nil)
}

func TestSeveralIdempotencyKeysAreRefused(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	c := n.dialPlain().send("POST /v1/txn", n.key, fmt.Sprintf("Idempotency-Key: a\r\nIdempotency-Key: b\r\nContent-Length: %d\r\n", len(deleteOne)))
	fmt.Fprint(c, deleteOne)
	c.answer().wantError(400, base.BadRequest, "several")
	must.Equal(t, "what reached the cluster", n.cluster.takeLast(), nil)
}

func TestOnlyCopiesOfOneAdminRequestShareAnID(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	id := func(n *node, scale string, headers ...string) string {
		n.do("POST", "/v1/tables", `{"name":"x","primary_key":["id"],"columns":[{"name":"id","type":"int64"},{"name":"d","type":"decimal","scale":`+scale+`}]}`, headers...)
		return string(n.cluster.takeLast().(*meta.Origin).ID)
	}
	first := id(n, "3", idempotencyHeader, "k")
	must.Equal(t, "a repeat's id", id(n, " 3", idempotencyHeader, "k", base.SentHeader, "7"), first)
	other := n.withNewKey(`{"name":"other","role":"admin"}`)
	ids := map[string]bool{first: true}
	for _, another := range []string{id(n, "4", idempotencyHeader, "k"), id(n, "3", idempotencyHeader, "l"), id(other, "3", idempotencyHeader, "k"), id(n, "3"), id(n, "3")} {
		ids[another] = true
	}
	must.Equal(t, "distinct ids", len(ids), 6)
}

func TestAChangeThatMayHaveBeenMadeIsAudited(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.cluster.set(func() { n.cluster.failure = base.Errorf(base.Unavailable, "no leader") })
	n.do("DELETE", "/v1/tables/refused", "").wantError(504, base.OutcomeUnknown, "has changed nothing")
	n.cluster.set(func() { n.cluster.failure = base.Errorf(base.OutcomeUnknown, "no answer") })
	n.do("DELETE", "/v1/tables/doubted", "").want(504)
	must.Equal(t, "the lines", regexp.MustCompile(`from=\S+ `).ReplaceAllString(strings.Join(regexp.MustCompile(`msg=.*table=.*`).FindAllString(n.log.String(), -1), "\n"), ""),
		`msg="change begun" audit=true by=admin change="table deleted" table=refused
msg="change not made" audit=true by=admin change="table deleted" table=refused code=unavailable
msg="change begun" audit=true by=admin change="table deleted" table=doubted
msg="table deleted" audit=true by=admin table=doubted outcome=unknown`)
}

func TestAKeyThatIsDeletedBeforeTheBodyComesDoesNothing(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	for path, body := range map[string]string{"/v1/keys": `{"name":"heir","role":"admin"}`, "/v1/txn": deleteOne} {
		leaked := n.withNewKey(`{"name":"leaked","role":"admin"}`)
		c := n.dialPlain().send("POST "+path, leaked.key, fmt.Sprintf("Expect: 100-continue\r\nContent-Length: %d\r\n", len(body)))
		c.answer().want(100)
		n.do("DELETE", "/v1/keys/leaked", "").want(204)
		fmt.Fprint(c, body)
		c.answer().wantError(401, base.Unauthorized, "deleted")
	}
}

func TestAWaitingTransactionIsUnwantedOnceItsKeyIsDeleted(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.withNewKey(`{"name":"app","role":"writer"}`).do("POST", "/v1/txn", deleteOne).want(200)
	req := n.cluster.takeLast().(txn.Request)
	must.Equal(t, "wanted before", req.Wanted(), true)
	n.do("DELETE", "/v1/keys/app", "").want(204)
	must.Equal(t, "wanted after", req.Wanted(), false)
}

func TestPingsDoNotKeepADeletedKeysStreamOpen(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	kept, revoked := n.dialStream(), n.withNewKey(`{"name":"app","role":"writer"}`).dialStream()
	n.do("DELETE", "/v1/keys/app", "").want(204)
	eventually(t, "the node closes the stream", func() bool {
		revoked.call(stream.Ping, 0, "", "")
		return n.server.streams.open.Used() == 1
	})
	kept.call(stream.Read, 1, "ledger", "id=1").answerTo(1).want(200)
}

func TestOnlyARecordedRefusalForSizeSaysThatItSettles(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	s, refusal := n.dialStream(), base.Errorf(base.TooLarge, "too long")
	for failure, settled := range map[error]string{refusal: "", &txn.SettledError{Refusal: refusal}: "true"} {
		n.cluster.set(func() { n.cluster.failure = failure })
		n.do("POST", "/v1/txn", deleteOne, idempotencyHeader, "k").wantError(413, base.TooLarge, "too long").wantHeader(base.SettledHeader, settled)
		s.call(stream.Commit, 1, "k", deleteOne).answerTo(1).wantError(413, base.TooLarge, "too long").wantHeader(base.SettledHeader, settled)
	}
}

func TestAForwardedTransactionKeepsItsAge(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	front := n.behindAnExportNode(earlier{n.cluster})
	for undated, headers := range map[bool][]string{true: nil, false: {base.SentHeader, fakeNow.Header()}} {
		front.do("POST", "/v1/txn", deleteOne, headers...).want(200)
		req := n.cluster.takeLast().(txn.Request)
		must.Equal(t, "its expiry, and whether it is undated", []any{req.Expires, req.Undated}, []any{earlier{}.Now().Add(base.RequestLifetime), undated})
	}
}

// earlier is a node as it was a minute ago.
type earlier struct{ Cluster }

func (earlier) Now() base.Time { return fakeNow.Add(-time.Minute) }

// behindAnExportNode returns the node as seen through another, which forwards transactions to it.
func (n *node) behindAnExportNode(cluster Cluster) *node {
	front := n.as(n.key)
	front.web = httptest.NewServer(New(Config{
		Cluster: cluster, Secret: testSecret, Metrics: prometheus.NewRegistry(),
		Forward: func(ctx context.Context, request func(context.Context, string) *http.Request) (*http.Response, error) {
			return n.web.Client().Do(request(ctx, n.web.URL))
		},
	}))
	n.t.Cleanup(front.web.Close)
	return front
}

func TestAnUndatedTransactionSparesATableThatReplacedItsOwnAMomentLater(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	for _, via := range []*node{n, n.behindAnExportNode(n.cluster)} {
		n.data.Change(func(c *meta.Catalog) { c.Tables[0].Definition.Name = "gone" })
		n.do("GET", "/v1/tables", "").want(200)
		c := via.dialPlain().send("POST /v1/txn", n.key, fmt.Sprintf("Expect: 100-continue\r\nContent-Length: %d\r\n", len(deleteOne)))
		c.answer().want(100)
		n.data.Change(func(c *meta.Catalog) {
			c.LastTable = max(c.LastTable, c.Tables[0].ID) + 1
			c.Tables[0].Definition.Name, c.Tables[0].ID, c.Tables[0].Succeeded = "ledger", c.LastTable, fakeNow.Add(time.Millisecond)
		})
		n.do("GET", "/v1/tables", "").want(200)
		fmt.Fprint(c, deleteOne)
		c.answer().wantError(409, base.Conflict, "created again")
		via.do("POST", "/v1/txn", deleteOne).want(200)
	}
}
