package node

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

//go:generate go tool msgp -file protocol.go -o codec_gen.go -io=false -tests=false -unexported

// vouchQuestion says who is asking for a [peerInfo].
type vouchQuestion struct {
	Cluster string // empty if it has not joined one
	Node    base.NodeID
	Addr    string
	Moved   bool // the cluster last knew it at another address
}

// guestRequest is a [control.Request] from a node that is no member, and the cluster that it is meant for.
type guestRequest struct {
	Cluster string
	Request []byte
}

// peerInfo is what a node says to one that is starting.
type peerInfo struct {
	Token   string
	Cluster string // empty if it has not joined one
	Node    base.NodeID
	Members []meta.Node
	Serving bool   // it has heard from the meta group lately
	Seen    uint64 // the highest sequence number of the asker's log that it has seen
	Role    meta.NodeRole
	Addr    string // that it advertises
	Moves   uint32
	Callers []string // where members that have moved have asked from, if the asker has moved too
}
