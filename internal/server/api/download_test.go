package api

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/zeebo/xxh3"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/server/signing"
)

// largeTable does not fit in a connection's buffers.
var largeTable = exporttest.Options{Nodes: 1, Replicas: 1, Rows: 20_000, RowsPerPiece: 2000, CacheBytes: 1 << 30}

func TestWholeFileAndHead(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	e, file := n.export("csv"), n.data.File(base.CSV)
	check := func(r response) response {
		return r.want(200).wantHeader("Content-Length", strconv.Itoa(len(file))).wantHeader("ETag", `"`+e.ID+`"`).
			wantHeader("Content-Disposition", "attachment; filename=ledger-"+e.ID+".csv").wantHeader("Accept-Ranges", "bytes")
	}
	check(n.as("").do("HEAD", e.URL, ""))
	n.do("HEAD", e.URL, "", "Range", "bytes=5-9").want(206).wantHeader("Content-Length", "5")
	if n.cluster.Scanned.Load() > 0 || len(n.cluster.TakeActivity()) > 0 {
		t.Error("HEAD scanned, or counted as activity")
	}
	check(n.as("").do("GET", e.URL, "")).wantBody(file)
}

func TestRanges(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	e, file := n.export("csv"), n.data.File(base.CSV)
	size := len(file)
	for spec, part := range map[string][2]int{
		"0-0": {0, 1}, "3-70000": {3, 70001}, "100-": {100, size}, "-7": {size - 7, size}, "-99999999": {0, size},
		"9-99999999999999999999999": {9, size}, fmt.Sprint(size-1, "-"): {size - 1, size},
	} {
		n.do("GET", e.URL, "", "Range", "bytes="+spec, "Accept-Encoding", "zstd", "If-Range", `"`+e.ID+`"`).want(206).
			wantBody(file[part[0]:part[1]]).wantHeader("Content-Range", fmt.Sprintf("bytes %d-%d/%d", part[0], part[1]-1, size))
	}
	for _, spec := range []string{fmt.Sprint(size, "-"), "-0"} {
		n.do("GET", e.URL, "", "Range", "bytes="+spec).wantError(416, base.RangeNotSatisfiable, "end").wantHeader("Content-Range", fmt.Sprint("bytes */", size))
	}
	n.do("GET", e.URL, "", "Range", fmt.Sprint("bytes=", size+1, "-")).wantError(409, base.PastEnd, "past").wantHeader("Content-Range", "")
	for _, header := range []string{"bytes=5-4", "bytes=0-1,4-5", "bytes=-", "rows=1-2", "bytes=+1-2", "bytes=1"} {
		n.do("GET", e.URL, "", "Range", header).wantError(400, base.BadRequest, "Range")
	}
	n.do("GET", e.URL+"?offset=1", "", "Range", "bytes=1-").wantError(400, base.BadRequest, "combined")
	for _, validator := range []string{"If-Range", "If-Match"} {
		for _, tag := range []string{`"other"`, `W/"` + e.ID + `"`} {
			n.do("GET", e.URL, "", "Range", "bytes=1-", validator, tag).wantError(412, base.PreconditionFailed, validator)
		}
	}
	n.do("GET", e.URL, "", "If-Match", `"other", "`+e.ID+`"`).want(200)
}

func TestOffsetsTokensAndZstd(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	e, file := n.export("ndjson"), n.data.File(base.NDJSON)
	firstRow := bytes.IndexByte(file, '\n') + 1
	decoder, _ := zstd.NewReader(nil)
	defer decoder.Close()
	var token client.Token
	for offset, lastKey := range map[int]string{0: "null", firstRow - 1: "null", firstRow: `{"id":0}`, firstRow + 1: `{"id":0}`, len(file): `{"id":199}`} {
		token = decoded[client.Token](n.do("GET", fmt.Sprint("/v1/exports/", e.ID, "/token?offset=", offset), "").want(200))
		if string(token.LastKey) != lastKey || token.Offset != int64(offset) || token.SnapshotTS != exporttest.TS {
			t.Errorf("the token for %d: %+v", offset, token)
		}
		for _, url := range []string{fmt.Sprint(e.URL, "?offset=", offset), e.URL + "?resume=" + token.Token} {
			n.do("GET", url, "", "Accept-Encoding", "gzip, *, zstd;q=0").want(200).wantBody(file[offset:]).wantHeader("Content-Encoding", "")
			packed := n.do("GET", url, "", "Accept-Encoding", "gzip, ZSTD;q=0.5").want(200).wantHeader("Content-Encoding", "zstd")
			if got, err := decoder.DecodeAll(packed.body, nil); err != nil || len(packed.body) == 0 || !bytes.Equal(got, file[offset:]) {
				t.Errorf("zstd from %d: %d bytes, %v", offset, len(got), err)
			}
		}
	}
	n.do("GET", e.URL+"?offset=10&length=20", "").want(200).wantBody(file[10:30])
	n.do("GET", n.export("ndjson").URL+"?resume="+token.Token, "").wantError(400, base.BadToken, "another export")
	n.do("GET", e.URL+"?resume=", "").wantError(400, base.BadToken, "")
	for _, url := range []string{e.URL, "/v1/exports/" + e.ID + "/token", "/v1/exports/" + e.ID + "/pieces"} {
		n.do("GET", fmt.Sprint(url, "?offset=", len(file)+1), "").wantError(409, base.PastEnd, "past")
	}
	n.do("GET", fmt.Sprint(e.URL, "?offset=1&length=", len(file)), "").wantError(409, base.PastEnd, "follow")
	for _, query := range []string{"offset=-1", "offset=", "offset=1&offset=1", "ofset=1", "page_bytes=0", "offset=0&resume=x", "length=1&page_bytes=1"} {
		n.do("GET", e.URL+"?"+query, "").wantError(400, base.BadRequest, "")
	}
	pieces := decoded[struct{ Pieces []client.Piece }](n.do("GET", "/v1/exports/"+e.ID+"/pieces?offset=1", "").want(200)).Pieces
	if last := pieces[len(pieces)-1]; len(pieces) != 20 || last.Offset+last.Bytes != e.Bytes || last.Node == "" {
		t.Errorf("the pieces are %+v", pieces)
	}
}

func TestAnAnswerWithinOnePieceGivesItsDigest(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	e, file := n.export("csv"), n.data.File(base.CSV)
	pieces := decoded[struct{ Pieces []client.Piece }](n.do("GET", "/v1/exports/"+e.ID+"/pieces", "").want(200)).Pieces
	for _, p := range pieces[:3] { // the first is the header
		want, end := digest.OfPiece(base.CSV, file[p.Offset:][:p.Bytes]).String(), p.Offset+p.Bytes
		whole := fmt.Sprint(e.URL, "?offset=", p.Offset, "&length=", p.Bytes)
		n.do("GET", whole, "").want(200).wantHeader(digest.Header, want)
		n.do("GET", whole, "", "Accept-Encoding", "zstd", "Tidemark-Accept-Patches", "0").want(200).wantHeader(digest.Header, want)
		n.do("GET", e.URL, "", "Range", fmt.Sprint("bytes=", end-1, "-", end-1)).want(206).wantHeader(digest.Header, want)
		n.do("GET", e.URL, "", "Range", fmt.Sprint("bytes=", end-1, "-", end)).want(206).wantHeader(digest.Header, "")
	}
}

func TestARenderedPieceComesWithItsTextHash(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	for _, format := range []base.Format{base.NDJSON, base.CSV} {
		e := n.export(format.String())
		p := decoded[struct{ Pieces []client.Piece }](n.do("GET", "/v1/exports/"+e.ID+"/pieces", "").want(200)).Pieces[1]
		hashed := slices.Concat(n.data.File(format)[p.Offset:][:p.Bytes], must.Get(hex.DecodeString(p.Checksum)))
		whole, want := fmt.Sprint(e.URL, "?offset=", p.Offset, "&length=", p.Bytes), fmt.Sprintf("%x", xxh3.Hash128(hashed).Bytes())
		n.do("GET", whole, "").want(200).wantHeader(digest.TextHashHeader, want)
		n.do("GET", whole, "", "Accept-Encoding", "zstd", "Tidemark-Accept-Columns", "0").want(200).wantHeader(digest.TextHashHeader, want)
	}
}

func TestPagesAreAsManyWholeRowsAsFit(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	for _, format := range []base.Format{base.NDJSON, base.CSV} {
		e := n.export(format.String())
		for _, limit := range []int{1, 1500, 1 << 40} {
			query := ""
			for rows := n.data.Lines(format); len(rows) > 0; {
				var want []byte
				for len(rows) > 0 && (want == nil || len(want)+len(rows[0]) <= limit) {
					want, rows = append(want, rows[0]...), rows[1:]
				}
				page := n.do("GET", fmt.Sprint(e.URL, "?page_bytes=", limit, query), "").want(200).wantBody(want)
				token := page.header.Get("Tidemark-Resume-Token")
				if complete := page.header.Get("Tidemark-Complete") == "true"; complete != (len(rows) == 0) || complete != (token == "") {
					t.Fatalf("with %d rows to go, the headers are %v", len(rows), page.header)
				}
				query = "&resume=" + token
			}
		}
		n.do("GET", fmt.Sprint(e.URL, "?page_bytes=9&offset=", e.Bytes), "").want(200).wantBody(nil).wantHeader("Tidemark-Complete", "true")
	}
}

func TestAnyChangeToTheURLIsRefused(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	url := n.export("csv").URL
	for i := len(n.web.URL + signing.DownloadPrefix); i < len(url); i++ {
		n.do("GET", url[:i]+"A"+url[i+1:], "").wantError(403, base.Forbidden, "altered")
		n.do("DELETE", url[:i], "").wantError(403, base.Forbidden, "altered")
	}
}

func TestEndedExports(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	e := n.export("ndjson")
	path := "/v1/exports/" + e.ID
	n.do("POST", path+"/progress", fmt.Sprintf(`{"offset":%d}`, e.Bytes+1)).wantError(409, base.PastEnd, "past")
	n.do("POST", path+"/progress", `{"offset":5}`).want(204)
	n.as("").do("DELETE", e.URL, "").want(204)
	n.as("").do("DELETE", e.URL, "").want(204)
	n.do("DELETE", path, "").want(204)
	if got := decoded[client.Export](n.do("GET", path, "").want(200)); got.State != "released" || got.ConfirmedBytes != 5 {
		t.Errorf("got %+v", got)
	}
	n.do("HEAD", e.URL, "").want(410)
	for _, r := range []response{
		n.do("GET", e.URL, ""), n.do("GET", e.URL, "", "Range", fmt.Sprint("bytes=", e.Bytes, "-")),
		n.do("GET", path+"/token", ""), n.do("GET", path+"/pieces", ""), n.do("POST", path+"/progress", `{"offset":6}`),
	} {
		r.wantError(410, base.SnapshotExpired, "snapshot expired: it was released")
	}
	gone := decoded[client.Export](n.do("GET", "/v1/exports/gone", "").want(200))
	if r := n.do("GET", gone.URL, "").want(410); gone.State != "expired" || !bytes.Contains(r.body, []byte(`"reason":"idle"`)) {
		t.Errorf("got %+v and %s", gone, r.body)
	}
}

func TestRetryableErrorsCannotBeSavedAsTheFile(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	e := n.export("ndjson")
	check := func(status int, code base.Code) {
		n.do("GET", e.URL, "", "Accept", "*/*").want(status).wantBody(nil).wantHeader("Tidemark-Error", string(code)).wantHeader("Retry-After", "1")
		n.do("GET", e.URL, "", "Accept", "text/csv, application/json").wantError(status, code, "")
		n.do("GET", e.URL, "", "Range", "bytes=5-").wantError(status, code, "").wantHeader("Content-Range", "")
	}
	for range maxDownloadsPerExport {
		n.server.perExport.Take(meta.ExportID(e.ID))
	}
	check(429, base.Busy)
	n.do("GET", n.export("ndjson").URL, "").want(200)
	n.cluster.CutOff.Store(true)
	check(503, base.Unavailable)
}

func TestFailureInMidBodyAbortsTheConnection(t *testing.T) {
	t.Parallel()
	for _, encoding := range []string{"identity", "zstd"} {
		n := startNode(t, smallTable)
		n.data.Nodes[1].Lagging.Store(true) // so the download waits at the second range
		e := n.export("ndjson")
		body := n.open(t.Context(), e.URL, encoding)
		n.do("DELETE", e.URL, "").want(204)
		got, err := io.ReadAll(body)
		if err == nil || encoding == "identity" && !bytes.HasPrefix(n.data.File(base.NDJSON), got) {
			t.Errorf("%s: %d bytes, and the error %v", encoding, len(got), err)
		}
	}
}

func TestOnlyAClientThatReadsIsActive(t *testing.T) {
	quick.SkipUnlessLong(t)
	if runtime.GOOS != "linux" {
		t.Skip("other systems buffer the whole of this file")
	}
	t.Parallel()
	n := startNode(t, largeTable)
	e := n.export("ndjson")
	body := n.open(t.Context(), e.URL, "identity")
	active := func() bool { return len(n.cluster.TakeActivity()) > 0 }
	for range 2 {
		eventually(t, "a stalled client is idle", func() bool {
			time.Sleep(500 * time.Millisecond)
			return !active()
		})
		eventually(t, "a slow client is active", func() bool {
			if _, err := io.CopyN(io.Discard, body, 2048); err != nil {
				t.Fatal(err)
			}
			return active()
		})
	}
	n.do("DELETE", e.URL, "").want(204)
	eventually(t, "the stalled download was ended", func() bool { return n.server.downloads.Used() == 0 })
	if log := n.log.String(); !strings.Contains(log, "broken off") || strings.Contains(log, signing.DownloadPrefix) {
		t.Errorf("the log:\n%s", log)
	}
}

func TestPlainBytesNeverContinueACompressedBody(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	e, file := n.export("ndjson"), n.data.File(base.NDJSON)
	tag := `W/"` + e.ID + `-zstd"`
	for _, method := range []string{"GET", "HEAD"} {
		for _, query := range []string{"", "?offset=7", "?page_bytes=500"} {
			n.do(method, e.URL+query, "", "Accept-Encoding", "zstd").want(200).wantHeader("ETag", tag).
				wantHeader("Vary", "Accept-Encoding, Authorization, Tidemark-Accept-Patches, Tidemark-Accept-Columns")
		}
	}
	for _, validator := range []string{"If-Range", "If-Match"} {
		n.do("GET", e.URL, "", "Range", "bytes=9-", "Accept-Encoding", "zstd", validator, tag).wantError(412, base.PreconditionFailed, "uncompressed")
		n.do("GET", e.URL+"?offset=9", "", validator, tag).want(200).wantBody(file[9:])
	}
}

func TestNoAnswerMayBeCached(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	e := n.export("ndjson")
	n.do("DELETE", e.URL, "").want(204)
	for path, status := range map[string]int{e.URL: 410, "/v1/tables/ledger": 200, "/v1/tables/absent": 404, "/healthz": 200} {
		n.do("GET", path, "").want(status).wantHeader("Cache-Control", "no-store")
	}
}
