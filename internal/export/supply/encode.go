package supply

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A part is made whole, beside its rows if one node has most of them, and is cached at its home in chunks.
// Once it has been listed, every request for a chunk bears the part's hash, and nothing else is cached or sent for it.

// keptDescriptions bounds the parts that a home remembers having made. They serve a node that takes over a list, and later exports of a named snapshot.
const keptDescriptions = 32 << 10

// heldPerSlot bounds the parts that a home waits for or has in memory, for each that it could make at once.
const heldPerSlot = 4

// A cache that is less than roomToMakeAhead times a part's NDJSON would lose what is being read, if the parts after that were made in advance.
const roomToMakeAhead = 8

// partID names a whole part.
type partID struct {
	piece.ID
	ts base.Timestamp
}

// Describe has a part made and cached at its home, unless it has been already. For a part that is listed, it only sees to it that the cache has the first chunk.
func (s *Supplier) Describe(ctx context.Context, req piece.Request) (piece.Encoded, error) {
	home := func() meta.Node { return s.Home(req.Piece()) }
	got, err := s.askInTurn(ctx, home, func(node meta.Node) (got derived, err error) {
		if node.ID == s.source.Self() {
			return s.answerHere(ctx, s.describe, req)
		}
		got.Result, err = s.peers.call(ctx, node, describePath, req, new(piece.Buffer))
		return got, err
	})
	return got.Encoded, err
}

func (s *Supplier) describe(ctx context.Context, req piece.Request, _ *piece.Buffer) (res piece.Result, err error) {
	err = s.inTurnOfPart(ctx, req, func(whole *piece.Buffer) (err error) {
		if req.Part.SHA256 != [32]byte{} {
			if !s.cache.Has(req) && s.cache.Limit() >= roomToMakeAhead*req.Part.Totals.In[base.NDJSON].Bytes {
				_, err = s.makePart(ctx, req, whole)
			}
			return err
		}
		id, known := partID{req.Piece(), req.TS}, false
		res.Encoded, known = s.descriptions.Get(id)
		if known {
			return nil
		}
		if res.Encoded, err = s.makePart(ctx, req, whole); err == nil {
			s.descriptions.Add(id, res.Encoded)
		}
		return err
	})
	return res, err
}

// fillChunk is a [cache.FillFunc] for a chunk of a part that has been listed.
func (s *Supplier) fillChunk(ctx context.Context, req piece.Request, b *piece.Buffer) (inBuffer *piece.Contents, err error) {
	err = s.inTurnOfPart(ctx, req, func(whole *piece.Buffer) error {
		if s.cache.Has(req) {
			return nil
		}
		s.metrics.Assembled.Inc()
		if _, err := s.makePart(ctx, req, whole); err != nil {
			return err
		}
		b.Frames = append(piece.SpareFrames.Grow(b.Frames, 0), whole.Frames.Chunks()[req.Part.Chunk]...)
		inBuffer = new(piece.PlainContents(req.TS, b.Frames.PlainLen()))
		return nil
	})
	return inBuffer, err
}

// inTurnOfPart lets one caller at a time work on a part, and lends it a buffer.
func (s *Supplier) inTurnOfPart(ctx context.Context, req piece.Request, work func(whole *piece.Buffer) error) error {
	whole := new(piece.Buffer)
	defer whole.Recycle()
	req.Part.Chunk, req.Part.SHA256 = -1, [32]byte{} // no such chunk is ever cached
	fill := func(context.Context, piece.Request, *piece.Buffer) (*piece.Contents, error) { return nil, work(whole) }
	_, err := s.cache.FillInTurn(ctx, fill, req, whole)
	return err
}

// makePart puts a whole part into an empty buffer, and caches its chunks.
func (s *Supplier) makePart(ctx context.Context, req piece.Request, whole *piece.Buffer) (piece.Encoded, error) {
	var slot place
	defer slot.leave()
	if err := slot.enter(ctx, s.holding.For(ctx)); err != nil {
		return piece.Encoded{}, err
	}
	maker := s.itself
	if req.Recipe == "" {
		maker = func() meta.Node { return s.SectionHomes(req.TS).Of(req.Span) }
	}
	got, err := s.askInTurn(ctx, maker, func(node meta.Node) (got derived, err error) {
		whole.Frames = whole.Frames[:0]
		if node.ID == s.source.Self() {
			got.Result, err = s.encode(ctx, req, whole)
		} else {
			got.Result, err = s.peers.call(ctx, node, encodePath, req, whole)
		}
		return got, err
	})
	if err != nil {
		return piece.Encoded{}, err
	}
	// The chunk that is wanted goes in last, after those that follow it, so that a cache with room for only a few keeps the next to be read.
	chunks, wanted := whole.Frames.Chunks(), req.Part.Chunk
	req.Part.SHA256 = got.Encoded.SHA256
	for back := range chunks {
		req.Part.Chunk = (wanted + len(chunks) - 1 - back) % len(chunks)
		if s.cache.Has(req) {
			continue
		}
		b := &piece.Buffer{Frames: append(piece.SpareFrames.Grow(nil, 0), chunks[req.Part.Chunk]...)}
		s.cache.Add(ctx, req, piece.Result{Holds: piece.PlainContents(req.TS, b.Frames.PlainLen())}, b, nil)
		b.Recycle()
	}
	return got.Encoded, nil
}

// encode makes a part on this node, and appends its frames to b.
func (s *Supplier) encode(ctx context.Context, req piece.Request, b *piece.Buffer) (piece.Result, error) {
	table, rows, err := s.rowsOf(ctx, req)
	if err != nil {
		return piece.Result{}, err
	}
	var slot place
	defer slot.leave()
	if err := slot.enter(ctx, s.encoding.For(ctx)); err != nil {
		return piece.Result{}, err
	}
	made, err := s.renderer.Encode(ctx, table, req, rows, b)
	if listed := req.Part.SHA256; err == nil && listed != [32]byte{} && listed != made.SHA256 {
		s.metrics.Mismatches.Inc()
		s.log.Error("a part that was made again has other bytes", "ts", req.TS, "start", fmt.Sprintf("%x", req.Span.Start), "encoder", req.Part.Encoder)
		err = render.ErrOtherBytes
	}
	return piece.Result{Encoded: made, Holds: piece.PlainContents(req.TS, made.Bytes)}, err
}

// rowSource yields some rows in key order, and then fails unless they have matched their totals.
type rowSource = func(yield func(schema.Row) error) error

// rowsOf returns the rows of a part, and the table that they are of.
func (s *Supplier) rowsOf(ctx context.Context, req piece.Request) (*schema.Table, rowSource, error) {
	if req.Recipe == "" {
		table, pieces, err := s.piecesIn(ctx, req.TS, req.Span)
		return table, func(yield func(schema.Row) error) error { return s.scanPieces(ctx, table, req, pieces, yield) }, err
	}
	recipe, _, err := s.recipeAt(ctx, req.TS, req.Span.Start.Table(), req.Recipe)
	if err != nil {
		return nil, nil, err
	}
	return recipe.Table(), func(yield func(schema.Row) error) error {
		var got piece.Tally
		count := tallying(recipe.Table(), req.Format, &got, yield)
		if req.Want.Rows == 0 {
			return nil
		}
		if err := s.gather(ctx, req, func(rows []byte) error { return render.EachStored(rows, count) }); err != nil {
			return err
		}
		return s.checkRows(req.TS, req.Span, got, req.Want)
	}, nil
}

var errNotPinned = errors.New("the instant is not pinned")

// piecesIn returns a table as it was at an instant, and those of its pieces in a span that have rows.
func (s *Supplier) piecesIn(ctx context.Context, ts base.Timestamp, span base.Span) (_ *schema.Table, found []base.Extent, _ error) {
	defer pace.Waiting(ctx)()
	at := layout.Instant{TS: ts, Table: span.Start.Table()}
	v, err := s.source.View()
	if err != nil || !v.IsReady(ts, at.Table) {
		if v, err = s.source.Refresh(ctx); err != nil {
			return nil, nil, err
		} else if !v.IsReady(ts, at.Table) {
			return nil, nil, errNotPinned
		}
	}
	sections, err := s.sectionsIn(ctx, v, ts, at.Table)
	if err != nil {
		return nil, nil, err
	}
	for _, section := range sections.Within(span) {
		pieces, err := s.layouts.Pieces(ctx, at, section)
		if err != nil {
			return nil, nil, err
		}
		found = append(found, pieces.Within(span)...)
	}
	return v.SchemaAt(ts, at.Table), found, nil
}

func (s *Supplier) scanPieces(ctx context.Context, table *schema.Table, part piece.Request, pieces []base.Extent, yield func(schema.Row) error) error {
	scan := func(req piece.Request, yield func(schema.Row) error) error {
		got, err := scanStored(ctx, s.fetchStored, table, req, yield)
		if err != nil {
			return err
		}
		return s.checkRows(req.TS, req.Span, got, req.Want)
	}
	for _, p := range pieces {
		// Rows that have been yielded cannot be taken back. So a retry first finds sound replicas for each piece, or it would need luck with all pieces at once.
		req := storedRequest(part.TS, p, part.Round)
		for part.Round > 0 && req.Round < part.Round+scanRounds && scan(req, func(schema.Row) error { return nil }) != nil {
			req.Round++
		}
		if err := scan(req, yield); err != nil {
			return err
		}
	}
	return nil
}
