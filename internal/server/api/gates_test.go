package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/admission"
)

func TestWorkOnARangeThatIsDownLeavesTheGatesToOthers(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	heavy, free := transfer+strings.Repeat(" ", admission.ShortBody), make(chan bool, 1)
	n.cluster.set(func() {
		n.cluster.down = exporttest.TableID
		n.cluster.hold = func(context.Context) {
			leave, ok := n.server.writing.TryEnter(admission.MaxWeightInFlight)
			free <- ok
			if ok {
				leave()
			}
		}
	})
	n.do("POST", "/v1/txn", heavy).want(200)
	must.Equal(t, "the gate was free during the commit", <-free, true)
	n.cluster.set(func() { n.cluster.hold = nil })

	must.Get(n.server.strandedWriting.Enter(t.Context(), admission.MaxWeightInFlight))
	n.do("POST", "/v1/txn", heavy).wantError(503, base.Unavailable, "are down")
	must.Get(n.server.strandedReading.Enter(t.Context(), admission.MaxWeightInFlight))
	n.do("GET", "/v1/tables/ledger/row?id=0", "").wantError(503, base.Unavailable, "are down")

	n.cluster.set(func() { n.cluster.down = 0 })
	n.do("POST", "/v1/txn", heavy).want(200)
	n.do("GET", "/v1/tables/ledger/row?id=0", "").want(200)
}

func TestATransactionsStoredRowsCountUntilItEnds(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	full := make(chan bool, 1)
	n.cluster.set(func() {
		n.cluster.hold = func(context.Context) {
			makeRoom := n.cluster.takeLast().(txn.Request).MakeRoom
			must.Do(makeRoom(txn.MaxRowBytes/2), makeRoom(txn.MaxRowBytes))
			_, entered := n.server.rewriting.TryEnter(1)
			full <- !entered
		}
	})
	n.do("POST", "/v1/txn", transfer).want(200)
	must.Equal(t, "the gate was full meanwhile", <-full, true)
	eventually(t, "the room was given back", func() bool { _, ok := n.server.rewriting.TryEnter(txn.MaxRowBytes); return ok })
}

// nullRows answers every read with one row.
type nullRows struct {
	Cluster
	row schema.Row
}

func (c nullRows) Read(context.Context, base.Key) (schema.Row, base.Timestamp, base.NodeID, error) {
	return c.row, 1, c.Self(), nil
}

// wideTable has a key and 200 nullable columns with long names.
func wideTable() schema.Definition {
	def := schema.Definition{Name: "wide", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}
	for i := range 200 {
		def.Columns = append(def.Columns, schema.Column{Name: fmt.Sprintf("%0200d", i), Type: schema.Int64, Nullable: true})
	}
	return def
}

func TestARowCountsAtTheLengthOfItsAnswer(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	must.Get(n.cluster.CreateTable(t.Context(), nil, wideTable()))
	n.server.Cluster = nullRows{n.cluster, must.Get(must.Get(schema.Compile(wideTable())).ParseRow(nil, []byte(`{"id":1}`)))}
	q := &n.server.bodyBytes
	q.Take(q.Limit - 2*smallBytes)
	n.do("GET", "/v1/tables/wide/row?id=1", "").wantError(429, base.Busy, "too many bytes")
	q.Give(q.Limit - 2*smallBytes)
	must.Equal(t, "its nulls", strings.Count(string(n.do("GET", "/v1/tables/wide/row?id=1", "").want(200).body), "null"), 200)
}

func TestLongAnswersAreBoundedForEachKey(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	must.Get(n.cluster.CreateTable(t.Context(), nil, wideTable()))
	admin := must.Get(n.cluster.View()).Keys[0].ID
	other := n.withNewKey(`{"name":"w","role":"writer"}`)
	sent := must.Get(n.server.answers.Hold(admin, 200<<20))
	for _, path := range []string{"/v1/tables", "/v1/tables/wide"} {
		n.do("GET", path, "").wantError(429, base.Busy, "long answers")
		other.do("GET", path, "").want(200)
	}
	n.do("GET", "/v1/tables/ledger", "").want(200)
	sent()
	must.Equal(t, "the table", decoded[schema.Definition](n.do("GET", "/v1/tables/wide", "").want(200)), wideTable())
}

func TestStalledUploadsGiveWay(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	stalled := must.Get(net.Dial("tcp", n.web.Listener.Addr().String()))
	defer stalled.Close()
	rest := n.server.bodies.Room()
	defer rest.Free()
	rest.Grow(t.Context(), maxTxnBytes, admission.MaxLongBodyBytes-maxTxnBytes-1, nil)
	must.Do(rest.Received(0, true))
	must.Get(fmt.Fprintf(stalled, "POST /v1/txn HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		n.key, maxTxnBytes, strings.Repeat(" ", 2*admission.ShortBody)))

	refusal := make(chan string, 1)
	go func() {
		answer, err := http.ReadResponse(bufio.NewReader(stalled), nil)
		if err == nil {
			defer answer.Body.Close()
			body, _ := io.ReadAll(answer.Body)
			refusal <- fmt.Sprint(answer.StatusCode, string(body))
		}
	}()
	long := transfer + strings.Repeat(" ", 3<<20)
	eventually(t, "a long body got the stalled one's room", func() bool { return n.do("POST", "/v1/txn", long).status == 200 && len(refusal) > 0 })
	if got := <-refusal; !strings.HasPrefix(got, "429") || !strings.Contains(got, "too slowly") {
		t.Errorf("the stalled upload got %s", got)
	}
}

func TestDeepJSONIsRefusedBeforeItIsDecoded(t *testing.T) {
	t.Parallel()
	n, deep := startNode(t, smallTable), strings.Repeat("[", 5000)+strings.Repeat("]", 5000)
	n.do("POST", "/v1/txn", `{"ops":[{"row":`+deep+`}]}`).wantError(400, base.BadRequest, "nested more than")
	n.do("POST", "/v1/tables/ledger/split", `{"keys":[`+deep+`]}`).wantError(400, base.BadRequest, "nested more than")
}

func TestPutsCountAsTheyAreStored(t *testing.T) {
	t.Parallel()
	const dropped, uuidBytes = 1000, 16
	n := startNode(t, smallTable)
	first := schema.Definition{Name: "wide", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}
	var drop schema.Change
	for i := range dropped {
		drop.Drop = append(drop.Drop, fmt.Sprint("c", i))
		first.Columns = append(first.Columns, schema.Column{Name: drop.Drop[i], Type: schema.UUID})
	}
	n.data.Change(func(c *meta.Catalog) {
		evolution := &meta.Evolution{First: first, Changes: []schema.Change{drop}, Ceilings: []base.Timestamp{1}}
		c.Tables = append(c.Tables, meta.Table{ID: 77, Definition: schema.Definition{Name: "wide"}, Evolution: evolution})
	})
	puts := func(count int) string {
		return opsOf(slices.Repeat([]string{`{"op":"put","table":"wide","row":{"id":1}}`}, count)...)
	}
	n.do("POST", "/v1/txn", puts(txn.MaxRowBytes/(dropped*uuidBytes)+1)).wantError(413, base.TooLarge, "as they are stored")

	counted := make(chan bool, 1)
	n.cluster.set(func() {
		n.cluster.hold = func(context.Context) {
			_, entered := n.server.writing.TryEnter(admission.MaxWeightInFlight - 1000*dropped*uuidBytes)
			counted <- !entered
		}
	})
	n.do("POST", "/v1/txn", puts(1000)).want(200)
	must.Equal(t, "the gate has counted the dropped columns", <-counted, true)
	eventually(t, "the gate is empty again", func() bool { _, entered := n.server.writing.TryEnter(admission.MaxWeightInFlight); return entered })
}
