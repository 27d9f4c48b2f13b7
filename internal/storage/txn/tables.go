package txn

import (
	"context"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// applyAcrossTables applies a commit so that other tables stay right if the anchor's range is lost for good, and its table is then deleted.
//
// The client is answered only once every participant has logged the commit. And if the other tables have several
// participants, one of those, the witness, logs it first, and from then on sees to the rest as the anchor does.
func (a *attempt) applyAcrossTables(ctx context.Context, untold []base.Span, commit ranges.Commit) (base.Timestamp, error) {
	defer a.end(a.id)
	holders := []base.Key{a.anchor}
	others := slices.DeleteFunc(slices.Clone(a.locked), func(b ranges.Bounds) bool { return b.First.Table() == a.anchor.Table() })
	if len(others) > 1 {
		witnessed := commit
		witnessed.Participants = a.locked
		// If the witness is down, the others must not stay locked for it. applyAt goes on waiting.
		a.cluster.Send(ctx, lockedPatience, ranges.Command{Key: a.witness, Commit: &witnessed})
		holders = append(holders, a.witness)
	}
	ts, err := a.applyAt(ctx, untold, commit)
	if err == nil {
		for _, key := range holders {
			a.finish(finished{txn: a.id, anchor: key})
		}
	}
	return ts, err
}
