package supply

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// Home returns the node that caches a piece, at every instant and in every form. Rendezvous hashing moves only the
// pieces of a node that comes or goes, and if two nodes disagree for a moment, that costs only an extra scan.
func (s *Supplier) Home(span base.Span) meta.Node {
	home := meta.Node{ID: s.source.Self()}
	hash, best := hashOf(span.Start), uint64(0)
	for _, node := range meta.Exporters(slices.DeleteFunc(slices.Clone(s.source.LiveNodes()), s.peers.suspects)) {
		if a := affinity(hash, node.ID); a >= best {
			home, best = node, a
		}
	}
	return home
}

func hashOf(start base.Key) uint64 { return xxhash.Sum64String(string(start)) }

func affinity(piece uint64, node base.NodeID) uint64 {
	var b [12]byte
	binary.BigEndian.PutUint64(b[:], piece)
	binary.BigEndian.PutUint32(b[8:], uint32(node))
	return xxhash.Sum64(b[:])
}
