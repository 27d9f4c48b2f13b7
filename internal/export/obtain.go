package export

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/meta"
)

// load makes one attempt to put a piece into b: from its home, or failing that from the replicas.
// If leaveCached is set and the piece is in this node's cache, it may return its entry there instead.
func (f *File) load(ctx context.Context, p piece, round int, b *buffer, leaveCached bool) (*entry, error) {
	s := f.service
	if p.isHeader() {
		for slice := range slices.Chunk(f.header, sliceBytes) {
			b.frames = s.codec.appendFrame(b.frames, slice, block{})
		}
		return nil, nil
	}
	req := request{TS: f.id.ts, Format: f.id.format, Span: p.Span, Want: p.tally(f.id.format), Round: round}
	if home := s.home(req.piece()); home.ID != s.source.Self() {
		borrow := func(ctx context.Context, req request, b *buffer) (bool, error) { return s.borrow(ctx, home, req, b) }
		if e, err := s.obtain(ctx, s.borrowed, borrow, req, b, leaveCached); err == nil {
			return e, nil
		}
	}
	e, err := s.obtain(ctx, s.cache, s.fill, req, b, leaveCached)
	if err != nil {
		return nil, f.explain(err, p.end)
	}
	return e, nil
}

func (p piece) tally(f base.Format) tally { return tally{p.Totals.Rows, p.Totals.In[f]} }

// servePiece answers a peer that takes this node for a piece's home.
func (s *Service) servePiece(ctx context.Context, req request, b *buffer) (result, error) {
	// A view that has not heard of the instant would have the piece pruned at once.
	if v, err := s.source.View(); err != nil || v.Pinned(req.TS, req.Span.Start.Table()) == nil {
		if _, err := s.source.Refresh(ctx); err != nil {
			return result{}, err
		}
	}
	_, err := s.obtain(ctx, s.cache, s.fill, req, b, false)
	return result{End: req.Span.End, Tally: req.Want}, err
}

// fillFunc puts a piece into b and a cache. It does nothing if someone else caches the piece first.
type fillFunc func(ctx context.Context, req request, b *buffer) (filled bool, err error)

// obtain is [File.load] from one of this node's caches, which it fills if need be.
func (s *Service) obtain(ctx context.Context, c *cache, fill fillFunc, req request, b *buffer, leaveCached bool) (*entry, error) {
	for ctx.Err() == nil {
		if e := c.exact(req.piece(), req.TS); e != nil && leaveCached {
			s.metrics.cacheHits.Inc()
			return e, nil
		} else if e != nil && c.share(ctx, e, b) {
			s.metrics.cacheHits.Inc()
			return nil, nil
		}
		if filled, err := fill(ctx, req, b); filled && leaveCached {
			return c.exact(req.piece(), req.TS), nil
		} else if filled || err != nil {
			return nil, err
		}
	}
	return nil, context.Cause(ctx)
}

// borrow is a [fillFunc] that asks the piece's home. Clients that read whole files through
// this node then share one transfer, and the worker can send them the piece.
func (s *Service) borrow(ctx context.Context, home meta.Node, req request, b *buffer) (filled bool, err error) {
	done, err := s.borrowed.awaitTurn(ctx, req.piece())
	if err != nil {
		return false, err
	}
	defer done()
	if s.borrowed.exact(req.piece(), req.TS) != nil {
		return false, nil
	}
	if s.peers.suspected(home.ID) {
		return false, errSilent // as the one before found; do not wait for it once each
	}
	got, err := s.peers.call(ctx, home, piecePath, req, b)
	if err == nil && got.Tally != req.Want {
		b.frames, err = b.frames[:0], errDamaged
	}
	if err != nil {
		return false, err
	}
	s.borrowed.add(ctx, req.entry(), b, nil, nil)
	return true, nil
}

func (r request) entry() entry { return entry{piece: r.piece(), ts: r.TS, plainLen: r.Want.Size.Bytes} }

// fill is a [fillFunc] that asks the replicas, and checks the piece against its totals.
func (s *Service) fill(ctx context.Context, req request, b *buffer) (filled bool, err error) {
	done, err := s.cache.awaitTurn(ctx, req.piece())
	if err != nil {
		return false, err
	}
	defer done()
	old := s.cache.nearest(req.piece(), req.TS)
	if old != nil && old.ts == req.TS {
		return false, nil
	}
	s.metrics.assembled.Inc()
	b.frames = b.frames[:0]
	var blocks []block
	// A retry starts from nothing, in case the old rendering is what was wrong.
	if old != nil && req.Round == 0 && s.cache.read(ctx, old, b) {
		blocks = b.frames.blocks()
		req.Offer = offerOf(old.ts, req.Span, blocks)
	}
	freshAt := int64(len(b.frames))
	got, renderers, err := s.assemble(ctx, req, b)
	if err != nil {
		return false, err
	}
	var parts []part
	var reused tally
	if blocks == nil {
		old = nil
	} else {
		parts, reused = splice(b, blocks, got.Unchanged, freshAt)
	}
	if got.Tally.add(reused); got.Tally != req.Want {
		s.metrics.mismatches.Inc()
		s.log.Error("a rendered piece does not match its totals", "ts", req.TS, "start", fmt.Sprintf("%x", req.Span.Start),
			"nodes", renderers, "got", got.Tally, "reused", reused, "want", req.Want)
		return false, fmt.Errorf("the rows from nodes %v do not match their totals", renderers)
	}
	s.metrics.reused.Add(float64(reused.Size.Bytes))
	s.cache.add(ctx, req.entry(), b, old, parts)
	return true, nil
}

// assemble appends to b what the ranges that hold a piece now make of it.
func (s *Service) assemble(ctx context.Context, req request, b *buffer) (whole result, renderers []base.NodeID, err error) {
	for req.Span.Start < req.Span.End {
		part, node, err := s.renderAnywhere(ctx, req, b)
		if err != nil {
			return result{}, nil, err
		}
		whole.Tally.add(part.Tally)
		whole.Unchanged = part.Unchanged
		renderers = append(renderers, node)
		req.Span.Start, req.Offer = part.End, offer{}
	}
	return whole, renderers, nil
}

// renderAnywhere appends the first part of a span to b, from the first replica that can render it.
func (s *Service) renderAnywhere(ctx context.Context, req request, b *buffer) (result, base.NodeID, error) {
	var failures error
	kept := len(b.frames)
	for _, node := range s.renderers(req) {
		var part result
		var err error
		if node.ID == s.source.Self() {
			part, err = s.render(ctx, req, b)
		} else {
			part, err = s.peers.call(ctx, node, renderPath, req, b)
		}
		if err == nil && (part.End <= req.Span.Start || part.End > req.Span.End) {
			err = fmt.Errorf("the scan of keys %x to %x ended at %x", req.Span.Start, req.Span.End, part.End)
		}
		if err == nil {
			return part, node.ID, nil
		}
		if ctx.Err() != nil {
			return result{}, 0, context.Cause(ctx)
		}
		b.frames = b.frames[:kept]
		failures = errors.Join(failures, fmt.Errorf("node %d: %w", node.ID, err))
	}
	return result{}, 0, failures
}

// renderers lists the nodes to ask for a span, best first. This node is always among them,
// since the range map may be behind.
func (s *Service) renderers(req request) []meta.Node {
	self := meta.Node{ID: s.source.Self()}
	var healthy, doubtful []meta.Node
	local := false
	if v, err := s.source.View(); err == nil {
		live := s.source.LiveNodes()
		located, _ := s.source.Locate(req.Span.Start)
		for _, replica := range located.Descriptor.Replicas {
			switch node := v.Node(replica.ID.Node()); {
			case node == nil:
			case node.ID == self.ID:
				local = true
			case replica.Learner || s.peers.suspected(node.ID) || !slices.ContainsFunc(live, func(n meta.Node) bool { return n.ID == node.ID }):
				doubtful = append(doubtful, *node)
			default:
				healthy = append(healthy, *node)
			}
		}
	}
	if local {
		healthy = append(healthy, self)
	} else {
		doubtful = slices.Insert(doubtful, 0, self)
	}
	// Each round shuffles the replicas anew, and separately for each range under a piece.
	// Totals cannot say which range's rows were wrong, so every combination must get its turn.
	hash := req.piece().hash() + uint64(req.Round)
	rank := func(n meta.Node) uint64 {
		if n.ID == self.ID && req.Round == 0 {
			return 0
		}
		return affinity(hash, n.ID)
	}
	slices.SortFunc(healthy, func(a, b meta.Node) int { return cmp.Compare(rank(a), rank(b)) })
	return append(healthy, doubtful...)
}

// home returns the node that caches a piece, at every instant. Rendezvous hashing moves only the
// pieces of a node that comes or goes, and nodes that disagree for a moment lose only a scan.
func (s *Service) home(id pieceID) meta.Node {
	home := meta.Node{ID: s.source.Self()}
	hash, best := id.hash(), uint64(0)
	for _, node := range s.source.LiveNodes() {
		if a := affinity(hash, node.ID); a >= best && !s.peers.suspected(node.ID) {
			home, best = node, a
		}
	}
	return home
}

func (id pieceID) hash() uint64 { return xxhash.Sum64String(string(id.span.Start)) + uint64(id.format) }

func affinity(piece uint64, node base.NodeID) uint64 {
	var b [12]byte
	binary.BigEndian.PutUint64(b[:], piece)
	binary.BigEndian.PutUint32(b[8:], uint32(node))
	return xxhash.Sum64(b[:])
}
