package supply

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Voters are slow to stand in for a lost observer, and have live traffic. So rows that they have sent for a sorted batch are read back from that, and not fetched again.

// keptPlaces bounds the pieces whose places in sorted batches a node remembers. They are about a terabyte of rows.
const keptPlaces = 256 << 10

// pieceAt names the rows of a table's piece.
type pieceAt struct {
	ts   base.Timestamp
	span base.Span
}

// rowNumbers is the numbers that a piece's rows have in a sorted batch.
type rowNumbers struct {
	sortedID
	first, end int64
}

// notePlaces remembers where a batch's pieces are once it is sorted.
func (s *Supplier) notePlaces(in sortedID, from batch) {
	for p := range from.pieces {
		first, end := from.numbers(p.Span)
		s.places.Add(pieceAt{in.ts, p.Span}, rowNumbers{in, first, end})
	}
}

// askSortedBatch answers a request for a replica from a sorted batch at its section's home, if the best replica is a voter and that home has one.
func (s *Supplier) askSortedBatch(ctx context.Context, best meta.Node, req piece.Request, b *piece.Buffer) (res piece.Result, ok bool) {
	plain := req.Round == 0 && req.From == req.Span.Start && req.Offer.TS == 0 && req.Since == 0 && !req.Divide && !req.Unconverted
	if !plain || !s.standsIn(best) {
		return res, false
	}
	v, err := s.source.View()
	if err != nil || !slices.ContainsFunc(v.Exports, func(e meta.Export) bool { return e.TS == req.TS && e.Recipe != nil }) {
		return res, false
	}
	if home := s.SectionHomes(req.TS).Of(s.sectionAround(ctx, v, req)); home.ID == s.source.Self() {
		res, err = s.readBack(ctx, req, b)
	} else {
		res, err = s.peers.call(ctx, home, readBackPath, req, b)
	}
	if ok = err == nil && res.Stored; ok && !req.Stored {
		res, err = s.renderer.RenderStored(ctx, req, res.End, b)
	}
	return res, ok && err == nil
}

// sectionAround returns the section that a piece is in, or the piece if that is not known.
func (s *Supplier) sectionAround(ctx context.Context, v *meta.View, req piece.Request) base.Span {
	defer pace.Waiting(ctx)()
	if table := req.From.Table(); v.IsReady(req.TS, table) {
		if sections, err := s.sectionsIn(ctx, v, req.TS, table); err == nil {
			return sections.Extent(sections.Holding(req.From)).Span
		}
	}
	return req.Span
}

// readBack puts a piece's stored rows into b. The result is zero if no sorted batch has them.
func (s *Supplier) readBack(ctx context.Context, req piece.Request, b *piece.Buffer) (piece.Result, error) {
	at, known := s.places.Get(pieceAt{req.TS, req.Span})
	if !known {
		return piece.Result{}, nil
	}
	var d desk
	defer d.leave()
	found, err := s.cache.Select(ctx, at.request(), piece.Tag{}, &d.bins, func(directory []byte) (patch.Layout, error) {
		return sorted.ReadDirectory(directory).Find(sorted.AllKeys, at.first, at.end), s.seat(ctx, &d, sorted.BatchBytes)
	})
	if !found || err != nil {
		return piece.Result{}, err
	}
	b.Rows = piece.SpareFrames.Grow(b.Rows, 0)
	err = d.reader.ReadNumbered(d.bins.Frames, at.first, at.end, func(row schema.Row) error {
		b.Rows = append(binary.AppendUvarint(b.Rows, uint64(len(row))), row...)
		return nil
	})
	if err == nil {
		err = s.pacer.Wait(ctx, pace.Filtering, len(b.Rows))
	}
	return piece.Result{End: req.Span.End, Stored: true, RowSum: piece.IndexSum(0, b.Rows)}, err
}
