package api

import (
	"io"
	"net/http"
	"strconv"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/delta"
	"github.com/quarrytide/tidemark/internal/server/admission"
)

// maxQuestionBytes bounds the memory for the bodies of requests that compare pieces.
// They have a quota of their own, so that partners take no room from transactions.
const maxQuestionBytes = 128 << 20

// delta answers a client that compares one piece with its earlier copy.
func (s *server) delta(c *call) error {
	e, file, err := s.signedFile(c)
	if err == nil {
		err = onlyOfText(&e)
	}
	if err != nil {
		return err
	}
	if query, err := c.query("offset", "length"); err != nil {
		return err
	} else if len(query) != 2 || c.r.ContentLength < 0 {
		return base.Errorf(base.BadRequest, "a POST compares one piece with an earlier copy, and needs offset, length and Content-Length; use GET to download")
	}
	part, err := s.selectBytes(c, &e, e.Size.Bytes, "offset", "length")
	if err != nil {
		return err
	}
	has, err := columnsProgress(c)
	if err != nil {
		return err
	}
	leave, err := s.admitDownload(c.ctx(), &e)
	if err != nil {
		return err
	}
	defer leave()

	size := c.r.ContentLength
	if size > delta.MaxQuestionBytes {
		drain(c)
		return bodyTooLarge(delta.MaxQuestionBytes)
	}
	if !s.questionBytes.Take(size) {
		drain(c)
		return admission.ErrTooManyBytes
	}
	defer s.questionBytes.Give(size)
	question := make([]byte, size)
	if _, err := io.ReadFull(c.r.Body, question); err != nil {
		return base.Errorf(base.BadRequest, "the request's body did not arrive whole: %v", err)
	}

	ctx, gotBytes := untilFirstByte(c.ctx())
	defer gotBytes()
	var tag piece.Tag
	var length int
	body := newDownloadBody(c, func() {
		gotBytes()
		c.w.Header().Set("Content-Length", strconv.Itoa(length))
		if length > 0 {
			c.w.Header().Set(piece.ColumnsHeader, tag.String())
		}
		// A piece takes three replies, so they do without the headers of a download.
		c.w.Header().Set("Content-Type", "application/octet-stream")
		c.w.Header().Set("Tidemark-Checksum", checksumText(e.Size))
		c.w.WriteHeader(http.StatusOK)
	})
	announce := func(of piece.Tag, bytes int) { tag, length = of, bytes }
	return s.endDownload(&e, body, file.SendDelta(ctx, body, part.start, part.end, exporterShown(c, &e), question, has, announce))
}
