package render

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/formattest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func FuzzUnevenPieces(f *testing.F) {
	formattest.Fuzz(f, 12, func(t *testing.T, s formattest.Sample) {
		n, log, replica := newRenderer(t), new(bytes.Buffer), copies{rows: s.Rows}
		n.log = slog.New(slog.NewTextHandler(log, nil))
		for _, format := range formattest.Formats {
			text, decoder := s.Text(format), columns.NewDecoder(s.Table, format)
			all := piece.Tally{Rows: int64(len(s.Rows)), Size: base.Size{Bytes: int64(len(text)), Checksum: schema.Checksum(text)}}
			wantText := func(frames piece.Frames) {
				must.Do(frames.Check(all.Size.Bytes))
				formattest.Same(t, "the text", must.Get(n.codec.AppendText(nil, frames, all.Size.Bytes, decoder)), text)
			}
			var out piece.Buffer
			for _, asColumns := range []bool{false, true} {
				out.Frames, out.Index = out.Frames[:0], out.Index[:0]
				res := must.Get(n.newJob(s.Table, piece.Request{Format: format, Span: replica.Span(), Columns: asColumns, Want: all}, &out).run(t.Context(), replica))
				wantText(out.Frames)
				must.Equal(t, "the tally and the digest", []any{res.Tally, must.Get(DigestOf(out.Index, int64(len(out.Index))))}, []any{all, digest.OfPiece(format, text)})
			}
		}
		must.Equal(t, "the faults of the encoder", log.String(), "")
	})
}
