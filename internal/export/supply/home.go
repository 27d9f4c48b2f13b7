package supply

import (
	"cmp"
	"encoding/binary"
	"net/http"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/piece"
)

// Home returns the node that caches a piece, at every instant and in every form. Rendezvous hashing moves only the
// pieces of a node that comes or goes, and if two nodes disagree for a moment, that costs only an extra scan.
func (s *Supplier) Home(id piece.ID) meta.Node {
	home := Choose(s.fitNodes(), homeName(id))
	home.ID = cmp.Or(home.ID, s.source.Self())
	return home
}

func homeName(id piece.ID) string { return string(id.Recipe) + string(id.Span.Start) }

// fitNodes returns the live nodes that this one has no reason to avoid.
func (s *Supplier) fitNodes() []meta.Node {
	unfit := func(n meta.Node) bool { return s.peers.suspects(n) || n.ID == s.source.Self() && s.isCramped() }
	return withoutSlow(slices.DeleteFunc(slices.Clone(s.source.LiveNodes()), unfit))
}

// withoutSlow deletes the export nodes that are slow, if another can do their work. Even a slow one does more than a storage node may.
func withoutSlow(nodes []meta.Node) []meta.Node {
	if !slices.ContainsFunc(nodes, func(n meta.Node) bool { return n.Role == meta.ExportNode && n.Staying() && !n.Slow }) {
		return nodes
	}
	return slices.DeleteFunc(nodes, func(n meta.Node) bool { return n.Role == meta.ExportNode && n.Slow })
}

// isCramped reports whether this is an export node that has no room for a cache, and shares cores with live traffic.
// It is then the home of nothing, since it would render a whole piece for each request, at no better a pace than a storage node's.
func (s *Supplier) isCramped() bool {
	return s.pacer.SharesCores() && s.onExportNode() && s.cache.Limit() == 0
}

// unlessCramped has a cramped node turn its peers away. They then choose homes as if it were down.
func (s *Supplier) unlessCramped(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if s.isCramped() {
			http.Error(w, "the node has no room for a cache", http.StatusInsufficientStorage)
			return
		}
		serve(w, r)
	}
}

// Choose returns the node, of those that serve exports, to which a name falls. It returns the zero node if there is none.
func Choose(live []meta.Node, name string) (chosen meta.Node) {
	hash, best := xxhash.Sum64String(name), uint64(0)
	for _, node := range meta.Exporters(live) {
		if a := affinity(hash, node.ID); a >= best {
			chosen, best = node, a
		}
	}
	return chosen
}

func hashOf(start base.Key) uint64 { return xxhash.Sum64String(string(start)) }

func affinity(piece uint64, node base.NodeID) uint64 {
	var b [12]byte
	binary.BigEndian.PutUint64(b[:], piece)
	binary.BigEndian.PutUint32(b[8:], uint32(node))
	return xxhash.Sum64(b[:])
}
