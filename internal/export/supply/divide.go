package supply

import (
	"context"
	"fmt"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/piece"
)

// scanRounds is how many choices of replicas are tried for one whose rows match their totals.
const scanRounds = 4

// listing is the supplier's [layout.Source]. It lists no piece of a table that is over [piece.MaxBytes].
type listing struct{ *Supplier }

func (l listing) Sections(ctx context.Context, at layout.Instant) ([]base.Extent, error) {
	return l.source.Sections(ctx, at)
}

func (l listing) Pieces(ctx context.Context, at layout.Instant, section base.Extent) (pieces []base.Extent, err error) {
	if at.Recipe != "" {
		return l.measuredPieces(ctx, at, section)
	}
	extents, err := l.source.Pieces(ctx, at.TS, section.Span)
	for i := 0; i < len(extents) && err == nil; i++ {
		var parts []base.Extent
		parts, err = l.Divide(ctx, at.TS, extents[i])
		pieces = append(pieces, parts...)
	}
	return pieces, err
}

// Divide returns pieces of the usual size that tile an extent of an instant. The result depends only on the instant's rows, so all nodes agree on it.
// It scans the extent if that is too long for a piece, as one can be in an instant that was pinned in disk format 1 or 2, during a bulk load.
func (s *Supplier) Divide(ctx context.Context, ts base.Timestamp, whole base.Extent) (pieces []base.Extent, err error) {
	want := piece.Tally{Rows: whole.Totals.Rows, Size: whole.Totals.In[base.NDJSON]}
	if want.Size.Bytes <= piece.MaxBytes {
		return []base.Extent{whole}, nil
	}
	req := piece.Request{TS: ts, Format: base.NDJSON, Span: whole.Span, Want: want, From: whole.Span.Start, Divide: true}
	ctx, end := s.detach(ctx, req)
	defer end()
	for ; req.Round < scanRounds; req.Round++ {
		if pieces, err = s.divide(ctx, req); err != nil {
			return nil, err
		}
		var sum base.Totals
		for _, p := range pieces {
			sum.Add(p.Totals)
		}
		if sum == whole.Totals {
			return pieces, nil
		}
		s.metrics.Mismatches.Inc()
	}
	return nil, fmt.Errorf("the rows from key %x do not match their totals", whole.Span.Start)
}

// divide joins the answers of the ranges that hold the keys, so that where those meet makes no difference.
func (s *Supplier) divide(ctx context.Context, req piece.Request) ([]base.Extent, error) {
	pieces, start := []base.Extent{{Span: req.Span}}, int64(0) // start is the last piece's offset
	for req.Unfinished() {
		part, _, err := s.renderAnywhere(ctx, req, new(piece.Buffer))
		if err != nil {
			return nil, err
		}
		at := req.Done.Size.Bytes
		for _, run := range part.Runs {
			if piece.Parts(start, at) {
				pieces[len(pieces)-1].Span.End = run.Span.Start
				pieces, start = append(pieces, base.Extent{Span: base.Span{Start: run.Span.Start, End: req.Span.End}}), at
			}
			pieces[len(pieces)-1].Totals.Add(run.Totals)
			at += run.Totals.In[base.NDJSON].Bytes
		}
		req.From = part.End
		req.Done.Add(part.Tally)
	}
	return pieces, nil
}
