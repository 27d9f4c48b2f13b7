package node

import (
	"errors"
	"fmt"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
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

// commandGate returns a check that refuses any command which has something later than this node's version.
// It catches a proposer that forgot to ask, and costs nothing once an upgrade is finished.
func (n *Node) commandGate() func(base.RangeID, []byte) error {
	type checks struct{ meta, ranges func([]byte) error }
	at := map[base.Version]checks{}
	for v := base.OldestVersion; v < n.Release; v++ {
		at[v] = checks{statemachine.DecoderAt[*meta.Command](v).Check, statemachine.DecoderAt[*ranges.Command](v).Check}
	}
	return func(id base.RangeID, command []byte) error {
		version := n.Version()
		if version == n.Release || len(command) == 0 {
			return nil
		}
		check := at[version].ranges
		if id == base.MetaRange {
			check = at[version].meta
		}
		if err := check(command); err != nil {
			return fmt.Errorf("the cluster is at version %d until 'tidemark upgrade finish' is run, and there %w", version, err)
		}
		return nil
	}
}
