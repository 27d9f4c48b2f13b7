package api

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var threeParts = exporttest.Options{Nodes: 1, Replicas: 1, Rows: 300, RowsPerPiece: 100, CacheBytes: 1 << 30, SegmentBytes: 1}

func (n *node) encoded(like client.Export, encoder base.Encoder) client.Export {
	id := n.data.Encode(meta.ExportID(like.ID), encoder).ID
	eventually(n.t.(*testing.T), "the parts have been made", func() bool { return n.data.Prepared(id) })
	return decoded[client.Export](n.do("GET", "/v1/exports/"+string(id), "").want(200))
}

func TestPartsAreListedInPages(t *testing.T) {
	t.Parallel()
	n := startNode(t, threeParts)
	text := n.export("ndjson")
	e := n.encoded(text, base.Parquet)
	path := "/v1/exports/" + e.ID + "/parts"
	all := decoded[client.PartsPage](n.do("GET", path, "").want(200))
	must.Equal(t, "the export and its list", []any{e.Format, e.Parts, len(all.Parts), all.Next}, []any{"parquet", 3, 3, ""})
	must.Equal(t, "the second part's keys", fmt.Sprintf("%s %s", all.Parts[1].FirstKey, all.Parts[1].LastKey), `{"id":100} {"id":199}`)
	for query, want := range map[string]client.PartsPage{
		"?limit=2":                    {Parts: all.Parts[:2], Next: all.Parts[1].Name},
		"?after=" + all.Parts[1].Name: {Parts: all.Parts[2:]},
		"?after=" + all.Parts[2].Name: {Parts: []client.Part{}},
	} {
		must.Equal(t, query, decoded[client.PartsPage](n.do("GET", path+query, "").want(200)), want)
		must.Equal(t, query+" at the export's URL", decoded[client.PartsPage](n.as("").do("GET", e.URL+query, "").want(200)), want)
	}
	n.do("GET", path+"?after=part-1", "").wantError(400, base.BadRequest, "one of this export's parts")
	n.do("GET", path+"?limit=0", "").wantError(400, base.BadRequest, "at least 1")
	n.do("GET", "/v1/exports/"+text.ID+"/parts", "").wantError(400, base.BadRequest, "has no parts")
	for _, other := range []string{"/pieces", "/token"} {
		n.do("GET", "/v1/exports/"+e.ID+other, "").wantError(400, base.BadRequest, "Range header")
	}
	n.do("POST", e.URL+"?offset=0&length=1", "").wantError(400, base.BadRequest, "Range header")
	n.withNewKey(`{"name":"other","role":"partner","tables":["ledger"]}`).do("GET", path, "").wantError(404, base.ExportNotFound, "no export")
}

func TestAPartsURLOpensJustThatPart(t *testing.T) {
	t.Parallel()
	n := startNode(t, threeParts)
	e := n.encoded(n.export("ndjson"), base.Parquet)
	parts := decoded[client.PartsPage](n.do("GET", e.URL, "").want(200)).Parts
	p, anyone := parts[1], n.as("")
	file := anyone.do("GET", p.URL, "", "Accept-Encoding", "zstd").want(200).wantHeader("ETag", `"`+p.SHA256+`"`).body
	must.Equal(t, "its hash", fmt.Sprintf("%x", sha256.Sum256(file)), p.SHA256)
	anyone.do("HEAD", p.URL, "").want(200).wantHeader("Content-Length", fmt.Sprint(p.Bytes))
	anyone.do("GET", p.URL, "", "Range", "bytes=-4").want(206).wantBody([]byte("PAR1"))
	anyone.do("GET", p.URL, "", "Range", "bytes=9-99999999", "If-Range", `"`+p.SHA256+`"`).want(206).wantBody(file[9:]).
		wantHeader("Content-Range", fmt.Sprintf("bytes 9-%d/%d", p.Bytes-1, p.Bytes))
	anyone.do("GET", p.URL, "", "Range", fmt.Sprintf("bytes=%d-", p.Bytes)).want(416).wantHeader("Content-Range", fmt.Sprint("bytes */", p.Bytes))
	anyone.do("GET", fmt.Sprint(p.URL, "?offset=1&length=", p.Bytes), "").wantError(409, base.PastEnd, "bytes follow")
	for _, validator := range []string{"If-Range", "If-Match"} {
		anyone.do("GET", p.URL, "", "Range", "bytes=1-", validator, `"`+parts[0].SHA256+`"`).wantError(412, base.PreconditionFailed, validator)
	}
	anyone.do("GET", strings.Replace(p.URL, p.Name, parts[0].Name, 1), "").wantError(403, base.Forbidden, "altered")
	anyone.do("DELETE", p.URL, "").wantError(403, base.Forbidden, "cannot end its export")
	n.data.ChangeExport(meta.ExportID(e.ID), func(e *meta.Export) { e.Ended = base.EndLease })
	for _, target := range []string{p.URL, e.URL, "/v1/exports/" + e.ID + "/parts"} {
		n.do("GET", target, "").wantError(410, base.SnapshotExpired, "lease")
	}
}

func TestACompressedExportIsOneFileThatResumesAcrossItsParts(t *testing.T) {
	t.Parallel()
	n := startNode(t, threeParts)
	e := n.encoded(n.export("csv"), base.Zstd)
	file := n.do("GET", e.URL, "", "Accept-Encoding", "zstd").want(200).wantHeader("Content-Length", fmt.Sprint(e.Bytes)).wantHeader("Content-Encoding", "").
		wantHeader("Content-Disposition", "attachment; filename=ledger-"+e.ID+".csv.zst").wantHeader("Tidemark-Checksum", e.Checksum).body
	must.Equal(t, "its text", string(must.Get(zstd.DecodeTo(nil, file))), string(n.data.File(base.CSV)))
	for _, p := range decoded[client.PartsPage](n.do("GET", "/v1/exports/"+e.ID+"/parts", "").want(200)).Parts {
		end := p.Offset + p.Bytes
		must.Equal(t, "a part's hash", fmt.Sprintf("%x", sha256.Sum256(file[p.Offset:end])), p.SHA256)
		n.do("GET", e.URL, "", "Range", fmt.Sprintf("bytes=%d-", end-1)).want(206).wantBody(file[end-1:])
		n.do("GET", fmt.Sprint(e.URL, "?offset=", end), "").want(200).wantBody(file[end:])
	}
}

func TestALongListOfPartsNeedsNoKeyAtTheExportsURL(t *testing.T) {
	t.Parallel()
	o := threeParts
	o.Rows, o.RowsPerPiece = mostListedParts+1, 1
	n := startNode(t, o)
	page := decoded[client.PartsPage](n.as("").do("GET", n.encoded(n.export("ndjson"), base.Parquet).URL+"?limit=5000", "").want(200))
	must.Equal(t, "the first page", []any{len(page.Parts), page.Next}, []any{mostListedParts, page.Parts[mostListedParts-1].Name})
}
