package txn

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// Close has the ranges of a deleted table take no more transactions. It calls finished for each one
// that can now be removed. Any other has decided a commit that another table may not have heard of.
func Close(ctx context.Context, cluster Cluster, spans []base.Span, finished func(base.Span)) error {
	return Broadcast(ctx, cluster, spans, ranges.Command{Close: true}, func(r ranges.Result) {
		if !r.Waiting {
			finished(r.Span)
		}
	})
}
