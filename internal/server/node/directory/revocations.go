package directory

import (
	"context"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// A machine whose clocks were frozen cannot tell how old its view is. So no read, commit or download is answered without a word that names
// the last version of the catalog that took a right away. A read has that from majorities of its range and of the meta group, and the others from the meta leader.

// AwaitRevocations returns once the node's view has every deletion that was made before the call.
// It outlasts an election, for as long as the view does.
func (d *Directory) AwaitRevocations(ctx context.Context) error {
	for asked, goodTo := d.cfg.Meta.AskRevocations(), d.goodTo.Load(); asked(ctx) != nil; asked = d.cfg.Meta.AskRevocations() {
		if ctx.Err() != nil || int64(d.cfg.Clock.Now()) >= goodTo {
			return errCutOff
		}
	}
	return d.CatchUpTo(ctx, d.cfg.Meta.Revoked())
}

// CatchUpTo returns once the node's view is no older than a version that the meta leader has named.
func (d *Directory) CatchUpTo(ctx context.Context, revoked meta.CatalogVersion) error {
	if view := d.view.Load(); view != nil && view.Version >= revoked {
		return nil
	}
	_, err := d.Refresh(ctx)
	return err
}
