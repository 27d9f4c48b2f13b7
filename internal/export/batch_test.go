package export_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// batch is the pieces of an export that have the same home as its first.
type batch struct {
	export client.Export
	want   []byte
	pieces []client.Piece
}

func newBatch(t *testing.T, l *liveTable, p *partner) batch {
	at := l.pin(nil)
	b := batch{export: p.export(at, base.NDJSON), want: l.want(at, base.NDJSON)}
	all := must.Get(p.client.Pieces(t.Context(), b.export.ID, 0))
	for _, listed := range all {
		if listed.Node == all[0].Node {
			b.pieces = append(b.pieces, listed)
		}
	}
	if len(b.pieces) < 3 {
		t.Fatalf("a home has only %d of %d pieces", len(b.pieces), len(all))
	}
	return b
}

func (b batch) ask(t *testing.T, query string, header http.Header) *http.Response {
	req := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, b.export.URL+"?"+query, nil))
	req.URL.Host, req.Header = b.pieces[0].Node[len("http://"):], header
	resp, err := http.DefaultClient.Do(req)
	must.Do(err)
	return resp
}

// fetch asks for the batch, checks each piece that arrives whole, and counts those, and the stacks among them.
func (b batch) fetch(t *testing.T, key string) (whole, stacks int, err error) {
	t.Helper()
	var offsets []string
	lengths := map[int64]int64{}
	for _, p := range b.pieces {
		offsets, lengths[p.Offset] = append(offsets, fmt.Sprint(p.Offset)), p.Bytes
	}
	resp := b.ask(t, "pieces="+strings.Join(offsets, ","), http.Header{piece.AcceptColumnsHeader: {"0"}, patch.AcceptHeader: {"0"}, "Authorization": {"Bearer " + key}})
	defer resp.Body.Close()
	must.Equal(t, "the status", resp.StatusCode, http.StatusOK)
	body := bufio.NewReader(resp.Body)
	for _, e := range must.Get(piece.ReadTable(body)) {
		frames := make(piece.Frames, e.Tag.Bytes)
		if _, err := io.ReadFull(body, frames); err != nil {
			return whole, stacks, err
		}
		text := must.Get(must.Get(piece.NewCodec()).AppendText(nil, frames, frames.PlainLen(), columns.NewDecoder(must.Get(schema.Compile(*b.export.Schema)), base.NDJSON)))
		whole++
		if e.Shape.Patched() {
			text, stacks = must.Get(patch.Resolve(nil, text, e.Shape.Base)), stacks+1
		}
		must.Equal(t, "right bytes", bytes.Equal(text, b.want[e.Offset:][:lengths[e.Offset]]), true)
		check := digest.Check{Checksum: schema.Checksum(text), Digest: e.Digest.String(), TextHash: e.TextHash}
		must.Equal(t, "the text matches its digest or hash", check.Passes(text), true)
	}
	must.Equal(t, "bytes after the last piece", len(must.Get(io.ReadAll(body))), 0)
	return whole, stacks, nil
}

func (b batch) wantPieces(t *testing.T, key string, whole, stacks int) {
	t.Helper()
	if gotWhole, gotStacks, err := b.fetch(t, key); gotWhole != whole || gotStacks != stacks || err != nil {
		t.Errorf("got %d pieces, %d of them stacks, and the error %v; want %d and %d", gotWhole, gotStacks, err, whole, stacks)
	}
}

func tableOfManyPieces(t *testing.T) (*liveTable, *partner) {
	o := narrowRows(3000)
	o.segmentBytes = 32 << 10
	l := newLiveTable(t, o)
	return l, l.newColumnsPartner()
}

func TestABatchHasTheCachedPiecesThatItsKeyMaySee(t *testing.T) {
	t.Parallel()
	l, p := tableOfManyPieces(t)
	b := newBatch(t, l, p)
	b.wantPieces(t, p.key.Name, 0, 0)
	p.download(b.export, b.want)
	b.wantPieces(t, "", len(b.pieces), 0)

	l.put(l.ledger.Row(l.ledger.Account(0), 1))
	b = newBatch(t, l, p)
	p.download(b.export, b.want)
	b.wantPieces(t, p.key.Name, len(b.pieces), 1)
	b.wantPieces(t, "", len(b.pieces)-1, 0)
}

func TestABatchChecksWhatHasLainInTheCache(t *testing.T) {
	t.Parallel()
	l, p := tableOfManyPieces(t)
	b := newBatch(t, l, p)
	p.download(b.export, b.want)
	cool := func() {
		for _, n := range l.nodes {
			n.service.CoolCache()
		}
	}
	cool()
	b.wantPieces(t, "", len(b.pieces), 0)
	for random := rand.New(rand.NewPCG(1, 2)); ; {
		l.damageCaches(random)
		cool()
		if _, _, err := b.fetch(t, ""); err != nil {
			break
		}
	}
	p.download(b.export, b.want)
}

func TestAMalformedBatchIsRefused(t *testing.T) {
	t.Parallel()
	l, p := tableOfManyPieces(t)
	b, tooMany := newBatch(t, l, p), "pieces=0"
	for i := range piece.MaxBatch {
		tooMany += fmt.Sprint(",", i+1)
	}
	for _, c := range []struct{ query, has, words string }{
		{"pieces=", "0", "pieces must be"},
		{"pieces=0,x", "0", "pieces must be"},
		{"pieces=0,0", "0", "ascending"},
		{tooMany, "0", "up to 64"},
		{"pieces=0,1", "0", "no listed piece starts at offset 1"},
		{fmt.Sprint("pieces=", b.export.Bytes), "0", "past_end"},
		{"pieces=0&offset=0", "0", "unknown parameter"},
		{"pieces=0", "", piece.AcceptColumnsHeader},
		{"pieces=0", "1/2-00000000", "cannot be resumed"},
	} {
		resp := b.ask(t, c.query, http.Header{piece.AcceptColumnsHeader: {c.has}})
		if body := must.Get(io.ReadAll(resp.Body)); resp.StatusCode/100 != 4 || !strings.Contains(string(body), c.words) {
			t.Errorf("%.40s got %d %.200q, want a refusal with %q", c.query, resp.StatusCode, body, c.words)
		}
		must.Do(resp.Body.Close())
	}
}
