package ranges

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Replaced returns, in key order, the span's rows at an earlier instant that this instant does not see, since they were replaced or deleted in between.
// Those are whole buckets, so it reads no other row. It reports false unless the earlier pin is ready here too.
func (r *Reading) Replaced(earlier base.Timestamp) (rows []schema.Row, held bool) {
	if !slices.Contains(r.in.ready, earlier) {
		return nil, false
	}
	ended := filter(r.in.buckets, func(b Bucket) bool { return b.Newest < r.in.ts })
	for _, old := range (Instant{ts: earlier, buckets: ended}).Read(r.view, r.span).history(0) {
		rows = append(rows, old.Row)
	}
	return rows, true
}
