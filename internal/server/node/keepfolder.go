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
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	keepFolderEvery = 500 * time.Millisecond
	// reachedEvery is how often the identity is saved in any case. That bounds how much a log can lose from its end unnoticed.
	reachedEvery = time.Minute
	// segmentsToJoin is the room, in segments of the log, that a new store needs until it is a member. It is well within the disk guard's reserve.
	segmentsToJoin = 8

	setAsideStays = "the disk is short of room, and its set-aside folder must stay"
)

// keepFolder saves what the next start will want to know, and deletes data that was set aside.
// wasAlone is whether the folder named the node a lone voter before the replicas started.
func (n *Node) keepFolder(m *member, wasAlone bool) {
	noted := time.Now()
	for wait.For(n.life, keepFolderEvery) == nil {
		if time.Since(noted) > reachedEvery {
			noted = time.Now()
			n.noteReached()
		}
		view, err := n.directory.View()
		if err != nil {
			// A replica may have voted alone for only a moment. The next start must not go by that, even if the cluster is down until then.
			if !wasAlone && n.folder.Identity().LoneVoter && !m.host.VotesAlone() {
				_ = n.folder.Update(func(id *folder.Identity) { id.LoneVoter = m.host.VotesAlone() }) // if this fails, the next round tries again
			}
			continue
		}
		swept := n.folder.Sweep(func(node base.NodeID) bool { return n.isSpent(m, view, node) })
		if err := errors.Join(swept, n.noteNeeds(m)); err != nil {
			n.Logger.Warn("could not keep the node's folder up to date", "error", err)
		}
	}
}

func (n *Node) noteReached() {
	if err := n.folder.Update(func(id *folder.Identity) { id.Reached = n.log.Load().Seq() }); err != nil {
		n.Logger.Warn("could not record how far the log has come", "error", err)
	}
}

// noteNeeds saves which members a start can do without.
func (n *Node) noteNeeds(m *member) error {
	empty := slices.DeleteFunc(slices.Clone(n.book.Down()), n.ranges.Holds)
	if id := n.folder.Identity(); slices.Equal(empty, id.Empty) && m.host.VotesAlone() == id.LoneVoter {
		return nil
	}
	return n.folder.Update(func(id *folder.Identity) { id.Empty, id.LoneVoter = empty, m.host.VotesAlone() })
}

// noteAlone saves at once that the node is some range's only voter, so that every image from then on says so. If it cannot, [Node.noteNeeds] tries again.
func (n *Node) noteAlone() {
	if n.folder.Identity().LoneVoter {
		return
	}
	if err := n.folder.Update(func(id *folder.Identity) { id.LoneVoter = true }); err != nil {
		n.Logger.Warn("could not record that this node votes alone", "error", err)
	}
}

// isSpent reports whether the data that was set aside for a node may go. It stays until all that it held has been rebuilt,
// unless it takes the room that the rebuilding needs, and every range works without it.
func (n *Node) isSpent(m *member, view *meta.View, node base.NodeID) bool {
	if node == 0 {
		usage, err := n.catalog.Usage(n.life)
		if err == nil && usage.UnderReplicated == 0 {
			return true
		}
	} else if view.Node(node) == nil {
		return true
	}
	if control.PressureOf(m.keeper.Load()) < control.NoNewPins {
		return false
	}
	return n.canSpare(n.life, node, n.catalog.Ask)
}

// canSpare reports whether the meta leader says that every range works without the data that was set aside for a node.
func (n *Node) canSpare(ctx context.Context, node base.NodeID, ask func(context.Context, *control.Request) (control.Response, error)) bool {
	_, err := ask(ctx, &control.Request{Spare: &node})
	if err != nil {
		n.Logger.Warn(setAsideStays, "error", err)
	}
	return err == nil
}

// makeRoomToJoin returns once a new store has room to start, or no data that was set aside is left.
// [Node.keepFolder] cannot make that room, since it runs only on a member.
func (n *Node) makeRoomToJoin(ctx context.Context) error {
	for {
		disk, err := n.FS.GetDiskUsage(n.Dir)
		if err != nil || disk.AvailBytes >= segmentsToJoin*logSegmentBytes(disk) {
			return err
		}
		kept := false
		err = n.folder.Sweep(func(node base.NodeID) bool {
			spent := n.canSpareAsGuest(ctx, node)
			kept = kept || !spent
			return spent
		})
		if err != nil || !kept {
			return err
		}
		if err := wait.For(ctx, peers.RefusalPause); err != nil {
			return err
		}
	}
}

func (n *Node) canSpareAsGuest(ctx context.Context, node base.NodeID) bool {
	via, err := n.peers.FindSponsor(ctx)
	if err != nil {
		n.Logger.Warn(setAsideStays, "error", err)
		return false
	}
	return n.canSpare(ctx, node, func(ctx context.Context, req *control.Request) (control.Response, error) {
		return n.peers.AskVia(ctx, via, req)
	})
}
