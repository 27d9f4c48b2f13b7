package ranges

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Replaced returns, in key order, the span's rows at an earlier instant that this instant does not see, since they were replaced or deleted in between.
// Those are whole buckets, so it reads no other key. It reports false unless the earlier pin is ready here too, and the replica has all of their cells.
func (r *Reading) Replaced(earlier base.Timestamp) (rows []schema.Row, held bool) {
	if !slices.Contains(r.in.ready, earlier) {
		return nil, false
	}
	then := r.in.Read(r.view, r.span)
	then.in.ts = earlier
	then.load(func(b Bucket) bool { return b.Newest < r.in.ts })
	err := then.restoreAll(then.old, func(_ base.Timestamp, row schema.Row) error {
		if kindOf(then.old[len(rows)].value) != plainRow {
			row = slices.Clone(row)
		}
		rows = append(rows, row)
		return nil
	})
	return rows, err == nil
}
