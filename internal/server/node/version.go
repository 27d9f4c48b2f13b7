package node

import (
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
)

// settleVersion has the folder and the transport agree, before the node acts as a member. The transport is ahead if the store has just been replaced.
func (n *node) settleVersion() error {
	return errors.Join(n.folder.Raise(n.transport.Version()), n.transport.Raise(n.folder.Version()))
}

// saveVersion is what the transport does before it runs at a version.
func (n *node) saveVersion(to base.Version) error {
	if n.folder.Version() < to {
		n.Logger.Info("the folder takes a new format, which earlier releases cannot open", "version", to)
	}
	return n.folder.Raise(to)
}
