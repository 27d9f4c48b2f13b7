package peers

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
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
	News     *news  `msg:",omitempty" since:"5"`
	// Greeting asks nothing, but to be asked in turn by a node that is not connected to this one.
	Greeting bool `msg:",omitempty" since:"5"`
	// Farewell asks nothing, and says that the process is stopping in order.
	Farewell bool `msg:",omitempty" since:"5"`
	// Claim asks for the number of a successor's run.
	Claim uint64 `msg:",omitempty" since:"6"`
}

// news is the asker's waivers, with what shows that it is a member.
type news struct {
	Lineage uint32
	Token   string
	Waivers identity.Waivers
}

// guestRequest is a [control.Request] from a node that is no member, and the cluster that it is meant for.
type guestRequest struct {
	Cluster string
	Lineage uint32
	Request []byte
}
