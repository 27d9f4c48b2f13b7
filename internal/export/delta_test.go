package export_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/delta"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

// secondNight is a table, and a partner that has last night's copy of it.
type secondNight struct {
	*liveTable
	partner *partner
	format  base.Format
	old     []byte
}

func newSecondNight(t *testing.T, format base.Format, o liveOptions) *secondNight {
	n := &secondNight{liveTable: newLiveTable(t, o), format: format}
	n.partner = n.newColumnsPartner()
	last := n.pin(nil)
	n.old = n.want(last, format)
	n.partner.download(n.partner.export(last, format), n.old)
	n.unpin(last.ts)
	return n
}

// churnShare changes a share of the rows. One write in ten inserts, and one deletes.
func (n *secondNight) churnShare(share float64) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range n.ledger.Rows {
		switch id := n.ledger.ID(i); {
		case random.Float64() >= share:
		case i%10 == 0 && share < 1:
			n.put(n.ledger.Row(id|31, 1))
		case i%10 == 1:
			n.delete(id)
		default:
			n.put(n.ledger.Row(id, 1))
		}
	}
}

// wireBytes downloads an export, checks it against the model, and returns the bytes that came for it.
func (n *secondNight) wireBytes(at pinned, options client.DownloadOptions) int64 {
	n.t.Helper()
	var got bytes.Buffer
	options.WireBytes = new(atomic.Int64)
	must.Do(n.partner.client.Download(n.t.Context(), n.partner.export(at, n.format), &got, options))
	must.Equal(n.t, "right bytes", bytes.Equal(got.Bytes(), n.want(at, n.format)[options.From.Offset:]), true)
	return options.WireBytes.Load()
}

func (n *secondNight) withBase() client.DownloadOptions {
	return client.DownloadOptions{Base: bytes.NewReader(n.old)}
}

func TestASecondNightSendsWhatChanged(t *testing.T) {
	quick.SkipUnlessLong(t)
	for i, tc := range []struct{ changed, most float64 }{{0, 0.01}, {0.01, 0.03}, {0.1, 0.16}, {0.4, 0.6}, {1, 1.01}} {
		t.Run(fmt.Sprint(tc.changed), func(t *testing.T) {
			t.Parallel()
			o := narrowRows(16_000)
			o.Key, o.segmentBytes = []ledger.KeyShape{ledger.IntKey, ledger.StringKey, ledger.CompositeKey}[i%3], 2<<20
			n := newSecondNight(t, base.Format(i%2), o)
			n.churnShare(tc.changed)
			n.dropCaches()
			at := n.pin(nil)
			second, whole := n.wireBytes(at, n.withBase()), n.wireBytes(at, client.DownloadOptions{})
			if float64(second) > tc.most*float64(whole) || n.partner.retries > 0 {
				t.Errorf("it took %d bytes and %d retries, where a whole copy takes %d", second, n.partner.retries, whole)
			}
		})
	}
}

func TestASecondNightShowsNoRowOfAnotherInstant(t *testing.T) {
	t.Parallel()
	o := narrowRows(2000)
	o.Key = ledger.StringKey
	n := newSecondNight(t, base.NDJSON, o)
	for _, id := range []int64{0, 1, 700, n.ledger.ID(o.Rows - 1)} {
		n.delete(id)
	}
	n.put(n.ledger.Row(900, 1))
	at := n.pin(nil)
	e, want := n.partner.export(at, base.NDJSON), n.want(at, base.NDJSON)
	var said []byte
	ask := func(question []byte) []byte {
		status, reply := n.post(e, question)
		must.Equal(t, "the status", status, http.StatusOK)
		said = append(said, reply...)
		return reply
	}
	// Last night's rows stand in for a client that wants something of every row.
	layout := delta.NewLayout(n.schema, base.NDJSON)
	converse := func(ask func([]byte) []byte) *delta.Outline {
		outline := must.Get(layout.ReadOutline(ask(delta.OutlineQuestion()), len(want)))
		plan := layout.NewBase(bytes.NewReader(nil)).NewPlan(outline, len(want), n.old)
		must.Do(plan.TakeMatches(ask(plan.MatchQuestion())))
		question, _ := plan.CellQuestion()
		must.Equal(t, "whether the piece is right", bytes.Equal(must.Get(plan.AppendPiece(nil, ask(question), nil)), want), true)
		return outline
	}
	var outline *delta.Outline
	cost := n.cost(func() { outline = converse(ask) })
	must.Equal(t, "whether the node built on last night's rendering", cost["rendered_bytes"] < 400, true)
	must.Equal(t, "the first key", base.RowKey(liveTableID, outline.FirstKey), n.key(2))
	must.Equal(t, "the last key", base.RowKey(liveTableID, outline.LastKey), n.key(n.ledger.ID(o.Rows-2)))

	var alone []byte
	exported := layout.NewPiece(want, outline.WholeBytes).WorkWith(new(columns.Encoder), func(int) {})
	converse(func(question []byte) []byte {
		reply := must.Get(exported.Reply(question))
		alone = append(alone, reply...)
		return reply
	})
	must.Equal(t, "whether all that the node said follows from the export's own text", bytes.Equal(said, alone), true)
}

// post asks about an export that is one piece.
func (n *secondNight) post(e client.Export, question []byte) (status int, reply []byte) {
	req := must.Get(http.NewRequestWithContext(n.t.Context(), http.MethodPost, fmt.Sprint(e.URL, "?offset=0&length=", e.Bytes), bytes.NewReader(question)))
	req.Header.Set("Authorization", "Bearer "+n.partner.key.Name)
	resp, err := http.DefaultClient.Do(req)
	must.Do(err)
	defer resp.Body.Close()
	return resp.StatusCode, must.Get(io.ReadAll(resp.Body))
}

// A client of release 0.5 begins with an empty question, and fetches the whole piece if the reply is empty. A node of that release refuses today's questions.
func TestAnEarlierReleaseFetchesWholePieces(t *testing.T) {
	t.Parallel()
	n := newSecondNight(t, base.NDJSON, narrowRows(500))
	at := n.pin(nil)
	status, reply := n.post(n.partner.export(at, n.format), nil)
	must.Equal(t, "the status, and the reply's length", []int{status, len(reply)}, []int{http.StatusOK, 0})
	n.partner.tamper = func(resp *http.Response, _ []byte) {
		resp.StatusCode, resp.Header = http.StatusBadRequest, http.Header{"Content-Type": {"application/json"}}
		resp.Body = io.NopCloser(strings.NewReader(`{"error":{"code":"bad_request","message":"a comparison with an earlier copy is malformed"}}`))
	}
	must.Equal(t, "whether whole pieces came", n.wireBytes(at, n.withBase()) > int64(len(n.old)/10), true)
}

func TestPartnersWithOneBaseShareTheComparison(t *testing.T) {
	t.Parallel()
	n := newSecondNight(t, base.CSV, narrowRows(6000))
	n.churnShare(0.05)
	at := n.pin(nil)
	n.wireBytes(at, n.withBase())
	before := n.counted("unpacked_bytes")
	n.wireBytes(at, n.withBase())
	must.Equal(t, "whether the first had pieces decoded", before > 0, true)
	must.Equal(t, "bytes decoded for the second", n.counted("unpacked_bytes"), before)
	n.dropCaches()
	n.wireBytes(at, n.withBase())
	must.Equal(t, "whether the replies went with the cache", n.counted("unpacked_bytes") > before, true)
}

func TestASecondNightSurvivesWhatGoesWrong(t *testing.T) {
	t.Parallel()
	o := narrowRows(8000)
	o.segmentBytes = 100 << 10
	n := newSecondNight(t, base.CSV, o)
	n.churnShare(0.02)
	n.dropCaches()
	at := n.pin(nil)
	p, whole := n.partner, n.wireBytes(at, client.DownloadOptions{})
	wantSaving := func(what string, options client.DownloadOptions) {
		t.Helper()
		if got := n.wireBytes(at, options); got > whole/4 {
			t.Errorf("%s: it took %d bytes, where a whole copy takes %d", what, got, whole)
		}
	}

	resumed, want := n.withBase(), n.want(at, n.format)
	resumed.From.Offset = must.Get(p.client.Pieces(t.Context(), p.export(at, n.format).ID, int64(len(want)/2)))[0].Offset
	resumed.From.Checksum = schema.Checksum(want[:resumed.From.Offset])
	wantSaving("from the middle", resumed)

	p.wrongWay = true
	wantSaving("from a node that is not the home", n.withBase())
	p.drops = rand.New(rand.NewPCG(1, 2))
	wantSaving("over a link that drops", n.withBase())

	p.drops, p.wrongWay = nil, false
	unbroken := n.wireBytes(at, n.withBase())
	p.cutAfter = 50
	must.Equal(t, "bytes over a link that cuts every answer many times", n.wireBytes(at, n.withBase()), unbroken)

	p.cutAfter, p.wrongWay = 0, true
	for name, tamper := range map[string]func(*http.Response, []byte){
		"a changed byte": func(_ *http.Response, body []byte) { copy(body[len(body)/2:], "x") },
		"a proxy that has no POST": func(resp *http.Response, _ []byte) {
			resp.StatusCode, resp.Header = http.StatusForbidden, http.Header{}
		},
		"no digest": func(resp *http.Response, _ []byte) { resp.Header.Del(digest.Header) },
	} {
		p.tamper = tamper
		if got := n.wireBytes(at, n.withBase()); got > whole+whole/4 {
			t.Errorf("%s: it took %d bytes, where a whole copy takes %d", name, got, whole)
		}
	}
}

// A row of the base that passes for one of the piece, as two rows with one short hash would, is caught by the checks.
func TestAFalseMatchCostsOnlyTheWholePiece(t *testing.T) {
	t.Parallel()
	n := newSecondNight(t, base.NDJSON, narrowRows(500))
	last := n.pin(nil)
	e := n.partner.export(last, n.format)
	var stale []byte
	n.partner.tamper = func(_ *http.Response, body []byte) { stale = slices.Clone(body) }
	n.wireBytes(last, n.withBase())

	// Last night's outline, in place of tonight's, says that the base has every row.
	row := n.rows[7]
	row.Balance ^= 1
	n.put(row)
	n.partner.tamper = func(_ *http.Response, body []byte) { copy(body, stale) }
	if got := n.wireBytes(n.pin(nil), n.withBase()); got < e.Bytes/10 {
		t.Errorf("only %d bytes came, which cannot be the whole piece", got)
	}
}

// Two rows in each other's place have the piece's length and checksum, so only its digest tells.
func TestABaseWithTheRightChecksumIsNotTakenForThePiece(t *testing.T) {
	t.Parallel()
	for _, format := range []base.Format{base.NDJSON, base.CSV} {
		n := newSecondNight(t, format, narrowRows(500))
		lines := slices.Collect(bytes.Lines(n.old))
		lines[7], lines[8] = lines[8], lines[7]
		n.wireBytes(n.pin(nil), client.DownloadOptions{Base: bytes.NewReader(bytes.Join(lines, nil))}) // it checks the copy
	}
}

func TestMalformedComparisonsAreRefused(t *testing.T) {
	t.Parallel()
	n := newSecondNight(t, base.NDJSON, narrowRows(500))
	e := n.partner.export(n.pin(nil), n.format)
	whole := fmt.Sprint("?offset=0&length=", e.Bytes)
	for name, tc := range map[string]struct {
		query  string
		body   []byte
		status int
	}{
		"no piece":        {"", nil, http.StatusBadRequest},
		"part of a piece": {"?offset=0&length=5", nil, http.StatusBadRequest},
		"no bytes":        {fmt.Sprint("?length=0&offset=", e.Bytes), nil, http.StatusBadRequest},
		"no question":     {whole, []byte("{}"), http.StatusBadRequest},
		"another piece's": {whole, []byte("c\x00\x00\x07"), http.StatusBadRequest},
		"too long":        {whole, make([]byte, delta.MaxQuestionBytes+1), http.StatusRequestEntityTooLarge},
	} {
		resp, err := http.Post(e.URL+tc.query, "application/octet-stream", bytes.NewReader(tc.body))
		must.Do(err)
		must.Do(resp.Body.Close())
		must.Equal(t, name, resp.StatusCode, tc.status)
	}
}
