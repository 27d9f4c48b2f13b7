package txnlink

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// LocateBefore implements [txn.Leaders].
func (l *Link) LocateBefore(span base.Span) base.Span { return l.cfg.Router.LocateBefore(span) }

// Query implements [txn.Leaders].
func (l *Link) Query(ctx context.Context, queries ...ranges.Query) ([]ranges.QueryResult, error) {
	results := make([]ranges.QueryResult, len(queries))
	look := func(i int) (err error) {
		if err = cmp.Or(ctx.Err(), l.OutageAt(queries[i].Span.Start)); err == nil {
			results[i], err = contain.Value(func() (ranges.QueryResult, error) { return l.cfg.Router.Query(ctx, queries[i]) })
		}
		return err
	}
	var others errgroup.Group
	for i := 1; i < len(queries); i++ {
		others.Go(func() error { return look(i) })
	}
	return results, cmp.Or(look(0), others.Wait())
}

// OutageAt returns an error if a key's range is known to be down, so that a call to it would only wait.
func (l *Link) OutageAt(key base.Key) error {
	if nodes := l.cfg.Router.Awaited(key); nodes != nil {
		return base.Errorf(base.Unavailable, "a range that the request needs cannot serve: it waits for the nodes %v, as 'tidemark status' explains", nodes)
	}
	return nil
}
