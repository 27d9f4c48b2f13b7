package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

const (
	keepFolderEvery = 500 * time.Millisecond
	// reachedEvery is how often the identity is saved in any case. That bounds the age of a backup that could pass for the original.
	reachedEvery = time.Minute
)

// keepFolder saves what the next start will want to know, and deletes data that was set aside.
func (n *Node) keepFolder(m *member) {
	noted := time.Now()
	for range time.Tick(keepFolderEvery) {
		if time.Since(noted) > reachedEvery {
			noted = time.Now()
			n.noteReached()
		}
		view, err := n.View()
		if err != nil {
			continue
		}
		swept := n.folder.Sweep(func(node base.NodeID) bool { return n.isSpent(m, view, node) })
		if err := errors.Join(swept, n.noteEmpty()); err != nil {
			n.Logger.Warn("could not keep the node's folder up to date", "error", err)
		}
	}
}

func (n *Node) noteReached() {
	if err := n.folder.Update(func(id *folder.Identity) { id.Reached = n.log.Load().Seq() }); err != nil {
		n.Logger.Warn("could not record how far the log has come", "error", err)
	}
}

func (n *Node) noteEmpty() error {
	empty := slices.DeleteFunc(slices.Clone(n.book.Down()), n.ranges.Holds)
	if slices.Equal(empty, n.folder.Identity().Empty) {
		return nil
	}
	return n.folder.Update(func(id *folder.Identity) { id.Empty = empty })
}

// isSpent reports whether the data that was set aside for a node may go. It stays until all that it held has been rebuilt,
// unless it takes the room that the rebuilding needs, and every range works without it.
func (n *Node) isSpent(m *member, view *meta.View, node base.NodeID) bool {
	if node == 0 {
		usage, err := n.Usage(context.Background())
		if err == nil && usage.UnderReplicated == 0 {
			return true
		}
	} else if view.Node(node) == nil {
		return true
	}
	if control.PressureOf(m.keeper.Load()) < control.NoNewPins {
		return false
	}
	for _, member := range view.Nodes {
		if member.ID != node && (node != 0 || !member.Lost) { // data of an unknown node may be that of any lost one
			continue
		}
		if _, err := n.askMeta(context.Background(), &control.Request{Spare: member.ID}); err != nil {
			n.Logger.Warn("the disk is short of room, and its set-aside folder must stay", "error", err)
			return false
		}
	}
	return true
}
