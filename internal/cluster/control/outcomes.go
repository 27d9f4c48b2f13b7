package control

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// recorded returns the answer to an admin's request. The leader finds some answers without a command, and such
// an answer holds for the request's repeats only once it is logged. If a duplicate's outcome gets there first, it returns that.
func (l *Leader) recorded(ctx context.Context, o *meta.Origin, found meta.Result) (meta.Result, error) {
	var must bool
	if o != nil {
		l.inspect(func(m *meta.Machine) { must = m.MustRecord(o, found) })
	}
	if !must {
		return found, nil
	}
	return l.propose(ctx, &meta.Command{Origin: o, Outcome: &meta.Outcome{Err: found.Err, Snapshot: found.Snapshot}})
}

// claimSnapshot is [Leader.claim] for an admin's request. That a backup found no table is not its outcome, since its node asks again if there is one by then.
func (l *Leader) claimSnapshot(ctx context.Context, c meta.Claim) (meta.Result, error) {
	result, err := l.claim(ctx, c)
	if err != nil || len(c.Snapshot.Tables) == 0 && result.Err != nil && result.Err.Code == base.TableNotFound {
		return result, err
	}
	return l.recorded(ctx, c.Snapshot.Origin, result)
}
