package damage

import (
	"context"
	"errors"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/server/scrub"
	"github.com/quarrytide/tidemark/internal/storage/replica"
)

// scrubCost is about what reading a byte, checking it and decompressing it costs a core.
const scrubCost = 3 * time.Nanosecond

// NewScrubber returns a scrubber of a host's files, whose findings come to this handler.
func (h *Handler) NewScrubber(host *replica.Host) *scrub.Scrubber {
	db := host.Store
	return scrub.New(scrub.Config{
		Tables: db, Bytes: db.UsedBytes,
		ScrubRest: func(pace func(int) error) error {
			return errors.Join(h.scrubIdentity(), db.ScrubManifest(pace), host.ScrubLog(pace))
		},
		Permit: h.permitScrub, IsDamage: untrustworthy, BadTable: h.foundBadTable, BadRest: h.foundBadRest,
		FS: h.cfg.FS, Path: h.cfg.Folder.Data("scrubbed"), Logger: h.cfg.Logger,
	})
}

func (h *Handler) scrubIdentity() error {
	mended, err := h.cfg.Folder.ScrubIdentity()
	if mended && err == nil {
		h.cfg.Logger.Error("the node's identity file was missing or damaged, and has been written anew")
	}
	return err
}

func (h *Handler) permitScrub(ctx context.Context, bytes int) error {
	return h.cfg.Governor.Wait(ctx, governor.Everyone, time.Duration(bytes)*scrubCost)
}

// foundBadTable treats a bad block as if a read had met it.
func (h *Handler) foundBadTable(err error) {
	if !h.damaged.Load() {
		h.Fail(err)
	}
}

// foundBadRest takes damage that would stop the next start. The running node does not need
// those bytes, so it serves on until the cluster can spare it, and only then starts again.
func (h *Handler) foundBadRest(err error) {
	if h.damaged.Load() || !h.NeedsRebuilding(err) {
		return
	}
	ctx, cancel := context.WithTimeout(h.life, firstRetireTime)
	defer cancel()
	if _, refusal := h.AskToRetire(ctx); refusal != nil {
		h.logKeeping(err, refusal)
		return
	}
	h.Fail(ErrGivenUp)
}
