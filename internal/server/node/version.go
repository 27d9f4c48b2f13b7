package node

import (
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// Version returns the version at which this node runs. It may use whatever is new in that version, and nothing later.
func (n *Node) Version() base.Version { return n.transport.Version() }

// settleVersion has the folder and the transport agree, before the node acts as a member. The transport is ahead if the store has just been replaced.
func (n *Node) settleVersion() error {
	return errors.Join(n.folder.Raise(n.Version()), n.transport.Raise(n.folder.Version()))
}

// saveVersion is what the transport does before it runs at a version.
func (n *Node) saveVersion(to base.Version) error {
	if n.folder.Version() < to {
		n.Logger.Info("the folder takes a new format, which earlier releases cannot open", "version", to)
	}
	return n.folder.Raise(to)
}

// followVersion takes the catalog's version. Only the first node to hear of that needs to, since the others have it from the connection.
func (n *Node) followVersion(view *meta.View) {
	if err := n.transport.Raise(view.ClusterVersion); err != nil {
		n.Logger.Error("this node cannot take the cluster's version", "error", err) // the next heartbeat tries again
	}
}
