package damage

import (
	"cmp"
	"context"

	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// retireAsWitness is [Handler.retire] for a store that does not run. It is heard before each request, so that no cluster which it refutes gives it up.
func (h *Handler) retireAsWitness(ctx context.Context, cause error) (meta.Result, error) {
	if h.cfg.Folder.IsOutgrown() { // it has been heard, and its roster is now that of the other history
		defer h.logPreserved()
		return h.retire(ctx, cause, h.AskToRetire)
	}
	store := h.cfg.Folder.Remains(h.cfg.Folder.Data())
	given, err := h.retire(ctx, cause, func(ctx context.Context) (meta.Result, error) {
		h.cfg.Peers.HearOut(ctx, store)
		return h.AskToRetire(ctx)
	})
	if err != nil {
		return given, err
	}
	store.Node = cmp.Or(store.Node, given.Node) // one that has lost its identity learns its node only now
	return given, h.preserveIfWitness(ctx, store)
}

// TestifyAsRemoved has a store heard before its process ends.
func (h *Handler) TestifyAsRemoved(ctx context.Context) {
	if h.cfg.Folder.IsOutgrown() {
		h.logPreserved()
		return
	}
	_ = h.preserveIfWitness(ctx, h.cfg.Folder.Remains(h.cfg.Folder.Data())) // its folder is left as it is in any case
}

// AwaitHearing is [Handler.TestifyAsRemoved] at a start, when the cluster may be down. Nothing need start the process again, so it waits for that.
func (h *Handler) AwaitHearing(ctx context.Context) {
	const why = "this node was removed, and ends once its cluster serves and has compared their histories. To add it again, stop it and give it an empty folder"
	store := h.cfg.Folder.Remains(h.cfg.Folder.Data())
	for !h.cfg.Folder.IsOutgrown() && !h.cfg.Peers.HearOut(ctx, store).Over {
		h.cfg.Directory.Refuse(why)
		h.cfg.Logger.Warn("waiting for peers", "reason", why)
		if wait.For(ctx, peers.RefusalPause) != nil {
			return
		}
	}
	h.TestifyAsRemoved(ctx)
}

func (h *Handler) preserveIfWitness(ctx context.Context, store identity.Remains) error {
	if h.cfg.Peers.HearOut(ctx, store).Fate != identity.Keep && !h.cfg.Folder.IsPreserved() {
		return nil
	}
	h.logPreserved()
	return h.cfg.Folder.Preserve()
}

func (h *Handler) logPreserved() {
	h.cfg.Logger.Error("this node's data may have acknowledged writes that the cluster lacks, so it is kept until you delete it: 'tidemark ranges rescue' reads its rows", "under", h.cfg.Folder.Dir())
}
