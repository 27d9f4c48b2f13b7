package node

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// The deletion of a key or a table is answered once every node knows of it, or has been silent for so long that its view has
// lapsed. A machine whose clocks were frozen does not notice that lapse, and nor do its peers if they were frozen too. So
// no read, commit or download is answered without a word from the meta leader, which names the last version that deleted something.

// awaitRevocations returns once the node's view has every deletion that was made before asked was begun.
// It outlasts an election, for as long as the view does.
func (n *Node) awaitRevocations(ctx context.Context, asked func(context.Context) error) error {
	for goodTo := n.briefing.goodTo.Load(); asked(ctx) != nil; asked = n.meta.AskRevocations() {
		if ctx.Err() != nil || int64(n.Clock.Now()) >= goodTo {
			return errCutOff
		}
	}
	return n.catchUpTo(ctx, n.meta.Revoked())
}

// catchUpTo returns once the node's view is no older than a version that the meta leader has named.
func (n *Node) catchUpTo(ctx context.Context, revoked meta.CatalogVersion) error {
	if view := n.briefing.view.Load(); view != nil && view.Version >= revoked {
		return nil
	}
	_, err := n.Refresh(ctx)
	return err
}

// A request waits up to withheldTime for a table that is withheld, and looks every withheldPause. It is longer than a swap takes while all ranges work.
const withheldTime, withheldPause = 2 * time.Second, 2 * time.Millisecond

// awaitTable returns once no node can serve the table that one has replaced.
func (n *Node) awaitTable(ctx context.Context, id base.TableID) error {
	for waited := time.Duration(0); ; {
		view := n.briefing.view.Load()
		if len(view.Revocations) == 0 {
			return nil
		}
		t, pause := view.TableByID(id), max(withheldPause, waited/8)
		if t == nil || !t.Withheld {
			return nil
		}
		if waited += pause; waited > withheldTime || wait.For(ctx, pause) != nil {
			return meta.ErrWithheld(t.Schema.Definition().Name)
		}
	}
}
