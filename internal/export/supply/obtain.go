package supply

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/cache"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// Load makes one attempt to put a piece into b: from its home, from the node that takes the place of a home that fails, or else from the replicas.
// If leaveCached is set and the piece is in this node's cache, it may leave it there instead.
// Once it has begun to make the piece, it does not return just because ctx has ended.
func (s *Supplier) Load(ctx context.Context, req piece.Request, b *piece.Buffer, leaveCached bool) (cache.Obtained, error) {
	var asked base.NodeID
	for range 2 {
		home := s.Home(req.Piece())
		if home.ID == s.source.Self() || home.ID == asked {
			break
		}
		asked = home.ID
		borrow := func(lasting context.Context, req piece.Request, b *piece.Buffer) (*piece.Contents, error) {
			return s.borrow(lasting, ctx, home, req, b)
		}
		if got, err := s.borrowed.Obtain(ctx, s.detached(borrow), req, b, leaveCached); err == nil {
			return got, nil
		}
	}
	return s.cache.Obtain(ctx, s.detached(s.fill), req, b, leaveCached)
}

// Cached returns a piece that this node has, and leaves it in its cache. It does no I/O.
func (s *Supplier) Cached(req piece.Request) (_ cache.Obtained, ok bool) {
	if got, ok := s.cache.Find(req); ok {
		return got, true
	}
	return s.borrowed.Find(req)
}

// Prefetch puts a piece into this node's cache, unless it is there or the disk is full. b is room to work in.
func (s *Supplier) Prefetch(ctx context.Context, req piece.Request, b *piece.Buffer) error {
	if s.cache.Limit() == 0 {
		return nil // it would push out of memory the pieces that clients are reading
	}
	_, err := s.cache.FillInTurn(ctx, s.detached(s.fill), req, b)
	return err
}

// servePiece answers a peer that takes this node for a piece's home.
func (s *Supplier) servePiece(ctx context.Context, req piece.Request, b *piece.Buffer) (piece.Result, error) {
	// If this node's view does not have the instant yet, the piece would be pruned as soon as it was cached.
	if v, err := s.source.View(); err != nil || v.Pinned(req.TS, req.Span.Start.Table()) == nil {
		if _, err := s.source.Refresh(ctx); err != nil {
			return piece.Result{}, err
		}
	}
	got, err := s.cache.Obtain(ctx, s.detached(s.fill), req, b, false)
	return piece.Result{End: req.Span.End, Tally: req.Want, Holds: got.Holds}, err
}

// borrow is a [cache.FillFunc] that asks the piece's home. Clients that read whole files through
// this node then share one transfer. If the caller leaves while the home is still at work, its buffer is not kept waiting, since that work goes on anyway.
func (s *Supplier) borrow(ctx, caller context.Context, home meta.Node, req piece.Request, b *piece.Buffer) (*piece.Contents, error) {
	if s.peers.suspected(home.ID) {
		return nil, errSilent // an earlier caller found the home silent, so the others do not each wait for it
	}
	got, err := s.peers.callFor(ctx, caller, home, piecePath, req, b)
	if err == nil && (got.Tally != req.Want || !got.Holds.Suit(req.Entitled)) {
		err = piece.ErrDamaged
	}
	if err != nil {
		return nil, err
	}
	s.borrowed.Add(ctx, req, got, b, nil)
	return &got.Holds, nil
}

// fill is a [cache.FillFunc] that asks the replicas, for no more than edits if it can.
func (s *Supplier) fill(ctx context.Context, req piece.Request, b *piece.Buffer) (*piece.Contents, error) {
	if req.Part.Encoder != "" {
		return s.fillChunk(ctx, req, b)
	}
	if !s.onExportNode() {
		if err := s.pacer.Charge(ctx, pace.Beginning, 1); err != nil {
			return nil, err
		}
	}
	s.metrics.Assembled.Inc()
	var old *cache.Entry
	// A retry starts from nothing, in case the old rendering is what was wrong.
	if req.Round == 0 && req.Recipe == "" {
		old, req.Offer = s.cache.Offer(ctx, req)
	}
	defer piece.SpareIndexes.Put(req.Offer.IndexData)
	defer func() {
		piece.SpareIndexes.Put(b.Index)
		b.Index = nil
	}()
	rewind := b.Mark()
	got, err := s.assemble(ctx, req, b)
	if err == nil && got.Edited {
		added := s.cache.Add(ctx, req, got, b, old)
		rewind()
		if added {
			s.metrics.Reused.Add(float64(max(0, req.Want.Size.Bytes-got.Holds.Shape.Total)))
			return nil, nil
		}
		req.Offer = piece.Offer{} // edits are of no use outside the cache
		got, err = s.assemble(ctx, req, b)
	}
	if err != nil {
		return nil, err
	}
	s.cache.Add(ctx, req, got, b, nil)
	return &got.Holds, nil
}

// assemble has a piece rendered by the ranges that now hold its keys, and appends the parts to b. It checks the whole against the piece's totals, and adds its digest.
func (s *Supplier) assemble(ctx context.Context, req piece.Request, b *piece.Buffer) (whole piece.Result, err error) {
	var renderers []base.NodeID
	offered, renderPart := req.Offer, s.renderAnywhere
	if req.Recipe != "" {
		renderPart = s.renderMeasured
	}
	for req.Unfinished() {
		part, node, err := renderPart(ctx, req, b)
		if err != nil {
			return piece.Result{}, err
		}
		whole.Tally.Add(part.Tally)
		whole.Holds = piece.PlainContents(req.TS, whole.Holds.Shape.Total+part.Holds.Shape.Total)
		whole.Edited, whole.Edits = part.Edited, part.Edits // an edit is the only part
		renderers = append(renderers, node)
		if len(renderers) == 1 {
			whole.Holds.TextHash = part.Holds.TextHash
		}
		req.From, req.Done, req.Offer = part.End, whole.Tally, piece.Offer{}
	}
	if whole.Tally != req.Want || !whole.Edited && whole.Holds.Shape.Total != req.Want.Size.Bytes {
		s.metrics.Mismatches.Inc()
		s.log.Error("a rendered piece does not match its totals", "ts", req.TS, "start", fmt.Sprintf("%x", req.Span.Start),
			"nodes", renderers, "got", whole.Tally, "edited", whole.Edited, "want", req.Want)
		return piece.Result{}, fmt.Errorf("the rows from nodes %v do not match their totals", renderers)
	}
	whole.Holds.Tag = piece.Tag{Bytes: int64(len(b.Frames)), Sum: b.Frames.Sum(0)}
	switch {
	case !whole.Edited:
		whole.Holds.Digest, err = render.DigestOf(b.Index, int64(len(b.Index)))
	case len(b.Index) == 0:
		whole.Holds.Digest = offered.Digest
	default:
		whole.Holds.Digest, err = render.DigestOf(append(offered.IndexData, b.Index...), offered.Index.Base)
	}
	return whole, err
}

// renderAnywhere appends the first part of a span to b, from the other format's columns, a sorted batch, or else the first replica that can render it.
func (s *Supplier) renderAnywhere(ctx context.Context, req piece.Request, b *piece.Buffer) (piece.Result, base.NodeID, error) {
	var failures error
	rewind := b.Mark()
	if whole, ok := s.convert(ctx, req, b); ok {
		return whole, s.source.Self(), nil
	}
	rewind()
	nodes := s.replicasFor(req)
	if whole, ok := s.askSortedBatch(ctx, nodes[0], req, b); ok {
		return whole, s.source.Self(), nil
	}
	rewind()
	for i, listed := 0, len(nodes); i < len(nodes); i++ {
		node := nodes[i]
		var part piece.Result
		var err error
		if i == 0 {
			part, err = s.renderUnlessOvertaken(ctx, nodes, req, b)
		} else {
			part, err = s.renderAt(ctx, node, req, b)
		}
		if err == nil && (part.End <= req.From || part.End > req.Span.End) {
			err = fmt.Errorf("the scan of keys %x to %x ended at %x", req.From, req.Span.End, part.End)
		}
		if err == nil {
			return part, node.ID, nil
		}
		if ctx.Err() != nil {
			return piece.Result{}, 0, context.Cause(ctx)
		}
		if errors.Is(err, errSlowLink) && i < listed {
			nodes = append(nodes, node) // the others may do no better
		} else if errors.Is(err, errOvertaken) {
			nodes, listed = slices.Insert(nodes, 2, node), listed+1 // it is still better than a voter
		}
		rewind()
		failures = errors.Join(failures, fmt.Errorf("node %d: %w", node.ID, err))
	}
	return piece.Result{}, 0, failures
}

// convert makes a piece's columns from those that are cached for the other format, if it can.
func (s *Supplier) convert(ctx context.Context, req piece.Request, b *piece.Buffer) (piece.Result, bool) {
	if !req.Columns || req.Round > 0 || req.Offer.TS != 0 || req.From != req.Span.Start || !s.onExportNode() {
		return piece.Result{}, false
	}
	other, cached := req, new(piece.Buffer)
	defer cached.Recycle()
	other.Format = base.NDJSON + base.CSV - req.Format
	index, ok := s.cache.Unpatched(ctx, other, cached)
	if !ok {
		return piece.Result{}, false
	}
	res, err := s.renderer.Convert(ctx, req, cached.Frames, cached.Index, index, b)
	if err == nil {
		s.metrics.Reused.Add(float64(req.Want.Size.Bytes))
	}
	return res, err == nil
}

// renderAt asks one node to render. Where a list of changes is enough, it asks for that, to avoid sending the offer's index.
func (s *Supplier) renderAt(ctx context.Context, node meta.Node, req piece.Request, b *piece.Buffer) (piece.Result, error) {
	if req.Offer.Room > 0 && node.ID != s.source.Self() {
		brief := req
		brief.Offer = piece.Offer{TS: req.Offer.TS, Tally: req.Offer.Tally, List: true}
		res, err := s.askReplica(ctx, node, brief, b)
		if err != nil || res.Edited {
			return res, err
		}
		if res.Listed {
			if res, ok, err := s.renderer.Patch(ctx, req, res.Changes, b); ok {
				return res, err
			}
			req.Offer = piece.Offer{}
		}
	}
	return s.askReplica(ctx, node, req, b)
}

func (s *Supplier) askReplica(ctx context.Context, node meta.Node, req piece.Request, b *piece.Buffer) (piece.Result, error) {
	req.StandIn = s.standsIn(node)
	if req.Stored {
		return s.awaitReplica(ctx, node, req, b)
	}
	req.Stored = req.StandIn
	res, err := s.awaitReplica(ctx, node, req, b)
	if err != nil || !res.Stored {
		return res, err
	}
	return s.renderer.RenderStored(ctx, req, res.End, b)
}

// standsIn reports whether a replica would be scanning in place of an observer.
func (s *Supplier) standsIn(replica meta.Node) bool {
	return replica.ID != s.source.Self() && replica.Role != meta.ExportNode && s.onExportNode()
}

// onExportNode reports whether this node is an export node, and so has no live traffic to make way for.
func (s *Supplier) onExportNode() bool {
	v, err := s.source.View()
	if err != nil {
		return false
	}
	self := v.Node(s.source.Self())
	return self != nil && self.Role == meta.ExportNode
}

func (s *Supplier) awaitReplica(ctx context.Context, node meta.Node, req piece.Request, b *piece.Buffer) (piece.Result, error) {
	defer s.awaited.begin(node.ID)()
	if node.ID == s.source.Self() {
		res, err := contain.Value(func() (piece.Result, error) { return s.renderer.Render(ctx, req, b) }) // so that the other replicas are asked
		s.logPanic(err)
		return res, err
	}
	if err := s.pacer.Wait(ctx, pace.ToPeer, len(req.Offer.IndexData)); err != nil {
		return piece.Result{}, err
	}
	return s.peers.call(ctx, node, renderPath, req, b)
}
