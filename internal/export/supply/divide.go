package supply

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/sorted"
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
	if section.Totals.Rows == 0 { // its ranges may have been retired
		return []base.Extent{section}, nil
	}
	extents, err := l.source.Pieces(ctx, at.TS, section)
	for i := 0; i < len(extents) && err == nil; i++ {
		var parts []base.Extent
		parts, err = l.Divide(ctx, at.TS, extents[i])
		pieces = append(pieces, parts...)
	}
	return pieces, err
}

// Divide returns pieces of the usual size that tile an extent of an instant. The result depends only on the instant's rows, so all nodes agree on it.
// It scans the extent if that is too long for a piece, as one can be in an instant that was pinned in disk format 1 or 2, during a bulk load.
func (s *Supplier) Divide(ctx context.Context, ts base.Timestamp, whole base.Extent) ([]base.Extent, error) {
	if whole.Totals.In[base.NDJSON].Bytes <= piece.MaxBytes {
		return []base.Extent{whole}, nil
	}
	ctx, end := s.detach(ctx, piece.Request{TS: ts, Span: whole.Span})
	defer end()
	return s.recount(ctx, ts, whole, whole.Revision, math.MaxInt64)
}

// mostAddedCells is about how many cells added columns may give the rows of a piece that has been divided for them.
const mostAddedCells = 1 << 20

// piecesToSort returns the pieces of a section at one of a recipe's instants, for work that a request has asked for.
//
// Their totals bound the memory that their rows take. The write path's do not, if it counted them before many columns
// were added, since each of those adds a cell to every row. That holds for the earlier rows of changes too. Such a piece is divided.
func (s *Supplier) piecesToSort(ctx context.Context, req piece.Request, recipe *Recipe, instant int, section base.Extent) (*layout.Tiling, error) {
	ts, table := [...]base.Timestamp{earlier: recipe.since, later: req.TS}[instant], recipe.tables[instant]
	at := layout.Instant{TS: ts, Table: section.Span.Start.Table()}
	listed, err := s.layouts.Pieces(ctx, at, section)
	added := func(p base.Extent) int64 {
		return int64(recipe.Source().Places().Width() - table.At(p.Revision).Places().Width())
	}
	outgrown := func(p base.Extent) bool { return 2*added(p)*p.Totals.Rows > sorted.Weight(p.Totals) }
	if err != nil || recipe.Source().Revision() == 0 || !slices.ContainsFunc(listed.Extents(), outgrown) {
		return listed, err
	}
	return s.layouts.Recounted(ctx, at, section.Span, recipe.Source().Revision(), func(ctx context.Context) (all []base.Extent, err error) {
		ctx, end := s.detach(ctx, req)
		defer end()
		for _, p := range listed.Extents() {
			pieces := []base.Extent{p}
			if outgrown(p) {
				if pieces, err = s.recount(ctx, ts, p, table.Revision(), mostAddedCells/added(p)); err != nil {
					return nil, err
				}
			}
			all = append(all, pieces...)
		}
		return all, nil
	})
}

// recount scans an extent, checks its rows against its totals, and cuts it into pieces of about mostRows at most, whose totals are of the instant's revision.
func (s *Supplier) recount(ctx context.Context, ts base.Timestamp, whole base.Extent, revision base.Revision, mostRows int64) ([]base.Extent, error) {
	req := piece.Request{
		TS: ts, Format: base.NDJSON, Span: whole.Span, From: whole.Span.Start, Divide: true,
		Want: piece.Tally{Rows: whole.Totals.Rows, Size: whole.Totals.In[base.NDJSON]}, Revision: whole.Revision, Unconverted: whole.Revision != revision,
	}
	for ; req.Round < scanRounds; req.Round++ {
		pieces, got, err := s.divide(ctx, req, mostRows)
		if err != nil {
			return nil, err
		}
		if got == req.Want && (req.Unconverted || layout.Sum(pieces) == whole.Totals) {
			for i := range pieces {
				pieces[i].Revision = revision
			}
			return pieces, nil
		}
		s.metrics.Mismatches.Inc()
	}
	return nil, fmt.Errorf("the rows from key %x do not match their totals", whole.Span.Start)
}

// divide joins the answers of the ranges that hold the keys, so that where those meet makes no difference. got is counted as req.Want is.
func (s *Supplier) divide(ctx context.Context, req piece.Request, mostRows int64) (_ []base.Extent, got piece.Tally, _ error) {
	pieces, start := []base.Extent{{Span: req.Span}}, int64(0) // start is the last piece's offset
	for req.Unfinished() {
		part, _, err := s.renderAnywhere(ctx, req, new(piece.Buffer))
		if err != nil {
			return nil, got, err
		}
		at := req.Done.Size.Bytes
		for _, run := range part.Runs {
			if piece.Parts(start, at) || pieces[len(pieces)-1].Totals.Rows >= mostRows {
				pieces[len(pieces)-1].Span.End = run.Span.Start
				pieces, start = append(pieces, base.Extent{Span: base.Span{Start: run.Span.Start, End: req.Span.End}}), at
			}
			pieces[len(pieces)-1].Totals.Add(run.Totals)
			at += run.Totals.In[base.NDJSON].Bytes
		}
		got.Add(part.Tally)
		req.From, req.Done = part.End, piece.Tally{Rows: got.Rows, Size: base.Size{Bytes: at}}
	}
	return pieces, got, nil
}
