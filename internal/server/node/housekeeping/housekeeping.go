// Package housekeeping looks after a node's folder. It saves what the next start will want to know, deletes data that was set aside once the cluster can spare it,
// and keeps the copies of discarded log entries.
package housekeeping

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/catalog"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/server/rescue"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	keepFolderEvery = 500 * time.Millisecond
	// reachedEvery is how often the identity is saved in any case. That bounds how much a log can lose from its end unnoticed.
	reachedEvery = time.Minute

	setAsideStays = "the disk is short of room, and its set-aside folder must stay"
)

// Config is the parts of a node that a [Keeper] works with.
type Config struct {
	Folder    *folder.Folder
	Book      *route.Book
	Ranges    *route.Map
	Directory *directory.Directory
	Catalog   *catalog.Client
	Peers     *peers.Service
	Discards  rescue.Discards
	Logger    *slog.Logger
	// Now returns the cluster's time, and Wall the time of day.
	Now  func() base.Time
	Wall func() time.Time
	// Log returns the node's log, or nil while that is not open.
	Log func() *raftlog.Log
	// Pressure says how short of disk the node is. It is called only on a member.
	Pressure func() control.Pressure
}

// Keeper looks after one folder.
type Keeper struct {
	cfg  Config
	life context.Context
	// discardsTurn has a token while a sweep writes among the discards, or their drafts are being removed.
	discardsTurn chan struct{}
}

// New returns a keeper whose loop ends with ctx.
func New(ctx context.Context, cfg Config) *Keeper {
	return &Keeper{cfg: cfg, life: ctx, discardsTurn: make(chan struct{}, 1)}
}

// Run saves what the next start will want to know, and deletes data that was set aside.
// wasAlone is whether the folder named the node a lone voter before the replicas started.
func (k *Keeper) Run(host *replica.Host, wasAlone bool) {
	noted := time.Now()
	for wait.For(k.life, keepFolderEvery) == nil {
		if time.Since(noted) > reachedEvery {
			noted = time.Now()
			k.NoteReached()
		}
		view, err := k.cfg.Directory.View()
		if err != nil {
			// A replica may have voted alone for only a moment. The next start must not go by that, even if the cluster is down until then.
			if !wasAlone && k.cfg.Folder.Identity().LoneVoter && !host.VotesAlone() {
				_ = k.cfg.Folder.Update(func(id *folder.Identity) { id.LoneVoter = host.VotesAlone() }) // if this fails, the next round tries again
			}
			continue
		}
		if err := errors.Join(k.sweep(view), k.noteNeeds(host)); err != nil {
			k.cfg.Logger.Warn("could not keep the node's folder up to date", "error", err)
		}
	}
}

// NoteReached saves how far the log has come, so that a start can tell if it has lost its end.
func (k *Keeper) NoteReached() {
	if err := k.cfg.Folder.Update(func(id *folder.Identity) { id.Reached, id.Marks = k.cfg.Log().Seq(), k.cfg.Log().SeqsByRun() }); err != nil {
		k.cfg.Logger.Warn("could not record how far the log has come", "error", err)
	}
}

// noteNeeds saves which members a start can do without.
func (k *Keeper) noteNeeds(host *replica.Host) error {
	empty := slices.DeleteFunc(slices.Clone(k.cfg.Book.Down()), k.cfg.Ranges.Holds)
	if id := k.cfg.Folder.Identity(); slices.Equal(empty, id.Empty) && host.VotesAlone() == id.LoneVoter {
		return nil
	}
	return k.cfg.Folder.Update(func(id *folder.Identity) { id.Empty, id.LoneVoter = empty, host.VotesAlone() })
}

// NoteAlone saves at once that the node is some range's only voter, so that every image from then on says so. If it cannot, [Keeper.noteNeeds] tries again.
func (k *Keeper) NoteAlone() {
	if k.cfg.Folder.Identity().LoneVoter {
		return
	}
	if err := k.cfg.Folder.Update(func(id *folder.Identity) { id.LoneVoter = true }); err != nil {
		k.cfg.Logger.Warn("could not record that this node votes alone", "error", err)
	}
}
