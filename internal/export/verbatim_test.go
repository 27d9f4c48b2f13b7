package export_test

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// stackedTable has one piece, with a stack of several patches in the cache. It returns the export of that.
func stackedTable(t *testing.T) (l *liveTable, p *partner, e client.Export, want []byte) {
	o := narrowRows(12_000)
	o.segmentBytes = 8 << 20
	l = newLiveTable(t, o)
	p = l.newPartner()
	for i := range int64(4) {
		l.put(l.ledger.Row(100*i, 1))
		at := l.pin(nil)
		e, want = p.export(at, base.NDJSON), l.want(at, base.NDJSON)
		p.download(e, want)
	}
	return l, p, e, want
}

// askForStack asks the home of an export's only piece for it.
func (p *partner) askForStack(e client.Export, transport http.RoundTripper) *http.Response {
	req := must.Get(http.NewRequest(http.MethodGet, e.URL, nil))
	req.URL.Host = must.Get(p.client.Pieces(req.Context(), e.ID, 0))[0].Node[len("http://"):]
	req.Header = http.Header{"Authorization": {"Bearer " + p.key.Name}, patch.AcceptHeader: {"0"}, "Accept-Encoding": {"zstd"}}
	return must.Get(transport.RoundTrip(req))
}

func wantStackOf(t *testing.T, resp *http.Response, want []byte) {
	t.Helper()
	stack := must.Get(decoder.DecodeAll(must.Get(io.ReadAll(resp.Body)), nil))
	got := must.Get(patch.Resolve(nil, stack, must.Get(patch.ParseShape(resp.Header.Get(patch.ShapeHeader))).Base))
	must.Equal(t, "right bytes", bytes.Equal(got, want), true)
}

func TestOnlyWhatWasCheckedLatelyIsSentVerbatim(t *testing.T) {
	t.Parallel()
	l, p, e, want := stackedTable(t)
	check := func(e client.Export, want []byte, verbatim bool) {
		t.Helper()
		resp := p.askForStack(e, http.DefaultTransport)
		defer resp.Body.Close()
		must.Equal(t, "verbatim", resp.ContentLength > 0, verbatim)
		wantStackOf(t, resp, want)
	}
	check(e, want, true)
	for _, n := range l.nodes {
		n.service.CoolCache()
	}
	l.put(l.ledger.Row(5000, 1)) // a new patch says nothing for what it is put on
	at := l.pin(nil)
	e, want = p.export(at, base.NDJSON), l.want(at, base.NDJSON)
	check(e, want, false)
	check(e, want, true)
}

func TestDamageSinceTheLastCheckCostsOnlyTime(t *testing.T) {
	quick.SkipUnlessLong(t)
	flip := func(at func(size int) int) func(string, []byte) error {
		return func(path string, content []byte) error {
			content[at(len(content))] ^= 1
			return os.WriteFile(path, content, 0o600)
		}
	}
	t.Parallel()
	l, p, e, want := stackedTable(t)
	direct := must.Get(client.New(client.Config{URLs: []string{l.view.Load().Nodes[0].URL}, Key: p.key.Name}))
	defer direct.Close()
	for name, damage := range map[string]func(path string, content []byte) error{
		"a header's mark":   flip(func(int) int { return 3 }),
		"a header's length": flip(func(int) int { return 6 }),
		"a frame":           flip(func(size int) int { return size / 2 }),
		"cut short":         func(path string, content []byte) error { return os.Truncate(path, int64(len(content)/2)) },
		"emptied":           func(path string, _ []byte) error { return os.Truncate(path, 0) },
		"removed":           func(path string, _ []byte) error { return os.Remove(path) },
	} {
		for way := range 4 {
			patched := way%2 == 0
			p.columns = way >= 2
			l.dropCaches()
			p.download(e, want)
			if patched {
				l.put(l.ledger.Row(100, uint32(l.now)))
				at := l.pin(nil)
				e, want = p.export(at, base.NDJSON), l.want(at, base.NDJSON)
				p.download(e, want)
			}
			for _, n := range l.nodes {
				for _, path := range n.cacheFiles() {
					must.Do(damage(path, must.Get(os.ReadFile(path))))
				}
			}
			if !p.columns {
				e.Schema = nil // so that the other client takes text too
			}
			var got bytes.Buffer
			if err := direct.Download(t.Context(), e, &got, client.DownloadOptions{}); err != nil || !bytes.Equal(got.Bytes(), want) {
				t.Errorf("%s, columns %v, patched %v: got %d of %d bytes, and %v", name, p.columns, patched, got.Len(), len(want), err)
			}
		}
	}
}

func TestVerbatimPieceGoesOnWhenTheLinkTurnsNarrow(t *testing.T) {
	t.Parallel()
	l, p, e, want := stackedTable(t)
	for _, narrow := range []bool{true, false} {
		resp := p.askForStack(e, &http.Transport{DisableKeepAlives: true})
		for _, n := range l.nodes {
			n.governor.NarrowLink.Store(narrow)
		}
		wantStackOf(t, resp, want)
		must.Do(resp.Body.Close())
	}
}

func TestVerbatimPieceOutlastsItsFile(t *testing.T) {
	t.Parallel()
	l, p, e, want := stackedTable(t)
	l.dropCaches()
	l.put(l.ledger.Row(1, 1))
	p.check(l.pin(nil), base.NDJSON) // a fresh rendering counts as checked, and the stack is built on it
	p.download(e, want)
	resp := p.askForStack(e, &http.Transport{DisableKeepAlives: true}) // an old connection's buffers would hold the piece
	defer resp.Body.Close()
	must.Equal(t, "verbatim", resp.ContentLength > 0, true)
	l.dropCaches()
	wantStackOf(t, resp, want)
}
