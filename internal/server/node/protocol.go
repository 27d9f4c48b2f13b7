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
	Token   string
	// Objection, if it is set, is the asker's proof that acknowledged writes are lost. It asks for nothing else.
	Objection string
	Lineage   uint32
	// Splinter, if it is set, has the tokens of the stores that the objection is to: one from before most of the members joined, and those that joined that one.
	Splinter []string
	// CallBack, unless it is zero, is a number that the asker wants to be sent at its address, as an Echo.
	CallBack uint64
	Echo     uint64 // a question that has one asks nothing
}

// formerMember is a store that has left the cluster.
type formerMember struct {
	Node   base.NodeID
	Token  string
	Joined uint64
}

// guestRequest is a [control.Request] from a node that is no member, and the cluster that it is meant for.
type guestRequest struct {
	Cluster string
	Lineage uint32
	Request []byte
}

// peerInfo is what a node says to one that is starting.
type peerInfo struct {
	Token    string
	Cluster  string // empty if it has not joined one
	Node     base.NodeID
	Members  []meta.Node
	Serving  bool   // it has heard from the meta group lately
	Seen     uint64 // the highest sequence number of the asker's log that it has seen
	Role     meta.NodeRole
	Addr     string // that it advertises
	Moves    uint32
	Moving   bool        // it has a new address, and has not been vouched for there
	Occupant base.NodeID // the member to which it is connected at the asker's address, if any
	Join     []string    // its --join, while it has no cluster
	Callers  []string    // where members that have moved have asked from: all if the asker has moved too, or else its own copy

	// These are as in its identity.
	Lineage   uint32
	Ancestors []uint32
	Proposal  uint32
	Firm      bool

	// These let the asker check what it has seen of this node's log.
	Seq      uint64
	Gaps     [][2]uint64
	Running  bool           // it has been vouched for
	Empty    []base.NodeID  // members that it knows to be down, with no replica
	Holds    bool           // it runs, and has replicas
	Former   []formerMember // as in its identity
	LastNode base.NodeID    // as in its identity
	Hearsay  []base.Gap     // as in its identity, for an asker that has yet to join
	Copied   bool           // its folder is a copy that has not been accepted, or is in doubt
}
