package export_test

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing/iotest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var decoder, codec = must.Get(zstd.NewReader(nil)), must.Get(piece.NewCodec())

// partner is the real client, behind a link that watches what passes, and can drop.
type partner struct {
	transport http.RoundTripper
	table     *liveTable
	key       meta.Key
	client    *client.Client

	declines bool       // the link takes the request for patches off
	columns  bool       // unless it is set, the link takes the request for columns off, as release 0.1's client makes none
	drops    *rand.Rand // if set, it cuts a third of the answers short
	cutAfter int        // if set, it cuts every answer that is longer
	wrongWay bool       // it takes every request to the first node
	// If set, it is given each answer to a POST, and may change it.
	tamper func(resp *http.Response, body []byte)
	// If set, it takes the request for each of these pieces to the node that is not its home, whichever the client chose.
	diverted []client.Piece

	mu       sync.Mutex
	shown    map[uint64]bool // hashes of the texts that could be read in stacks
	columnar int             // answers that came as columns
	resumed  int             // stacks and columns that went on where they had been cut
	retries  int
}

func (l *liveTable) newPartner() *partner {
	p := &partner{table: l, transport: memnet.Of(l.t).Client(l.t).Transport, key: l.newKey(meta.Partner, "ledger"), shown: map[uint64]bool{}}
	onRetry := func(err error, _ time.Duration) {
		if l.holdUps.recent() && outOfTime.MatchString(err.Error()) {
			return
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.retries++
	}
	p.client = must.Get(client.New(client.Config{
		URLs: []string{l.view.Load().Nodes[0].URL}, Key: p.key.Name, Transport: p, RetryFor: 20 * time.Second, OnRetry: onRetry,
	}))
	l.t.Cleanup(p.client.Close)
	return p
}

func (p *partner) export(at pinned, format base.Format) client.Export {
	return must.Get(p.client.Export(p.table.t.Context(), string(p.table.newExport(p.key.ID, at.ts, format).ID)))
}

// check downloads an instant, and compares it with the model.
func (p *partner) check(at pinned, format base.Format) {
	p.table.t.Helper()
	p.download(p.export(at, format), p.table.want(at, format))
}

func (p *partner) download(e client.Export, want []byte) {
	t := p.table.t
	t.Helper()
	var got bytes.Buffer
	if err := p.client.Download(t.Context(), e, &got, client.DownloadOptions{Parallel: 1}); err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Errorf("the %s at %d has %d bytes, which are not the model's %d; the error is %v", e.Format, e.SnapshotTS, got.Len(), len(want), err)
	}
}

func (p *partner) RoundTrip(req *http.Request) (*http.Response, error) {
	if !strings.HasPrefix(req.URL.Path, "/download/") {
		return p.transport.RoundTrip(req)
	}
	if p.declines {
		req.Header.Del(patch.AcceptHeader)
	}
	if !p.columns {
		req.Header.Del(piece.AcceptColumnsHeader)
	}
	if p.wrongWay {
		req.URL.Host = strings.TrimPrefix(p.table.view.Load().Nodes[0].URL, "http://")
	}
	for _, piece := range p.diverted {
		if nodes := p.table.view.Load().Nodes; req.URL.Query().Get("offset") == strconv.FormatInt(piece.Offset, 10) {
			other := nodes[slices.IndexFunc(nodes, func(n meta.Node) bool { return n.URL != piece.Node })]
			req.URL.Host = strings.TrimPrefix(other.URL, "http://")
		}
	}
	resp, err := p.transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	// The client checks each piece against this, so every download of these tests checks the nodes' digests too.
	if resp.StatusCode == http.StatusOK && req.URL.Query().Has(piece.BatchParameter) {
		if _, bad := piece.ReadTable(bufio.NewReader(bytes.NewReader(body))); bad != nil && err == nil {
			p.table.t.Errorf("the answer to %s has no table of digests: %v", req.URL.RawQuery, bad)
		}
	} else if resp.StatusCode == http.StatusOK && resp.ContentLength != 0 && resp.Header.Get(digest.Header) == "" {
		p.table.t.Errorf("the answer to %s has no digest", req.URL.RawQuery)
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	tag, asked := resp.Header.Get(piece.ColumnsHeader), req.Header.Get(piece.AcceptColumnsHeader)
	if tag != "" {
		p.columnar++
	}
	if tag != "" && must.Get(piece.ParseProgress(asked)).Of.String() == tag {
		p.resumed++
	} else if announced := resp.Header.Get(patch.ShapeHeader); announced != "" && err == nil {
		if shape := must.Get(patch.ParseShape(announced)); must.Get(patch.ParseProgress(req.Header.Get(patch.AcceptHeader))).Of == shape {
			p.resumed++
		} else {
			blocks := columns.NewDecoder(p.table.schema, p.table.view.Load().Export(meta.ExportID(strings.Split(req.URL.Path, "/")[2])).Format)
			var stack []byte
			if tag != "" {
				stack = must.Get(codec.AppendText(nil, body, shape.Total, blocks))
			} else {
				stack = must.Get(decoder.DecodeAll(body, nil))
			}
			pieceLen := must.Get(strconv.Atoi(req.URL.Query().Get("length")))
			if int64(len(stack)) != shape.Total || len(stack) > pieceLen+pieceLen/4 {
				p.table.t.Errorf("a piece of %d bytes came as a stack of %d, with the shape %v", pieceLen, len(stack), shape)
			}
			p.unstack(stack, shape.Base)
		}
	}
	if p.tamper != nil && req.Method == http.MethodPost {
		p.tamper(resp, body)
	}
	if p.drops != nil && p.drops.IntN(3) == 0 {
		body, err = body[:p.drops.IntN(len(body)+1)], io.ErrUnexpectedEOF
	}
	if p.cutAfter > 0 && len(body) > p.cutAfter {
		body, err = body[:p.cutAfter], io.ErrUnexpectedEOF
	}
	if err == nil {
		err = io.EOF
	}
	resp.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), iotest.ErrReader(err)))
	return resp, nil
}

// unstack applies patches as the documentation says, and notes each text that comes before the last.
func (p *partner) unstack(stack []byte, baseLen int64) {
	text, patches := stack[:baseLen], bytes.NewBuffer(stack[baseLen:])
	number := func() int { return int(must.Get(binary.ReadUvarint(patches))) }
	for patches.Len() > 0 {
		p.shown[xxhash.Sum64(text)] = true
		var next []byte
		for range number() {
			keep, drop, add := number(), number(), number()
			next, text = append(append(next, text[:keep]...), patches.Next(add)...), text[keep+drop:]
		}
		text = append(next, text...)
	}
}

// takeShown returns the hashes of the other instants' pieces that the partner has been shown since the last call.
func (p *partner) takeShown() []uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer clear(p.shown)
	return slices.Collect(maps.Keys(p.shown))
}

// hashPieces returns the hashes of an instant's pieces, given its file.
func (l *liveTable) hashPieces(ts base.Timestamp, format base.Format, file []byte) (hashes []uint64) {
	rest := bytes.NewBuffer(file[len(l.schema.Header(format)):])
	for _, piece := range l.pieces(ts) {
		hashes = append(hashes, xxhash.Sum64(rest.Next(int(piece.Totals.In[format].Bytes))))
	}
	return hashes
}
