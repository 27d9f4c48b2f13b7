package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/carryover"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// firstFormatWithOwnMarks is the first disk format whose nodes hear only their own cluster.
const firstFormatWithOwnMarks = 3

// start returns once the process may act as its node, with its run begun. A new store's first run follows no other.
func (n *Node) start(ctx context.Context) error {
	if n.run = 1; n.folder.Identity().Node == 0 {
		return n.folder.Migrate()
	}
	floor, served, err := n.membership.AwaitStart(ctx)
	if err != nil {
		n.directory.LiftRefusal()
		return err
	}
	n.heritage = carryover.Take(n.Carryover, n.folder.Identity().Token, n.log.Load().Seq(), floor, served)
	n.run, err = n.membership.BeginRun(floor)
	return err
}

// clearObservers gives an export node an empty log and store. After a crash meanwhile, it lacks one of them, and joins as a new member.
func (n *Node) clearObservers(roster identity.Roster) error {
	if err := errors.Join(n.log.Swap(nil).Close(), n.FS.RemoveAll(n.folder.Data("store")), n.FS.RemoveAll(n.folder.Data("log"))); err != nil {
		return err
	}
	n.emptied = true
	return errors.Join(n.folder.Update(func(id *folder.Identity) { id.SetRoster(roster); id.Runs = nil }), n.openLog())
}

// noteRun puts a peer's run in the log. A run is confirmed only by an entry that a majority has logged since, so that majority never forgets it.
func (n *Node) noteRun(node base.NodeID, run base.Run) { n.log.Load().NoteRun(node, run.Number) }

// startAfresh gives a store that has no id a new token. The folder may be an image from before its node joined,
// or one of many clones, and the cluster would give the old token an id that has voted.
func (n *Node) startAfresh(log *raftlog.Log) error {
	if log.Seq() > 0 {
		return fmt.Errorf("%w: its log is a member's, and its identity has no id", folder.ErrDamaged)
	}
	return n.folder.RenewToken()
}

func (n *Node) errRemoved() error {
	return fmt.Errorf("this node was removed from its cluster: empty %s to add it again", n.Dir)
}

// becomeMemberUnlessStopped is [Node.becomeMember], but it ends soon after ctx even while a disk that is full or hangs holds that up.
// The process is about to end, and the store is safe against a kill at any moment.
func (n *Node) becomeMemberUnlessStopped(ctx context.Context) (*member, error) {
	type result struct {
		member *member
		err    error
	}
	done := make(chan result, 1)
	go func() {
		m, err := n.becomeMember(ctx)
		done <- result{m, err}
	}()
	select {
	case r := <-done:
		return r.member, r.err
	case <-ctx.Done():
		wait.AtMost(drainTime, func() { <-done })
		return nil, ctx.Err()
	}
}
