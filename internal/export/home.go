package export

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/meta"
)

// home returns the node that caches a piece, at every instant. Rendezvous hashing moves only the
// pieces of a node that comes or goes, and nodes that disagree for a moment lose only a scan.
func (s *Service) home(id pieceID) meta.Node {
	home := meta.Node{ID: s.source.Self()}
	hash, best := id.hash(), uint64(0)
	for _, node := range meta.Exporters(slices.DeleteFunc(slices.Clone(s.source.LiveNodes()), s.peers.suspects)) {
		if a := affinity(hash, node.ID); a >= best {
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

// isSecondHome reports whether this node should keep its own renderings of a piece whose home is another.
//
// Our client turns to the next piece's home when a piece's own lags. If no other export shares its instant, borrowing would
// cost the lagging node just what sending would have. A second rendering costs that node nothing, and later instants patch it.
func (f *File) isSecondHome(ctx context.Context, p piece, client entitlement) bool {
	v, err := f.service.source.View()
	if err != nil || client == 0 || p.end == f.Size() {
		return false
	}
	for i := range v.Exports {
		if e := &v.Exports[i]; e.Ended == "" && e.ID != f.export.ID && fileOf(e) == f.id {
			return false
		}
	}
	next, err := f.pieceAt(ctx, p.end)
	return err == nil && f.service.home(pieceID{f.id.format, next.Span}).ID == f.service.source.Self()
}
