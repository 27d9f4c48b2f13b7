package node

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

//go:generate go tool msgp -file protocol.go -o codec_gen.go -io=false -tests=false -unexported

// peerInfo is what a node says to one that is starting.
type peerInfo struct {
	Token   string
	Cluster string // empty if it has not joined one
	Node    base.NodeID
	Members []meta.Node
	Serving bool   // it has heard from the meta group lately
	Seen    uint64 // the highest sequence number of the asker's log that it has seen
	Role    meta.NodeRole
}
