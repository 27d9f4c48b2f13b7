// Package join gives a new store its id: from the cluster that its node finds, or by founding one on the init command.
package join

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/catalog"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// Config is the parts of a node that a [Joiner] works with.
type Config struct {
	Addr       string
	SplitBytes int64
	Release    base.Version
	Folder     *folder.Folder
	Transport  *transport.Transport
	Peers      *peers.Service
	Catalog    *catalog.Client
	Logger     *slog.Logger
	// Self returns the node as the catalog should list it.
	Self func() meta.Node
	// Joined is closed once the node acts as a member.
	Joined <-chan struct{}
}

// Joiner is one process's part in making a cluster.
type Joiner struct {
	cfg       Config
	life      context.Context
	foundings chan founding
}

// New returns a joiner that answers its peers until ctx ends.
func New(ctx context.Context, cfg Config) *Joiner { return &Joiner{cfg, ctx, make(chan founding)} }

// Join gives a new store its id: from the cluster if there is one, or else by being told to found it.
func (j *Joiner) Join(ctx context.Context) error {
	j.cfg.Logger.Info("waiting to join a cluster, or for the init command")
	for {
		pause := peers.RetryPause
		if via, err := j.cfg.Peers.FindSponsor(ctx); err == nil {
			resp, err := j.cfg.Peers.AskVia(ctx, via, &control.Request{Command: &meta.Command{Join: new(j.cfg.Self())}})
			if base.CodeOf(err) == base.InUse {
				j.cfg.Logger.Error("waiting to be let into the cluster", "error", err)
				pause = peers.RefusalPause
			}
			if err == nil {
				return j.cfg.Folder.Update(func(id *folder.Identity) {
					id.Cluster, id.Node = via.Cluster, resp.Result.Node
					id.MoveTo(j.cfg.Addr, via.Lineage, via.Roster)
				})
			}
		} else if !errors.Is(err, peers.ErrNoSponsor) {
			j.cfg.Logger.Error("cannot tell which cluster to join", "error", err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case f := <-j.foundings:
			err := j.found(f)
			f.saved <- err
			return err
		case <-time.After(pause):
		}
	}
}
