package txn

import (
	"context"
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// altered has those of a transaction's tables whose columns have ever changed.
type altered map[base.TableID]*schema.Table

func alteredIn(ops []Op) (tables altered) {
	for i := range ops {
		if op := &ops[i]; op.Table.Revision() > 0 {
			if tables == nil {
				tables = altered{}
			}
			tables[op.Key.Table()] = op.Table
		}
	}
	return tables
}

// revision returns the one at which the writes to a key's table were made.
func (tables altered) revision(key base.Key) base.Revision {
	if t := tables[key.Table()]; t != nil {
		return t.Revision()
	}
	return 0
}

// tell returns the command that brings a key's range to that revision.
func (tables altered) tell(key base.Key) ranges.Command {
	return ranges.Command{Key: key, Alter: tables[key.Table()].History()}
}

// refuseUnlessSettled returns the outcome of an earlier duplicate. If there is none, it records the refusal, and so no duplicate will commit.
func (t *transaction) refuseUnlessSettled(ctx context.Context, refusal *base.Error) (base.Timestamp, error) {
	a := &attempt{transaction: t, id: t.begin(), failure: refusal}
	defer t.end(a.id)
	if t.obstacle = t.mayRecord(ctx); t.obstacle == nil {
		if ts, err := a.fail(ctx); !errors.Is(err, errRetry) {
			return ts, err
		}
	}
	return 0, t.giveUp()
}
