package api

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"net/http"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/server/input"
	"github.com/quarrytide/tidemark/internal/server/signing"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	mostListedParts = 1000
	// leastPollPause is for a listing that waits for its export to be measured.
	leastPollPause = 20 * time.Millisecond
)

func (s *server) listParts(c *call) error {
	e, err := s.ownExport(c)
	if err != nil {
		return err
	}
	if e.Encoder == "" {
		return base.Errorf(base.BadRequest, `export %s is plain text, which has no parts: download its url, or ask for "format": "parquet"`, e.ID)
	}
	for began := time.Now(); e.Ended == "" && e.Unmeasured() && time.Since(began) < export.NextPartWait; {
		if err := wait.For(c.ctx(), leastPollPause+time.Since(began)/4); err != nil {
			return err
		}
		if e, err = s.ownExport(c); err != nil {
			return err
		}
	}
	file, err := s.open(&e)
	if err != nil {
		return err
	}
	return s.replyParts(c, &e, file)
}

func (s *server) replyParts(c *call, e *meta.Export, file *export.File) error {
	query, err := c.query("after", "limit")
	if err != nil {
		return err
	}
	limit, err := input.CountIn(query, "limit", mostListedParts)
	if err != nil {
		return err
	} else if limit == 0 {
		return base.Errorf(base.BadRequest, "limit must be at least 1")
	}
	from := 0
	if after := query.Get("after"); after != "" {
		number, ok := e.PartNumber(after)
		if !ok {
			return base.Errorf(base.BadRequest, "after must be the name of one of this export's parts, not %.100q", after)
		}
		from = number + 1
	}
	parts, err := file.Parts(c.ctx(), from, int(min(limit, mostListedParts)))
	if err != nil {
		return err
	}
	page := client.PartsPage{Parts: make([]client.Part, len(parts))}
	for i, p := range parts {
		if page.Parts[i], err = s.describePart(c, e, file, p); err != nil {
			return err
		}
		page.Next = page.Parts[i].Name
		if p.IsLast() {
			page.Next = ""
		}
	}
	if name := c.r.PathValue("name"); name != "" { // at a download URL
		c.key = ownerOf(e)
		setDownloadHeaders(c.w.Header(), object{name: name, contentType: "application/json", etag: `W/"` + string(e.ID) + `-parts"`})
		c.w.Header().Set("Accept-Ranges", "none")
		c.w.Header().Set("Tidemark-Checksum", checksumText(e.Size))
	}
	return s.replyLong(c, len(parts), func() any { return page })
}

func (s *server) describePart(c *call, e *meta.Export, file *export.File, p export.ListedPart) (d client.Part, err error) {
	d = client.Part{Name: e.PartName(p.Number), Rows: p.Totals.Rows, Bytes: p.Bytes, Offset: p.Offset, SHA256: hex.EncodeToString(p.SHA256[:])}
	d.URL = cmp.Or(p.Home.PartnerURL(), partnerURL(c.view, s.Cluster.Self())) + s.signer.PathOf(e.ID, c.holder(), d.Name)
	if d.Rows == 0 {
		return d, nil
	}
	if d.FirstKey, err = file.Table().AppendKeyJSON(nil, []byte(p.First[piece.TableKeyLen:])); err == nil {
		d.LastKey, err = file.Table().AppendKeyJSON(nil, []byte(p.Last[piece.TableKeyLen:]))
	}
	return d, err
}

func partETag(p export.ListedPart) string { return fmt.Sprintf(`"%x"`, p.SHA256) }

// object is a stretch of an export's file that is downloaded under a name of its own.
type object struct {
	name, contentType, etag string
	offset, bytes           int64
}

// downloadEncoded answers a download URL of an export with an encoder. That of a Parquet export itself lists its parts.
func (s *server) downloadEncoded(c *call, e *meta.Export, file *export.File) error {
	name, contentType := c.r.PathValue("name"), "application/zstd"
	if e.Encoder.IsParquet() {
		contentType = "application/vnd.apache.parquet"
	}
	number, isPart := e.PartNumber(name)
	switch {
	case name != signing.FileName(e):
	case e.Encoder.IsParquet():
		return s.replyParts(c, e, file)
	case e.Preparing():
		return e.StillPreparing()
	default:
		return s.sendObject(c, e, file, object{name, contentType, etag(e, plain), 0, e.Size.Bytes})
	}
	found, err := file.Parts(c.ctx(), max(number, 0), 1)
	if err != nil {
		return err
	} else if !isPart || len(found) == 0 {
		return base.Errorf(base.NotFound, "export %s has no part %.100q", e.ID, name)
	}
	return s.sendObject(c, e, file, object{name, contentType, partETag(found[0]), found[0].Offset, found[0].Bytes})
}

func (s *server) sendObject(c *call, e *meta.Export, file *export.File, o object) error {
	if err := checkTags(c.r.Header, "this file", o.etag); err != nil {
		return err
	}
	asked, err := s.selectBytes(c, e, o.bytes, "offset", "length")
	if err != nil {
		return err
	}
	writeHead := func() {
		setDownloadHeaders(c.w.Header(), o)
		c.w.Header().Set("Tidemark-Checksum", checksumText(e.Size))
		asked.writeHeader(c.w, o.bytes, true)
	}
	if c.r.Method != http.MethodHead {
		return s.sendBytes(c, e, file, o.offset+asked.start, o.offset+asked.end, writeHead)
	}
	if err = file.Readable(c.ctx(), o.offset+asked.start); err == nil {
		writeHead()
	}
	return err
}

// sendBytes answers with a stretch of a file, as it is. It calls writeHead just before the first byte, and aborts the connection if it fails after that.
func (s *server) sendBytes(c *call, e *meta.Export, file *export.File, start, end int64, writeHead func()) error {
	leave, err := s.admitDownload(c.ctx(), e)
	if err != nil {
		return err
	}
	defer leave()
	ctx, gotBytes := untilFirstByte(c.ctx())
	defer gotBytes()
	body := newDownloadBody(c, func() { gotBytes(); writeHead() })
	return s.endDownload(e, body, file.Send(ctx, body, start, end, false))
}

// onlyOfText refuses what makes sense only in a file of plain text.
func onlyOfText(e *meta.Export) error {
	if e.Encoder == "" {
		return nil
	}
	return base.Errorf(base.BadRequest, "export %s is %s, and only ndjson and csv have pieces and tokens: resume it with a Range header", e.ID, e.FormatName())
}
