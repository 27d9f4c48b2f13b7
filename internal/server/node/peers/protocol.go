package peers

import (
	"github.com/quarrytide/tidemark/internal/base"
)

//go:generate go tool msgp -file protocol.go -o codec_gen.go -io=false -tests=false -unexported

// question says who is asking for an identity.Report.
type question struct {
	Cluster string // empty if it has not joined one
	Node    base.NodeID
	Process uint64
	Addr    string
	Moving  bool // its folder last ran at another address
	// CallBack asks to be sent Process at Addr, as an Echo.
	CallBack bool
	Echo     uint64 // a question that has one asks nothing
}

// guestRequest is a [control.Request] from a node that is no member, and the cluster that it is meant for.
type guestRequest struct {
	Cluster string
	Lineage uint32
	Request []byte
}
