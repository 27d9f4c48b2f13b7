package api

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/server/input"
)

// sendBatch answers a request for several pieces.
func (s *server) sendBatch(c *call, e *meta.Export, file *export.File) error {
	offsets, err := batchOffsets(c, file.Size())
	if err != nil {
		return err
	}
	accept, err := acceptOf(c, e)
	if err != nil {
		return err
	}
	if accept == nil || accept.Columns == nil || accept.Columns.Bytes+accept.Stack.Bytes > 0 || c.r.Method == http.MethodHead || c.r.Header.Get("Range") != "" {
		return base.Errorf(base.BadRequest, "%s needs GET and %s: 0, and cannot be resumed; ask for a piece that was cut by itself", piece.BatchParameter, piece.AcceptColumnsHeader)
	}
	leave, err := s.admitDownload(c.ctx(), e)
	if err != nil {
		return err
	}
	defer leave()

	ctx, gotBytes := untilFirstByte(c.ctx())
	defer gotBytes()
	var length int64
	body := newDownloadBody(c, func() {
		gotBytes()
		c.w.Header().Set("Content-Length", strconv.FormatInt(length, 10))
		writeHead(c.w, e, selection{}, columnar)
	})
	return s.endDownload(e, body, file.SendBatch(ctx, body, offsets, accept.Key, func(bytes int64) { length = bytes }))
}

func batchOffsets(c *call, size int64) (offsets []int64, _ error) {
	const name = piece.BatchParameter
	query, err := c.query(name)
	if err != nil {
		return nil, err
	}
	for text := range strings.SplitSeq(query.Get(name), ",") {
		offset, err := input.CountIn(url.Values{name: {text}}, name, 0)
		switch {
		case err != nil:
			return nil, err
		case len(offsets) == piece.MaxBatch || len(offsets) > 0 && offset <= offsets[len(offsets)-1]:
			return nil, base.Errorf(base.BadRequest, "%s takes up to %d offsets, in ascending order", name, piece.MaxBatch)
		case offset >= size:
			return nil, base.Errorf(base.PastEnd, "no piece starts at offset %d, since this export has %d bytes", offset, size)
		}
		offsets = append(offsets, offset)
	}
	return offsets, nil
}
