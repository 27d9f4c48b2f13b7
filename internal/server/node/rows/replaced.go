package rows

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// outageInReplaced returns an error if a transaction would only wait for an old range that may have its outcome.
func (s *Service) outageInReplaced(req *txn.Request) error {
	if s.cfg.Router.Outages.Hash() == 0 {
		return nil
	}
	for _, key := range req.FormerReceipts() {
		if s.cfg.Link.OutageAt(key) != nil {
			return txn.ErrOldRangeDown
		}
	}
	return nil
}

func (s *Service) isWatched(table base.TableID) bool { return s.cfg.Directory.Last().IsWatched(table) }

// A request waits up to withheldTime for a table that is withheld, and looks every withheldPause. It is longer than a swap takes while all ranges work.
const withheldTime, withheldPause = 2 * time.Second, 2 * time.Millisecond

// awaitTable returns once no node can serve the table that one has replaced.
func (s *Service) awaitTable(ctx context.Context, id base.TableID) error {
	for waited := time.Duration(0); ; {
		view := s.cfg.Directory.Last()
		if len(view.Revocations) == 0 {
			return nil
		}
		t, pause := view.TableByID(id), max(withheldPause, waited/8)
		if t == nil || !t.Withheld {
			return nil
		}
		waited += pause
		if waited > withheldTime || wait.For(ctx, pause) != nil {
			return meta.ErrWithheld(t.Schema.Definition().Name)
		}
	}
}
