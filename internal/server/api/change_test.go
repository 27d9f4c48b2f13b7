package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/format/stream"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

func TestATransactionExpiresByItsDate(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("GET", "/healthz", "").wantHeader(base.TimeHeader, "3600000000")
	wantSent := func(sent base.Time) {
		t.Helper()
		must.Equal(t, "its expiry", n.cluster.takeLast().(txn.Request).Expires, sent.Add(base.RequestLifetime))
	}
	s := n.dialStream()
	for _, sent := range []base.Time{base.Time(5 * time.Second), fakeNow} {
		n.do("POST", "/v1/txn", deleteOne, base.SentHeader, sent.Header()).want(200)
		wantSent(sent)
		s.call(stream.Commit, 1, "k"+stream.SentMark+sent.Header(), deleteOne).answerTo(1).want(200)
		wantSent(sent)
	}
	for _, bad := range []string{"", "-1", "1.5", "Thu, 07 Jan 2027 19:00:00 GMT"} {
		n.do("POST", "/v1/txn", deleteOne, base.SentHeader, bad).wantError(400, base.BadRequest, base.TimeHeader).wantHeader(base.TimeHeader, "3600000000")
	}
}

func TestATransactionWithAnIDNeedsADate(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	for _, refusal := range []response{
		n.do("POST", "/v1/txn", deleteOne, idempotencyHeader, "k"),
		n.behindAnExportNode(n.cluster).do("POST", "/v1/txn", deleteOne, idempotencyHeader, "k"),
		n.dialStream().call(stream.Commit, 1, "k", deleteOne).answerTo(1),
	} {
		refusal.wantError(428, base.PreconditionRequired, `"Tidemark-Sent: 3600000000"`).wantHeader(base.TimeHeader, "3600000000")
	}
	must.Equal(t, "what reached the cluster", n.cluster.takeLast(), nil)
}

func TestALateRetryOfATransactionIsOnlyLookedUp(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	retry := func(via *node, after time.Duration) response {
		return via.do("POST", "/v1/txn", deleteOne, idempotencyHeader, "k", base.SentHeader, fakeNow.Header(), base.FirstSentHeader, fakeNow.Add(-after).Header())
	}
	late := base.RepeatWindow + time.Second
	retry(n, late).want(200) // its outcome is still known
	n.cluster.set(func() { n.cluster.refuses = func() {} })
	for _, via := range []*node{n, n.behindAnExportNode(n.cluster)} {
		retry(via, base.RepeatWindow).want(200)
		retry(via, late).wantError(412, base.PreconditionFailed, "forgotten")
	}
}

func TestADateInTheFutureIsRefusedOnEveryRoute(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	download, s := n.export("csv").URL, n.dialStream()
	n.cluster.takeLast()
	before := must.Get(n.cluster.View()).Version
	for _, date := range []string{fakeNow.Add(base.DateTolerance + time.Microsecond).Header(), "1799410000000000", "1799410000000000000", "99999999999999999999"} {
		refusals := []response{s.call(stream.Commit, 1, "k"+stream.SentMark+date, deleteOne).answerTo(1)}
		for _, r := range n.server.routes() {
			method, path, _ := strings.Cut(r.pattern, " ")
			path = regexp.MustCompile(`\{\w+\}`).ReplaceAllString(path, "1")
			if r.signed {
				path = download
			}
			if method != http.MethodGet && (r.roles != nil || r.signed) {
				refusals = append(refusals, n.do(method, path, "", idempotencyHeader, "k", base.SentHeader, date))
			}
		}
		for _, refusal := range refusals {
			refusal.wantError(409, base.Conflict, "in the future").wantHeader(base.TimeHeader, "3600000000")
		}
	}
	must.Equal(t, "what reached the cluster, and its catalog", []any{n.cluster.takeLast(), must.Get(n.cluster.View()).Version}, []any{nil, before})
}

func TestAClientWhoseClockIsALittleFastIsToldTheTime(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("POST", "/v1/txn", deleteOne, base.SentHeader, fakeNow.Add(time.Millisecond).Header()).want(200).wantHeader(base.TimeHeader, "3600000000")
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
	for code, status := range map[base.Code]int{base.Unavailable: 503, base.Busy: 429} {
		n.cluster.set(func() { n.cluster.failure = base.Errorf(code, "not now") })
		n.do("POST", "/v1/txn", deleteOne).want(status)
		for _, headers := range [][]string{dated("once"), {"If-Match", "tag"}} {
			n.do("DELETE", "/v1/tables/x", "", headers...).wantError(504, base.OutcomeUnknown, "not now").wantHeader("Retry-After", "1")
		}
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

func TestTheDateOfAFirstTryMustHaveCome(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	const table = `{"name":"x","primary_key":["id"],"columns":[{"name":"id","type":"int64"}]}`
	n.do("POST", "/v1/tables", table, idempotencyHeader, "k", base.FirstSentHeader, fakeNow.Add(time.Hour).Header()).wantError(409, base.Conflict, base.FirstSentHeader+" is in the future")
	n.do("POST", "/v1/tables", table, idempotencyHeader, "k", base.FirstSentHeader, "today").wantError(400, base.BadRequest, base.FirstSentHeader)
	must.Equal(t, "what reached the cluster", n.cluster.takeLast(), nil)
}

func TestOnlyDuplicatesOfOneAdminRequestShareAnID(t *testing.T) {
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
	n.delete("/v1/tables/refused").wantError(504, base.OutcomeUnknown, "has changed nothing")
	n.cluster.set(func() { n.cluster.failure = base.Errorf(base.OutcomeUnknown, "no answer") })
	n.delete("/v1/tables/doubted").want(504)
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
		n.delete("/v1/keys/leaked").want(204)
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
	n.delete("/v1/keys/app").want(204)
	must.Equal(t, "wanted after", req.Wanted(), false)
}

func TestPingsDoNotKeepADeletedKeysStreamOpen(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	n := startNode(t, smallTable)
	kept, revoked := n.dialStream(), n.withNewKey(`{"name":"app","role":"writer"}`).dialStream()
	n.delete("/v1/keys/app").want(204)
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
		n.do("POST", "/v1/txn", deleteOne, dated("k")...).wantError(413, base.TooLarge, "too long").wantHeader(base.SettledHeader, settled)
		s.call(stream.Commit, 1, "k"+stream.SentMark+fakeNow.Header(), deleteOne).answerTo(1).wantError(413, base.TooLarge, "too long").wantHeader(base.SettledHeader, settled)
	}
}

func TestAForwardedTransactionKeepsItsAge(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	sent := fakeNow.Add(-time.Minute)
	n.behindAnExportNode(n.cluster).do("POST", "/v1/txn", deleteOne, base.SentHeader, sent.Header()).want(200)
	must.Equal(t, "its expiry", n.cluster.takeLast().(txn.Request).Expires, sent.Add(base.RequestLifetime))
}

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
