package housekeeping

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// sweep deletes the data that was set aside and is spent. That of a node which missed a recovery never is.
func (k *Keeper) sweep(view *meta.View) error {
	return k.sweepBy(func(node base.NodeID, dir string) identity.Fate {
		switch {
		case view.RecoveredWithout(node):
			return identity.Keep
		case k.isSpent(view, node):
			return k.hearOut(k.life, node, dir)
		}
		return identity.Undecided
	})
}

func (k *Keeper) sweepBy(judge func(base.NodeID, string) identity.Fate) error {
	kept, err := k.cfg.Folder.Sweep(judge, k.saveDiscards)
	for _, path := range kept {
		k.cfg.Logger.Error("a range may have gone on without this node's earlier data, so that is kept until you delete it: 'tidemark ranges rescue' reads its rows", "folder", path)
	}
	return err
}

func (k *Keeper) hearOut(ctx context.Context, node base.NodeID, dir string) identity.Fate {
	store := k.cfg.Folder.Remains(dir)
	store.Node = node
	return k.cfg.Peers.HearOut(ctx, store).Fate
}

// isSpent reports whether the data that was set aside for a node may go. It stays until all that it held has been rebuilt,
// unless it takes the room that the rebuilding needs, and every range works without it.
func (k *Keeper) isSpent(view *meta.View, node base.NodeID) bool {
	if node == 0 {
		usage, err := k.cfg.Catalog.Usage(k.life)
		if err == nil && usage.UnderReplicated == 0 {
			return true
		}
	} else if view.Node(node) == nil {
		return true
	}
	if k.cfg.Pressure() < control.NoNewPins {
		return false
	}
	return k.canSpare(k.life, node, k.cfg.Catalog.Ask)
}

// canSpare reports whether the meta leader says that every range works without the data that was set aside for a node.
func (k *Keeper) canSpare(ctx context.Context, node base.NodeID, ask func(context.Context, *control.Request) (control.Response, error)) bool {
	_, err := ask(ctx, &control.Request{Spare: &node})
	if err != nil {
		k.cfg.Logger.Warn(setAsideStays, "error", err)
	}
	return err == nil
}

// MakeRoomToJoin returns once a new store has room to start, or no data that was set aside is left.
// [Keeper.Run] cannot make that room, since it runs only on a member.
func (k *Keeper) MakeRoomToJoin(ctx context.Context, hasRoom func() (bool, error)) error {
	for {
		enough, err := hasRoom()
		if err != nil || enough {
			return err
		}
		waiting := false
		err = k.sweepBy(func(node base.NodeID, dir string) (fate identity.Fate) {
			if k.canSpareAsGuest(ctx, node) {
				fate = k.hearOut(ctx, node, dir)
			}
			waiting = waiting || fate == identity.Undecided
			return fate
		})
		if err != nil || !waiting {
			return err
		}
		if err := wait.For(ctx, peers.RefusalPause); err != nil {
			return err
		}
	}
}

func (k *Keeper) canSpareAsGuest(ctx context.Context, node base.NodeID) bool {
	via, err := k.cfg.Peers.FindSponsor(ctx)
	if err != nil {
		k.cfg.Logger.Warn(setAsideStays, "error", err)
		return false
	}
	return k.canSpare(ctx, node, func(ctx context.Context, req *control.Request) (control.Response, error) {
		return k.cfg.Peers.AskVia(ctx, via, req)
	})
}
