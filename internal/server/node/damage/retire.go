package damage

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// firstRetireTime bounds how long a node with a bad block withholds its votes while it asks to be given up.
const firstRetireTime = 3 * time.Second

var (
	// ErrGivenUp says that the store is no member any more.
	ErrGivenUp   = fmt.Errorf("%w: the cluster has given it up", folder.ErrDamaged)
	errOutgrown  = fmt.Errorf("%w: the cluster has gone on from another history", folder.ErrDamaged)
	errUnreached = errors.New("its peers do not reach it at its --advertise, which may be another node's")
)

// MindBadBlock returns an error if the cluster has given the store up. Otherwise the node must run on it, and goes on asking.
func (h *Handler) MindBadBlock(ctx context.Context) error {
	first, cancel := context.WithTimeout(ctx, firstRetireTime)
	defer cancel()
	_, refusal := h.AskToRetire(first)
	if refusal == nil {
		return folder.ErrBadBlock
	}
	h.logKeeping(folder.ErrBadBlock, refusal)
	h.damaged.Store(true)
	go func() {
		if _, err := h.retire(ctx, folder.ErrBadBlock, h.AskToRetire); err == nil {
			h.Fail(folder.ErrBadBlock)
		}
	}()
	return nil
}

// GiveUpData sets the data aside, once the cluster has done with it.
func (h *Handler) GiveUpData(ctx context.Context, cause error) error {
	if h.damaged.Load() { // it is asking already, and starts again when it may
		h.cfg.Logger.Error("this node cannot run on its data", "error", cause)
		<-ctx.Done()
		return ctx.Err()
	}
	var given meta.Result
	var err error
	if id := h.cfg.Folder.Identity(); id.Node != 0 || id.Token == "" { // a store that has yet to join holds nothing
		given, err = h.retireAsWitness(ctx, cause)
	}
	if err != nil {
		return err
	}
	if given.Removed {
		h.quitRemoved()
		return ctx.Err()
	}
	h.cfg.Logger.Error("setting this node's data aside, and rejoining with none", "error", cause)
	return h.cfg.Folder.SetAside(given.Node)
}

// retire asks until the cluster has given this store up, or ctx ends.
func (h *Handler) retire(ctx context.Context, cause error, ask func(context.Context) (meta.Result, error)) (meta.Result, error) {
	for {
		result, err := ask(ctx)
		if err == nil || ctx.Err() != nil {
			return result, err
		}
		h.logKeeping(cause, err)
		if err := wait.For(ctx, peers.RefusalPause); err != nil {
			return result, err
		}
	}
}

func (h *Handler) logKeeping(fault, refusal error) {
	h.cfg.Logger.Error("keeping this node's data in place until the cluster can spare it", "fault", fault, "error", refusal)
}

// AskToRetire asks the cluster, once, to give this store up.
func (h *Handler) AskToRetire(ctx context.Context) (meta.Result, error) {
	via, err := h.cfg.Peers.FindSponsor(ctx)
	if err != nil {
		return meta.Result{}, err
	}
	return h.retireVia(ctx, via)
}

func (h *Handler) retireVia(ctx context.Context, via peers.Sponsor) (meta.Result, error) {
	if !h.cfg.Peers.AwaitEcho(ctx, peers.AskTime) && !h.cfg.Peers.WasGivenUp(ctx, via) { // it may be a clone, which may only hear what has become of its node
		return meta.Result{}, errUnreached
	}
	id := h.cfg.Folder.Identity()
	resp, err := h.cfg.Peers.AskVia(ctx, via, &control.Request{Retire: &control.Retirement{Node: id.Node, Token: id.Token, Addr: h.cfg.Addr, Running: h.cfg.Log() != nil, Readable: h.cfg.Folder.HasBadBlock()}})
	return resp.Result, err
}

// AskAboutDismissal returns an error if the cluster has given this store up, or now does. A decision only says whom to ask:
// nothing less than the word of a meta leader that had the store's token may end it.
func (h *Handler) AskAboutDismissal(ctx context.Context, v identity.Decision, answers identity.Answers) error {
	if v.Successor != "" {
		via := peers.SponsorAt(answers, v.Successor)
		if _, err := h.retireVia(ctx, via); err != nil {
			h.cfg.Logger.Warn("the cluster that has outgrown this folder does not give it up yet", "error", err)
			return nil
		}
		// The new store joins by that cluster's members.
		return errors.Join(errOutgrown, h.cfg.Folder.Update(func(id *folder.Identity) { id.SetRoster(via.Roster) }), h.cfg.Folder.MarkOutgrown())
	}
	if v.Dismisser != "" && h.cfg.Peers.WasGivenUp(ctx, peers.SponsorAt(answers, v.Dismisser)) {
		return ErrGivenUp
	}
	return nil
}
