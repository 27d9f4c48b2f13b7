package export

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/digest"
	"github.com/quarrytide/tidemark/internal/meta"
)

// obtained is a piece that is in a buffer, or else has been left in the cache.
type obtained struct {
	holds contents
	entry *entry // if it has
	cache *cache // that has entry
}

// load makes one attempt to put a piece into b: from its home, or failing that from the replicas.
// If leaveCached is set and the piece is in this node's cache, it may leave it there instead.
func (f *File) load(ctx context.Context, p piece, client entitlement, round int, b *buffer, leaveCached bool) (obtained, error) {
	s := f.service
	if p.isHeader() {
		for slice := range slices.Chunk(f.header, sliceBytes) {
			b.frames = s.codec.appendFrame(b.frames, slice)
		}
		holds := plainContents(f.id.ts, p.end)
		holds.Digest = digest.OfPiece(f.id.format, f.header)
		return obtained{holds: holds}, nil
	}
	req := f.request(p, client)
	req.Round = round
	if home := s.home(req.piece()); home.ID != s.source.Self() {
		borrow := func(ctx context.Context, req request, b *buffer) (*contents, error) {
			return s.borrow(ctx, home, req, b)
		}
		if got, err := s.obtain(ctx, s.borrowed, borrow, req, b, leaveCached); err == nil {
			return got, nil
		}
	}
	got, err := s.obtain(ctx, s.cache, s.fill, req, b, leaveCached)
	if err != nil {
		return got, f.explain(err, p.end)
	}
	return got, nil
}

func (f *File) request(p piece, client entitlement) request {
	want := tally{p.Totals.Rows, p.Totals.In[f.id.format]}
	return request{TS: f.id.ts, Format: f.id.format, Span: p.Span, Want: want, Entitled: client, From: p.Span.Start}
}

// servePiece answers a peer that takes this node for a piece's home.
func (s *Service) servePiece(ctx context.Context, req request, b *buffer) (result, error) {
	// A view that has not heard of the instant would have the piece pruned at once.
	if v, err := s.source.View(); err != nil || v.Pinned(req.TS, req.Span.Start.Table()) == nil {
		if _, err := s.source.Refresh(ctx); err != nil {
			return result{}, err
		}
	}
	got, err := s.obtain(ctx, s.cache, s.fill, req, b, false)
	return result{End: req.Span.End, Tally: req.Want, Holds: got.holds}, err
}

// fillFunc puts a piece into a cache, if there is room. It says what b holds, if it has put the piece there too.
type fillFunc func(ctx context.Context, req request, b *buffer) (*contents, error)

// obtain is [File.load] from one of this node's caches, which it fills if need be.
func (s *Service) obtain(ctx context.Context, c *cache, fill fillFunc, req request, b *buffer, leaveCached bool) (obtained, error) {
	e := c.exact(req)
	if e != nil {
		s.metrics.cacheHits.Inc()
	}
	for ctx.Err() == nil {
		switch {
		case e == nil:
		case leaveCached:
			return obtained{e.holds, e, c}, nil
		case c.share(ctx, e, b):
			return obtained{holds: e.holds}, nil
		}
		inBuffer, err := c.fillInTurn(ctx, fill, req, b)
		if err != nil {
			return obtained{}, err
		}
		if e = c.exact(req); inBuffer != nil && e != nil && leaveCached {
			return obtained{e.holds, e, c}, nil
		} else if inBuffer != nil {
			return obtained{holds: *inBuffer}, nil
		}
	}
	return obtained{}, context.Cause(ctx)
}

// borrow is a [fillFunc] that asks the piece's home. Clients that read whole files through
// this node then share one transfer.
func (s *Service) borrow(ctx context.Context, home meta.Node, req request, b *buffer) (*contents, error) {
	if s.peers.suspected(home.ID) {
		return nil, errSilent // as the one before found; do not wait for it once each
	}
	got, err := s.peers.call(ctx, home, piecePath, req, b)
	if err == nil && (got.Tally != req.Want || !got.Holds.suit(req.Entitled)) {
		err = errDamaged
	}
	if err != nil {
		return nil, err
	}
	s.borrowed.add(ctx, req, got, b, nil)
	return &got.Holds, nil
}

// fill is a [fillFunc] that asks the replicas, for no more than edits if it can.
func (s *Service) fill(ctx context.Context, req request, b *buffer) (*contents, error) {
	s.metrics.assembled.Inc()
	var old *entry
	// A retry starts from nothing, in case the old rendering is what was wrong.
	if req.Round == 0 {
		old, req.Offer = s.cache.offer(ctx, req)
	}
	defer spareIndexes.put(req.Offer.index)
	defer func() {
		spareIndexes.put(b.index)
		b.index = nil
	}()
	rewind := b.mark()
	got, err := s.assemble(ctx, req, b)
	if err == nil && got.Edited {
		added := s.cache.add(ctx, req, got, b, old)
		if rewind(); added {
			s.metrics.reused.Add(float64(max(0, req.Want.Size.Bytes-got.Holds.Shape.Total)))
			return nil, nil
		}
		req.Offer = offer{} // edits are of no use outside the cache
		got, err = s.assemble(ctx, req, b)
	}
	if err != nil {
		return nil, err
	}
	s.cache.add(ctx, req, got, b, nil)
	return &got.Holds, nil
}

// assemble appends to b what the ranges that hold a piece now make of it, checks that against its totals, and adds its digest.
func (s *Service) assemble(ctx context.Context, req request, b *buffer) (whole result, err error) {
	var renderers []base.NodeID
	offered := req.Offer
	for req.From < req.Span.End {
		part, node, err := s.renderAnywhere(ctx, req, b)
		if err != nil {
			return result{}, err
		}
		whole.Tally.add(part.Tally)
		whole.Holds = plainContents(req.TS, whole.Holds.Shape.Total+part.Holds.Shape.Total)
		whole.Edited, whole.Edits = part.Edited, part.Edits // an edit is the only part
		renderers = append(renderers, node)
		req.From, req.Offer = part.End, offer{}
	}
	if whole.Tally != req.Want || !whole.Edited && whole.Holds.Shape.Total != req.Want.Size.Bytes {
		s.metrics.mismatches.Inc()
		s.log.Error("a rendered piece does not match its totals", "ts", req.TS, "start", fmt.Sprintf("%x", req.Span.Start),
			"nodes", renderers, "got", whole.Tally, "edited", whole.Edited, "want", req.Want)
		return result{}, fmt.Errorf("the rows from nodes %v do not match their totals", renderers)
	}
	switch {
	case !whole.Edited:
		whole.Holds.Digest, err = digestOf(b.index, int64(len(b.index)))
	case len(b.index) == 0:
		whole.Holds.Digest = offered.digest
	default:
		whole.Holds.Digest, err = digestOf(append(offered.index, b.index...), offered.Index.Base)
	}
	return whole, err
}

// renderAnywhere appends the first part of a span to b, from the first replica that can render it.
func (s *Service) renderAnywhere(ctx context.Context, req request, b *buffer) (result, base.NodeID, error) {
	var failures error
	rewind := b.mark()
	for _, node := range s.renderers(req) {
		part, err := s.renderAt(ctx, node, req, b)
		if err == nil && (part.End <= req.From || part.End > req.Span.End) {
			err = fmt.Errorf("the scan of keys %x to %x ended at %x", req.From, req.Span.End, part.End)
		}
		if err == nil {
			return part, node.ID, nil
		}
		if ctx.Err() != nil {
			return result{}, 0, context.Cause(ctx)
		}
		rewind()
		failures = errors.Join(failures, fmt.Errorf("node %d: %w", node.ID, err))
	}
	return result{}, 0, failures
}

// renderAt keeps the offer's index off the network, if a list of changes will do.
func (s *Service) renderAt(ctx context.Context, node meta.Node, req request, b *buffer) (result, error) {
	if req.Offer.Room > 0 && node.ID != s.source.Self() {
		brief := req
		brief.Offer = offer{TS: req.Offer.TS, Tally: req.Offer.Tally, List: true}
		res, err := s.askReplica(ctx, node, brief, b)
		if err != nil || res.Edited {
			return res, err
		}
		if res.Listed {
			rewind := b.mark()
			r := renderer{codec: s.codec, pace: s.pace, req: req, out: b}
			if res, err = r.patch(ctx, res.Changes); !errors.Is(err, errAfresh) {
				return res, err
			}
			rewind()
			req.Offer = offer{}
		}
	}
	return s.askReplica(ctx, node, req, b)
}

func (s *Service) askReplica(ctx context.Context, node meta.Node, req request, b *buffer) (result, error) {
	s.awaited.add(node.ID, 1)
	defer s.awaited.add(node.ID, -1)
	if node.ID == s.source.Self() {
		return s.render(ctx, req, b)
	}
	if err := s.pace(ctx, toPeer, len(req.Offer.index)); err != nil {
		return result{}, err
	}
	return s.peers.call(ctx, node, renderPath, req, b)
}
