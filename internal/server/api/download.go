package api

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/server/input"
	"github.com/quarrytide/tidemark/internal/server/signing"
)

var contentTypes = [...]string{base.NDJSON: "application/x-ndjson", base.CSV: "text/csv; charset=utf-8"}

// selection is the part of an export that a request asks for.
type selection struct {
	start, end int64
	ranged     bool  // by a Range header
	pageBytes  int64 // if not zero, end is yet to be found
}

func (s *server) deleteByURL(c *call) error {
	e, err := s.signedExport(c)
	if e.Ended != "" && base.CodeOf(err) == base.SnapshotExpired { // its secret has ended too, so it has no word on the delivery
		return c.replyDone(nil)
	}
	if err != nil {
		return err
	}
	if _, isPart := e.PartNumber(c.r.PathValue("name")); isPart {
		return base.Errorf(base.Forbidden, "a part's URL cannot end its export: delete the export's own url")
	}
	return s.release(c, &e)
}

func (s *server) download(c *call) error {
	e, file, err := s.signedFile(c)
	if err != nil {
		return err
	}
	if e.Encoder != "" {
		return s.downloadEncoded(c, &e, file)
	}
	if err := checkValidators(c.r.Header, &e); err != nil {
		return err
	}
	if c.r.URL.Query().Has(piece.BatchParameter) {
		return s.sendBatch(c, &e, file)
	}
	part, err := s.selectBytes(c, &e, e.Size.Bytes, "offset", "resume", "length", "page_bytes")
	if err != nil {
		return err
	}
	as := plain
	if !part.ranged && takesZstd(c.r) {
		as = compressed
	}
	if c.r.Method == http.MethodHead {
		if err := file.Readable(c.ctx(), part.start); err != nil {
			return err
		}
		writeHead(c.w, &e, part, as)
		return nil
	}
	leave, err := s.admitDownload(c.ctx(), &e)
	if err != nil {
		return err
	}
	defer leave()
	return s.send(c, &e, file, part, as)
}

// takesZstd reports whether a body may be compressed. In HTTP/1.0, which nginx speaks to nodes by default, an aborted
// body of unknown length looks whole. So there it goes only to a client that takes patches, and so checks each piece.
func takesZstd(r *http.Request) bool {
	return accepts(r.Header, "Accept-Encoding", "zstd") && (r.ProtoAtLeast(1, 1) || r.Header.Get(patch.AcceptHeader) != "")
}

func (s *server) send(c *call, e *meta.Export, file *export.File, part selection, as encoding) error {
	ctx, gotBytes := untilFirstByte(c.ctx())
	defer gotBytes()
	var next [2]string // the header that follows a page
	if part.pageBytes > 0 {
		end, err := file.PageEnd(ctx, part.start, part.pageBytes)
		if err != nil {
			return err
		}
		part.end, part.pageBytes = end.Offset, 0
		next = [2]string{"Tidemark-Complete", "true"}
		if part.end < file.Size() {
			next = [2]string{"Tidemark-Resume-Token", s.signer.Token(e, end)}
		}
	}
	accept, err := acceptOf(c, e)
	if err != nil {
		return err
	}
	var sent export.Encoding
	body := newDownloadBody(c, func() {
		gotBytes()
		if sent.Shape.Patched() {
			c.w.Header().Set(patch.ShapeHeader, sent.Shape.String())
			as = patched
		}
		if sent.Columns.Bytes > 0 {
			c.w.Header().Set(piece.ColumnsHeader, sent.Columns.String())
			as = columnar
		}
		if sent.Bytes > 0 {
			c.w.Header().Set("Content-Length", strconv.FormatInt(sent.Bytes, 10))
		}
		if next[0] != "" {
			c.w.Header().Set(next[0], next[1])
		}
		writeHead(c.w, e, part, as)
	})
	if accept != nil && as == compressed && next[0] == "" {
		accept.Announce = func(encoding export.Encoding) { sent = encoding }
		err = file.SendPiece(ctx, body, part.start, part.end, *accept)
	} else {
		err = file.Send(ctx, body, part.start, part.end, as == compressed)
	}
	return s.endDownload(e, body, err)
}

// endDownload finishes a response whose sending has ended with err.
func (s *server) endDownload(e *meta.Export, body *downloadBody, err error) error {
	switch {
	case err == nil:
		body.begin()
	case body.begun:
		// A response that ended cleanly here could pass for the whole file.
		s.metrics.aborts.Inc()
		s.Logger.Debug("download broken off", "export", e.ID, "error", err)
		panic(http.ErrAbortHandler)
	}
	return err
}

// columnsProgress returns how much of an earlier answer the client says that it has.
func columnsProgress(c *call) (piece.Progress, error) {
	has, err := piece.ParseProgress(cmp.Or(c.r.Header.Get(piece.AcceptColumnsHeader), "0"))
	if err != nil {
		return has, base.Errorf(base.BadRequest, "%s: %v", piece.AcceptColumnsHeader, err)
	}
	return has, nil
}

// acceptOf returns nil unless the client takes columns or patches. It is given patches only if it shows a key
// that could have made the export, because they show rows of other instants, and the URL by itself opens only one.
func acceptOf(c *call, e *meta.Export) (_ *export.Accept, err error) {
	var accept export.Accept
	if c.r.Header.Get(piece.AcceptColumnsHeader) != "" {
		has, err := columnsProgress(c)
		if err != nil {
			return nil, err
		}
		accept.Columns = &has
		if given := c.r.Header.Get(piece.ColumnsEndHeader); given != "" {
			if accept.ColumnsEnd, err = strconv.ParseInt(given, 10, 64); err != nil || accept.ColumnsEnd <= has.Bytes || accept.ColumnsEnd > has.Of.Bytes {
				return nil, base.Errorf(base.BadRequest, "%s must be a later place in the columns that %s resumes, not %.100q", piece.ColumnsEndHeader, piece.AcceptColumnsHeader, given)
			}
		}
	}
	if given := c.r.Header.Get(patch.AcceptHeader); given != "" {
		if accept.Stack, err = patch.ParseProgress(given); err != nil {
			return nil, base.Errorf(base.BadRequest, "%s: %v", patch.AcceptHeader, err)
		}
		accept.Key = exporterShown(c, e)
	}
	if accept.Key == 0 && accept.Columns == nil {
		return nil, nil
	}
	return &accept, nil
}

// exporterShown returns the request's key if that could have made the export, or else zero.
func exporterShown(c *call, e *meta.Export) meta.KeyID {
	if key := c.view.Key(sha256.Sum256([]byte(bearer(c.r)))); key != nil && maySee(key, e) && key.MayUse(e.TableName) {
		return key.ID
	}
	return 0
}

// selectBytes returns what a request asks for of a file of some size, by a Range header or by the parameters that the file takes.
func (s *server) selectBytes(c *call, e *meta.Export, size int64, parameters ...string) (part selection, err error) {
	query, err := c.query(parameters...)
	if err != nil {
		return part, err
	}
	ranges := c.r.Header.Values("Range")
	switch {
	case len(ranges) > 0 && len(query) > 0:
		return part, base.Errorf(base.BadRequest, "a Range header cannot be combined with parameters")
	case len(ranges) > 0:
		part.ranged = true
		part.start, part.end, err = input.ParseRange(strings.Join(ranges, ","), size)
		if base.CodeOf(err) == base.RangeNotSatisfiable {
			c.w.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", size))
		}
		return part, err
	case query.Has("offset") && query.Has("resume"):
		return part, base.Errorf(base.BadRequest, "give offset or resume, not both")
	case query.Has("length") && query.Has("page_bytes"):
		return part, base.Errorf(base.BadRequest, "give length or page_bytes, not both")
	}
	if part.start, err = s.startIn(query, e, size); err != nil {
		return part, err
	}
	rest := size - part.start
	length, err := input.CountIn(query, "length", rest)
	if err != nil {
		return part, err
	}
	if length > rest {
		return part, base.Errorf(base.PastEnd, "only %d bytes follow offset %d in this export, not %d", rest, part.start, length)
	}
	pageBytes, err := input.CountIn(query, "page_bytes", 0)
	if err == nil && pageBytes == 0 && query.Has("page_bytes") {
		err = base.Errorf(base.BadRequest, "page_bytes must be at least 1")
	}
	part.end, part.pageBytes = part.start+length, min(pageBytes, maxPageBytes)
	return part, err
}

func (s *server) startIn(query url.Values, e *meta.Export, size int64) (int64, error) {
	if query.Has("resume") {
		at, err := s.signer.ParseToken(e, query.Get("resume"))
		return at.Offset, err
	}
	offset, err := input.CountIn(query, "offset", 0)
	if err != nil {
		return 0, err
	}
	return offset, input.CheckOffset(offset, size)
}

func writeHead(w http.ResponseWriter, e *meta.Export, part selection, as encoding) {
	h := w.Header()
	setDownloadHeaders(h, object{name: signing.FileName(e), contentType: contentTypes[e.Format], etag: etag(e, as)})
	h.Set("Vary", "Accept-Encoding, Authorization, "+patch.AcceptHeader+", "+piece.AcceptColumnsHeader)
	h.Set("Tidemark-Checksum", checksumText(e.Size))
	if as == columnar {
		h.Set("Content-Type", "application/octet-stream")
	} else if as != plain {
		h.Set("Content-Encoding", "zstd")
	}
	part.writeHeader(w, e.Size.Bytes, as == plain && part.pageBytes == 0)
}

func setDownloadHeaders(h http.Header, o object) {
	h.Set("Content-Type", o.contentType)
	h.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": o.name}))
	h.Set("Accept-Ranges", "bytes")
	h.Set("Cache-Control", "no-store, no-transform")
	h.Set("X-Accel-Buffering", "no") // nginx would spool a gigabyte, and the export would look idle while a partner reads that
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("ETag", o.etag)
}

// writeHeader begins the answer that has the selected bytes of a file of some size.
func (part selection) writeHeader(w http.ResponseWriter, size int64, lengthKnown bool) {
	if lengthKnown {
		w.Header().Set("Content-Length", strconv.FormatInt(part.end-part.start, 10))
	}
	if part.ranged {
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", part.start, part.end-1, size))
		w.WriteHeader(http.StatusPartialContent)
		return
	}
	w.WriteHeader(http.StatusOK)
}
