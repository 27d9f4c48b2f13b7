package meta

import "github.com/quarrytide/tidemark/internal/base"

// Range is an entry of the range map.
type Range struct {
	Descriptor base.Descriptor
	Leader     base.NodeID // zero if unknown
	Term       uint64      // in which Leader was elected
	Version    uint64      // of the map, when this entry last changed
}
