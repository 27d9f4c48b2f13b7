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
func (f *File) load(ctx context.Context, p piece, round int, b *buffer) error {
	s := f.service
	if p.isHeader() {
		for slice := range slices.Chunk(f.header, sliceBytes) {
			b.frames = s.codec.appendFrame(b.frames, slice)
		}
		return nil
	}
	req := request{TS: f.id.ts, Format: f.id.format, Span: p.Span, Want: p.tally(f.id.format), Round: round}
	if home := s.home(req.piece()); home.ID != s.source.Self() {
		got, err := s.peers.call(ctx, home, piecePath, req, b)
		if err == nil && got.Tally == req.Want {
			return nil
		}
	}
	if _, err := s.obtain(ctx, req, b); err != nil {
		return f.explain(err, p.end)
	}
	return nil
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
	return s.obtain(ctx, req, b)
}

// obtain puts a piece into b from this node's cache, which it fills if need be.
func (s *Service) obtain(ctx context.Context, req request, b *buffer) (result, error) {
	hit, err := s.cache.load(ctx, req.piece(), req.Want.Size.Bytes, b, func() error { return s.assemble(ctx, req, b) })
	if hit {
		s.metrics.cacheHits.Inc()
	}
	return result{End: req.Span.End, Tally: req.Want}, err
}

// assemble has a piece rendered by the ranges that hold it now, and checks it against its totals.
func (s *Service) assemble(ctx context.Context, req request, b *buffer) error {
	s.metrics.assembled.Inc()
	b.frames = b.frames[:0]
	var got tally
	var renderers []base.NodeID
	for rest := req; rest.Span.Start < rest.Span.End; {
		part, node, err := s.renderAnywhere(ctx, rest, b)
		if err != nil {
			return err
		}
		got.add(part.Tally)
		renderers = append(renderers, node)
		rest.Span.Start = part.End
	}
	if got != req.Want {
		s.metrics.mismatches.Inc()
		s.log.Error("a rendered piece does not match its totals", "ts", req.TS, "start", fmt.Sprintf("%x", req.Span.Start),
			"nodes", renderers, "got", got, "want", req.Want)
		return fmt.Errorf("the rows from nodes %v do not match their totals", renderers)
	}
	return nil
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

// home returns the node that caches a piece. Rendezvous hashing moves only the pieces
// of a node that comes or goes, and nodes that disagree for a moment lose only a scan.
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

func (id pieceID) hash() uint64 {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 64), uint64(id.ts))
	return xxhash.Sum64(append(append(b, byte(id.format)), id.start...))
}

func affinity(piece uint64, node base.NodeID) uint64 {
	var b [12]byte
	binary.BigEndian.PutUint64(b[:], piece)
	binary.BigEndian.PutUint32(b[8:], uint32(node))
	return xxhash.Sum64(b[:])
}
