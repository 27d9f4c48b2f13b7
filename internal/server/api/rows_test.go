package api

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/format/stream"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/server/admission"
	"github.com/quarrytide/tidemark/internal/server/input"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

const (
	deleteOp = `{"op":"delete","table":"ledger","key":{"id":1}}`
	transfer = `{"ops":[{"op":"add","table":"ledger","key":{"id":1},"column":"balance","delta":-250},
		{"row":{"id":2,"balance":5,"memo":"é"},"if_version":"18446744073709551615","t\u0061ble":"ledg\u0065r","op":"put"},
		{"op":"delete","table":"ledger","key":{"id":3},"if_version":"0","row":null}]}`
)

func opsOf(ops ...string) string { return `{"ops":[` + strings.Join(ops, ",") + `]}` }

func TestReadRow(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	for id, leader := range map[int]string{1: "", 5: "", 30: "http://node2.test"} {
		want := fmt.Sprintf(`{"row":%s,"version":"18446744073709551615"}`+"\n", bytes.TrimSpace(n.data.Lines(base.NDJSON)[id]))
		n.do("GET", fmt.Sprint("/v1/tables/ledger/row?id=", id), "").want(200).wantBody([]byte(want)).wantHeader("Tidemark-Leader", leader)
	}
	eventually(t, "the reads were observed", func() bool { return n.reads.Load() == 3 })
	n.do("GET", "/v1/tables/ledger/row?id=-1", "").wantError(404, base.RowNotFound, "no row")
	n.do("GET", "/v1/tables/nope/row?id=1", "").wantError(404, base.TableNotFound, "nope")
	for query, cause := range map[string]string{"": "id", "id=x": "id", "id=1&id=2": "twice", "id=1&memo=a": "memo", "id=%zz": "malformed"} {
		n.do("GET", "/v1/tables/ledger/row?"+query, "").wantError(400, base.BadRequest, cause)
	}
}

func TestCommit(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("POST", "/v1/txn", transfer).want(200).wantBody([]byte(`{"ts":"42"}` + "\n"))
	req := n.cluster.takeLast().(txn.Request)
	if len(req.Ops) != 3 || req.Repeat != "" {
		t.Fatalf("got %+v", req)
	}
	for i, kind := range []txn.Kind{txn.Add, txn.Put, txn.Delete} {
		if op := req.Ops[i]; op.Kind != kind || op.Key != base.RowKey(exporttest.TableID, n.data.Table.AppendKey(nil, n.data.Rows[i+1])) {
			t.Errorf("operation %d is %+v", i, op)
		}
	}
	add, put, del := req.Ops[0], req.Ops[1], req.Ops[2]
	if add.Column != 1 || add.Delta != (schema.Number{Hi: -1, Lo: 1<<64 - 250}) || add.IfVersion != nil || *put.IfVersion != 1<<64-1 || *del.IfVersion != 0 {
		t.Errorf("got %+v", req)
	}
	if got := string(put.Table.AppendLine(nil, base.NDJSON, put.Row)); got != `{"id":2,"balance":5,"memo":"é"}`+"\n" {
		t.Errorf("the row is %s", got)
	}
}

func TestABodyMayStartWithAByteOrderMark(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("POST", "/v1/txn", "\ufeff"+transfer+"\r\n").want(200).wantBody([]byte(`{"ts":"42"}` + "\n"))
	n.do("POST", "/v1/exports", "\ufeff"+`{"table":"ledger"}`).want(201)
}

func TestRepeatsDependOnKeyHeaderAndBody(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	repeat := func(user *node, header, body string) string {
		user.do("POST", "/v1/txn", body, dated(header)...).want(200)
		return n.cluster.takeLast().(txn.Request).Repeat
	}
	first := repeat(n, "a", transfer)
	if len(first) != 16 || first != repeat(n, "a", transfer) {
		t.Error("a repeat has another digest")
	}
	if first == repeat(n, "b", transfer) || first == repeat(n, "a", opsOf(deleteOp)) ||
		first == repeat(n.withNewKey(`{"name":"w","role":"writer"}`), "a", transfer) {
		t.Error("another transaction has the same digest")
	}
}

var badTransactions = map[string]string{
	``:                          "not valid JSON",
	`[]`:                        "JSON object",
	`{}`:                        "at least one",
	`{"ops":[]}`:                "at least one",
	`{"ops":{}}`:                "array",
	`{"ops":[],"ops":[]}`:       "twice",
	`{"opz":[]}`:                "opz",
	`{"ops":[` + deleteOp:       "not valid JSON",
	opsOf(deleteOp) + `{}`:      "goes on",
	opsOf(deleteOp, ``):         "not valid JSON",
	opsOf(deleteOp, `7`):        "ops[1]: an operation must be",
	opsOf(`{"op":"put"}`):       `"table"`,
	opsOf(`{"table":"ledger"}`): `"op"`,

	opsOf(`{"op":"merge","table":"ledger"}`):                                        "merge",
	opsOf(`{"op":"put","op":"put"}`):                                                "twice",
	opsOf(`{"op":"put","table":"ledger"}`):                                          `needs "row"`,
	opsOf(`{"op":"put","table":"ledger","row":{"id":1,"balance":1,"x":1}}`):         `"x"`,
	opsOf(`{"op":"put","table":"ledger","row":{"id":1,"id":2,"balance":1}}`):        "id",
	opsOf(`{"op":"put","table":"ledger","row":{"id":1,"memo":"` + "\xff" + `"}}`):   "UTF-8",
	opsOf(`{"op":"delete","table":"ledger","key":{"id":1,"id":2}}`):                 "id",
	opsOf(`{"op":"delete","table":"ledger","key":{"id":1},"min":1}`):                `does not take "min"`,
	opsOf(`{"op":"delete","table":"ledger","key":{"id":1},"delta":1}`):              `does not take "delta"`,
	opsOf(`{"op":"delete","table":"ledger","key":{"id":1},"ifversion":"1"}`):        "ifversion",
	opsOf(`{"op":"delete","table":"ledger","key":{"id":1},"if_version":1}`):         "if_version",
	opsOf(`{"op":"delete","table":"ledger","key":{"id":1},"if_version":"-1"}`):      "if_version",
	opsOf(`{"op":"add","table":"ledger","key":{"id":1},"column":"memo","delta":1}`): "memo",
}

func TestBadTransactionsWriteNothing(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	for body, cause := range badTransactions {
		n.do("POST", "/v1/txn", body).wantError(400, base.BadRequest, cause)
	}
	n.do("POST", "/v1/txn", opsOf(deleteOp, `{"op":"delete","table":"nope","key":{}}`)).wantError(404, base.TableNotFound, "nope")

	many := strings.Repeat(deleteOp+",", input.MaxOps-1) + deleteOp
	n.do("POST", "/v1/txn", opsOf(many, deleteOp)).wantError(413, base.TooLarge, "10000")
	bigRow := `{"op":"put","table":"ledger","row":{"id":1,"balance":1,"memo":"` + strings.Repeat("x", 1<<20+1) + `"}}`
	n.do("POST", "/v1/txn", opsOf(bigRow)).wantError(413, base.TooLarge, "row")
	largest := opsOf(many) + strings.Repeat(" ", maxTxnBytes-len(opsOf(many)))
	n.do("POST", "/v1/txn", largest+" ").wantError(413, base.TooLarge, "16 MiB")
	if last := n.cluster.takeLast(); last != nil {
		t.Fatal("a bad transaction reached the cluster")
	}
	n.do("POST", "/v1/txn", largest).want(200)
}

func TestClusterErrorsKeepTheirMeaning(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	for code, status := range map[base.Code]int{base.ConditionFailed: 409, base.Overflow: 409, base.Conflict: 409, base.Busy: 429, base.Unavailable: 503, base.OutcomeUnknown: 504} {
		n.cluster.set(func() { n.cluster.failure = base.Errorf(code, "because") })
		r := n.do("POST", "/v1/txn", transfer).wantError(status, code, "because")
		if (r.header.Get("Retry-After") != "") != (status == 429 || status == 503) {
			t.Errorf("%s has Retry-After %q", code, r.header.Get("Retry-After"))
		}
	}
}

func TestLoadIsBounded(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	padded := transfer + strings.Repeat(" ", 100_000)

	// A body that is promised, and does not come, holds no share of the budget.
	promised, sender := io.Pipe()
	stalled := httptest.NewRequest(http.MethodPost, "/v1/txn", promised)
	stalled.ContentLength = maxTxnBytes
	stalled.Header.Set("Authorization", "Bearer "+n.key)
	go n.server.ServeHTTP(httptest.NewRecorder(), stalled)
	if _, err := sender.Write([]byte("{")); err != nil || n.server.bodyBytes.Used() != 0 {
		t.Errorf("a stalled body holds %d bytes; %v", n.server.bodyBytes.Used(), err)
	}
	sender.Close()

	endless, w := httptest.NewRequest(http.MethodPost, "/v1/keys", io.MultiReader(strings.NewReader(strings.Repeat(padded, 20)))), httptest.NewRecorder()
	endless.Header = stalled.Header
	n.server.ServeHTTP(w, endless)
	if w.Code != 413 {
		t.Errorf("a long body of unknown length: %d", w.Code)
	}

	for _, q := range []*admission.Quota{&n.server.bodyBytes, &n.server.calls} {
		eventually(t, "the quota was given back", func() bool { return q.Used() == 0 })
		q.Take(q.Limit)
		n.do("POST", "/v1/txn", padded).wantError(429, base.Busy, "too many").wantHeader("Retry-After", "1")
		q.Give(q.Limit)
		n.do("POST", "/v1/txn", padded).want(200)
	}
}

func TestHeavyTransactionsWaitAndLightOnesDoNot(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	heavy := transfer + strings.Repeat(" ", 20*admission.ShortBody)
	for name, exhaust := range map[string]func(*server) (free func(), ok bool){
		"bytes of requests": func(s *server) (func(), bool) {
			room := s.bodies.Room()
			return room.Free, room.Grow(t.Context(), admission.MaxLongBodyBytes, admission.MaxLongBodyBytes, func() {})
		},
		"large transactions": func(s *server) (func(), bool) {
			leave, err := s.writing.Enter(t.Context(), admission.MaxWeightInFlight)
			return leave, err == nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNode(t, smallTable)
			var free func()
			n.do("POST", "/v1/txn", heavy).want(200)
			eventually(t, "the room was given back", func() (ok bool) { free, ok = exhaust(n.server); return ok })
			n.do("POST", "/v1/txn", transfer).want(200)
			n.do("POST", "/v1/txn", heavy).wantError(429, base.Busy, name).wantHeader("Retry-After", "1")
			time.AfterFunc(admission.MaxTurnWait/20, free)
			n.do("POST", "/v1/txn", heavy).want(200)
			eventually(t, "the quota was given back", func() bool { return n.server.bodyBytes.Used() == 0 })
		})
	}
}

func FuzzTransaction(f *testing.F) {
	n := startNode(f, smallTable)
	f.Add(transfer)
	for body := range badTransactions {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		r, w := httptest.NewRequest(http.MethodPost, "/v1/txn", strings.NewReader(body)), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+n.key)
		n.server.ServeHTTP(w, r)
		req, committed := n.cluster.takeLast().(txn.Request)
		if committed != (w.Code == 200) || w.Code >= 500 {
			t.Fatalf("committed: %v, but the answer is %d %s", committed, w.Code, w.Body)
		}
		if committed {
			if want := decoded[struct{ Ops []struct{} }](response{t: t, body: bytes.TrimPrefix([]byte(body), byteOrderMark)}).Ops; len(req.Ops) != len(want) {
				t.Fatalf("%d operations of %d", len(req.Ops), len(want))
			}
		}
	})
}

// nullWriter leaves net/http's own costs out of a benchmark.
type nullWriter struct{ header http.Header }

func (w nullWriter) Header() http.Header       { return w.header }
func (nullWriter) Write(p []byte) (int, error) { return len(p), nil }
func (nullWriter) WriteHeader(status int) {
	if status != http.StatusOK {
		panic(status)
	}
}

func BenchmarkHotPaths(b *testing.B) {
	n := startNode(b, smallTable)
	for name, call := range map[string][3]string{"read": {"GET", "/v1/tables/ledger/row?id=0"}, "commit": {"POST", "/v1/txn", transfer}} {
		b.Run(name, func(b *testing.B) {
			body := strings.NewReader(call[2])
			r, w := httptest.NewRequest(call[0], call[1], body), nullWriter{http.Header{}}
			r.Header.Set("Authorization", "Bearer "+n.key)
			r.Header.Set("Idempotency-Key", "a")
			r.Header.Set(base.SentHeader, fakeNow.Header())
			b.ReportAllocs()
			for b.Loop() {
				body.Reset(call[2])
				n.server.ServeHTTP(w, r)
			}
		})
	}
}

func TestAnAddTakesAMinimumOfItsColumnsType(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	debit := func(least string) response {
		return n.do("POST", "/v1/txn", opsOf(`{"op":"add","table":"ledger","key":{"id":1},"column":"balance","delta":-1,"min":`+least+`}`))
	}
	for least, want := range map[string]*schema.Number{"0": {}, "7": {Lo: 7}, "null": nil} {
		debit(least).want(200)
		must.Equal(t, "the minimum", n.cluster.takeLast().(txn.Request).Ops[0].Min, want)
	}
	debit("0.5").wantError(400, base.BadRequest, `ops[0]: "min": `)
}

func TestAReaderCannotCommitOnAStream(t *testing.T) {
	t.Parallel()
	s := startNode(t, smallTable).withNewKey(`{"name":"r","role":"reader"}`).dialStream()
	s.call(stream.Read, 1, "ledger", "id=1").answerTo(1).want(200)
	s.call(stream.Commit, 2, "", deleteOne).answerTo(2).wantError(403, base.Forbidden, "reader")
}

func TestAnEarlierClusterVersionTakesNoUpdateAndLogsNoPlaces(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.data.Change(func(c *meta.Catalog) { c.ClusterVersion = ranges.UpdatesSince - 1 })
	n.do("POST", "/v1/txn", opsOf(`{"op":"update","table":"ledger","key":{"id":1},"set":{"memo":""}}`)).wantError(400, base.BadRequest, "upgrade finish")
	n.do("POST", "/v1/txn", transfer).want(200)
	must.Equal(t, "the number of an operation", n.cluster.takeLast().(txn.Request).Ops[0].Number, 0)
}
