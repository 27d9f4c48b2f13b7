package node

import (
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/server/node/carryover"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// withdraw hands over the node's leaderships, and then waits for the changes of voters that its ranges must finish before it may restart.
func (n *Node) withdraw(ctx context.Context, m *member) {
	n.directory.RequestHeartbeat() // the meta leader must stop counting on this node, and may just have given another up
	m.host.Leave(ctx)
	for slices.ContainsFunc(m.host.Replicas(), n.stillCountsLostNode) && wait.For(ctx, 20*time.Millisecond) == nil {
		continue
	}
}

// stillCountsLostNode reports whether a range has yet to demote a node that was given up. Until then, no voter that restarts can be confirmed.
func (n *Node) stillCountsLostNode(r *replica.Replica) bool {
	view := n.directory.Last()
	return view != nil && !r.Observes() && slices.ContainsFunc(r.Descriptor().Replicas, func(member base.Replica) bool {
		node := view.Node(member.ID.Node())
		return !member.Learner && node != nil && node.Lost
	})
}

// die is [damage.Config.Die]. Only a restart for a bad block leaves a carryover. After any other, a later run or another store may have taken this one's place.
func (n *Node) die(restart, badBlock bool) {
	text := ""
	if host := n.host(); badBlock && host != nil {
		text = carryover.Make(host, n.folder.Identity().Token, n.directory.IsCurrent())
	}
	n.Die(restart, text)
}
