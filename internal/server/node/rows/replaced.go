package rows

import (
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// withoutLost leaves out of a [txn.Request.FormerKeys] those whose ranges are lost.
func (s *Service) withoutLost(formerKeys func(base.Key) []base.Key) func(base.Key) []base.Key {
	return func(key base.Key) []base.Key {
		return slices.DeleteFunc(formerKeys(key), func(former base.Key) bool { return s.isRangeLost(s.cfg.Directory.Last(), former) })
	}
}

// isRangeLost reports whether most voters of a key's range are on nodes that have been replaced, or are removed and down.
// Such a range has lost its outcomes along with its rows, which is a common reason to replace a table.
func (s *Service) isRangeLost(view *meta.View, key base.Key) bool {
	r, known := s.cfg.Ranges.Find(key)
	return known && !r.Descriptor.HasQuorum(func(id base.NodeID) bool {
		member := view.Node(id)
		return member != nil && (member.Staying() || !member.Lost && !slices.Contains(s.cfg.Book.Down(), id))
	})
}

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
		if waited += pause; waited > withheldTime || wait.For(ctx, pause) != nil {
			return meta.ErrWithheld(t.Schema.Definition().Name)
		}
	}
}
