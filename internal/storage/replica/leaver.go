package replica

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

const leaverAskTime = time.Second

// HaveReached reports whether a quorum of a range's members have applied a descriptor of it, or a later one.
//
// A member that has left must keep its replica until then. The others go by the old members until they hear that
// the change is committed, so if they lost their leader first, they could elect no other without the leaver's vote.
func (h *Host) HaveReached(d base.Descriptor) bool {
	question := wire.Append(h.sender.NewFrame(nil), d.ID, wire.Tail, &raftpb.Message{Index: math.MaxUint64})
	return d.HasQuorum(func(node base.NodeID) bool {
		if node == h.Node || !h.Network.Alive(node) {
			return false
		}
		answers, _ := h.ask(node, question, leaverAskTime)
		return len(answers) == 1 && answers[0].Index >= uint64(d.Generation)
	})
}
