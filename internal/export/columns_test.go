package export_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

func (l *liveTable) newColumnsPartner() *partner {
	p := l.newPartner()
	p.columns = true
	return p
}

func TestColumnsTakeHalfTheBytesAndShareTheirWork(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		l := newLiveTable(t, narrowRows(4000))
		text, packed, first := l.newPartner(), l.newColumnsPartner(), l.pin(nil)
		asText := l.cost(func() { text.check(first, base.NDJSON) })
		asColumns := l.cost(func() { packed.check(first, base.NDJSON) })
		if packed.columnar == 0 || 100*asColumns["wire_bytes"] > 55*asText["wire_bytes"] {
			t.Errorf("%d answers came as columns, and cost %v; text cost %v", packed.columnar, asColumns, asText)
		}
		must.Equal(t, "bytes rendered for a second copy", l.cost(func() { packed.check(first, base.NDJSON) })["rendered_bytes"], 0)
		l.put(l.ledger.Row(1000, 1))
		if cost := l.cost(func() { packed.check(l.pin(nil), base.NDJSON) }); cost["rendered_bytes"] > 400 || cost["patched_pieces"] != 1 {
			t.Errorf("the next instant cost %v", cost)
		}
	})
}

func TestOneScanServesBothFormatsOnAnExportNode(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		l := newLiveTable(t, narrowRows(6000))
		l.makeExportNode()
		p, at := l.newColumnsPartner(), l.pin(nil)
		p.check(at, base.NDJSON)
		must.Equal(t, "bytes rendered for the other format", l.cost(func() { p.check(at, base.CSV) })["rendered_bytes"], 0)

		// The index that was made without a scan must place and total a patch.
		l.put(l.ledger.Row(1000, 1))
		l.delete(5000)
		if cost := l.cost(func() { p.check(l.pin(nil), base.CSV) }); cost["rendered_bytes"] > 400 || cost["patched_pieces"] != 2 {
			t.Errorf("the next instant cost %v", cost)
		}
		must.Equal(t, "second tries", p.retries+l.retries()+l.counted("mismatches"), 0)
	})
}

func TestADamagedBlockOfOneFormatDoesNotReachTheOther(t *testing.T) {
	t.Parallel()
	l, random := newLiveTable(t, narrowRows(2000)), rand.New(rand.NewPCG(1, 2))
	l.makeExportNode()
	p, at := l.newColumnsPartner(), l.pin(nil)
	for i := range 20 {
		first, second := formats[i%2], formats[1-i%2]
		l.nodes[1].service.DropCache()
		p.check(at, first)
		l.damageCaches(random)
		p.check(at, second)
	}
	must.Equal(t, "second tries", p.retries+l.counted("mismatches"), 0)
}

func TestPatchesAddATenthToColumnsAtMost(t *testing.T) {
	t.Parallel()
	l := newLiveTable(t, narrowRows(2000))
	p, afresh := l.newColumnsPartner(), 0
	for i := range int64(40) { // as in a staggered night, a fifth of the rows change
		for n := range int64(10) {
			l.put(l.ledger.Row(l.ledger.Account(n*190+i), 1))
		}
		at := l.pin(nil)
		p.check(at, base.CSV)
		if len(p.takeShown()) == 0 {
			afresh++
		}
		l.unpin(at.ts)
	}
	if afresh < 2 || afresh > 3 || p.retries > 0 {
		t.Errorf("%d of 40 instants were rendered afresh, and the partner tried again %d times", afresh, p.retries)
	}
}

// askForColumns asks for an export's only piece with the URL alone.
func askForColumns(t *testing.T, e client.Export, has string, end ...string) (status int, _ http.Header, body []byte) {
	req := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, e.URL, nil))
	req.Header = http.Header{piece.AcceptColumnsHeader: {has}, piece.ColumnsEndHeader: end, "Accept-Encoding": {"zstd"}}
	resp, err := http.DefaultClient.Do(req)
	must.Do(err)
	defer resp.Body.Close()
	return resp.StatusCode, resp.Header, must.Get(io.ReadAll(resp.Body))
}

func TestColumnsGoOnFromAnyByte(t *testing.T) {
	quick.SkipUnlessLong(t)
	for name, between := range map[string]func(*export.Service){
		"from the file":  func(*export.Service) {},
		"from memory":    (*export.Service).CoolCache,
		"rendered again": (*export.Service).DropCache,
		"with no cache":  func(s *export.Service) { s.SetCacheLimit(0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := narrowRows(8000)
			o.segmentBytes = 8 << 20
			l := newLiveTable(t, o)
			p := l.newColumnsPartner()
			p.check(l.pin(nil), base.NDJSON)
			l.put(l.ledger.Row(100, 1))
			at := l.pin(nil)
			e, want := p.export(at, base.NDJSON), l.want(at, base.NDJSON)
			p.download(e, want) // so a stack is in the cache, which the URL alone must not get

			_, answer, whole := askForColumns(t, e, "0")
			tag := answer.Get(piece.ColumnsHeader)
			must.Equal(t, "the patches", answer.Get(patch.ShapeHeader), "")
			for _, end := range []string{"7", "x", fmt.Sprint(len(whole) + 1)} {
				status, _, body := askForColumns(t, e, "7/"+tag, end)
				must.Equal(t, "a refusal of the end "+end, status == http.StatusBadRequest && bytes.Contains(body, []byte(piece.ColumnsEndHeader)), true)
			}
			for _, n := range l.nodes {
				between(n.service)
			}
			_, _, stripe := askForColumns(t, e, "7/"+tag, "150001")
			striped := must.Get(codec.AppendText(nil, slices.Concat(whole[:7], stripe, whole[150_001:]), e.Bytes, columns.NewDecoder(l.schema, base.NDJSON)))
			must.Equal(t, "right bytes with a stripe", bytes.Equal(striped, want), true)
			for _, has := range []int{1, 150_000, len(whole) - 1} {
				for _, n := range l.nodes {
					between(n.service)
				}
				_, answer, rest := askForColumns(t, e, fmt.Sprint(has, "/", tag))
				must.Equal(t, "the tag", answer.Get(piece.ColumnsHeader), tag)
				text := must.Get(codec.AppendText(nil, slices.Concat(whole[:has], rest), e.Bytes, columns.NewDecoder(l.schema, base.NDJSON)))
				must.Equal(t, "right bytes", bytes.Equal(text, want), true)
			}
			_, _, again := askForColumns(t, e, "5/100-0000abcd")
			must.Equal(t, "the bytes sent to a client that has other frames", len(again), len(whole))
			status, _, _ := askForColumns(t, e, fmt.Sprint(len(whole), "/", tag))
			must.Equal(t, "the status past the end", status, http.StatusBadRequest)
		})
	}
}

// cuttingConn breaks after so many bytes.
type cuttingConn struct {
	net.Conn
	left int
}

func (c *cuttingConn) Read(p []byte) (n int, err error) {
	if c.left == 0 {
		return 0, errors.Join(syscall.ECONNRESET, c.Close())
	}
	n, err = c.Conn.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}

// Write drops a request for a batch. Whether a download makes one depends on timing, and its table would count among the bytes.
func (c *cuttingConn) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte(piece.BatchParameter+"=")) {
		return 0, errors.Join(syscall.ECONNRESET, c.Close())
	}
	return c.Conn.Write(p)
}

func TestCutsCostColumnsNoBytes(t *testing.T) {
	t.Parallel()
	l := newLiveTable(t, narrowRows(12_000))
	p, at := l.newColumnsPartner(), l.pin(nil)
	e, want := p.export(at, base.CSV), l.want(at, base.CSV)
	wireBytes := func(cutAfter int) int64 {
		c := must.Get(client.New(client.Config{
			URLs: []string{l.view.Load().Nodes[0].URL}, Key: p.key.Name,
			DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, addr)
				return &cuttingConn{conn, cutAfter}, err
			},
		}))
		defer c.Close()
		var got bytes.Buffer
		var wire atomic.Int64
		must.Do(c.Download(t.Context(), e, &got, client.DownloadOptions{WireBytes: &wire}))
		must.Equal(t, "right bytes", bytes.Equal(got.Bytes(), want), true)
		return wire.Load()
	}
	must.Equal(t, "bytes with a cut every 10 KB", wireBytes(10_000), wireBytes(math.MaxInt))
}
