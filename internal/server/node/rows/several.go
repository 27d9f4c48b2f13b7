package rows

import (
	"context"
	"errors"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// A read of several rows hears of revocations with its timestamp, before it asks any range.

// instantTime bounds such a read.
const instantTime = 5 * time.Second

// ReadPage implements [api.Cluster].
func (s *Service) ReadPage(ctx context.Context, q ranges.Query) (page txn.Page, err error) {
	err = s.readTables(ctx, []base.Key{q.Span.Start}, func(ctx context.Context) (err error) {
		page, err = txn.ReadPage(ctx, s.cfg.Link, q)
		return err
	})
	return page, err
}

// ReadKeys implements [api.Cluster].
func (s *Service) ReadKeys(ctx context.Context, keys []base.Key, mostBytes int) (rows map[base.Key]ranges.Found, ts base.Timestamp, err error) {
	err = s.readTables(ctx, keys, func(ctx context.Context) (err error) {
		rows, ts, err = txn.ReadKeys(ctx, s.cfg.Link, keys, mostBytes)
		return err
	})
	return rows, ts, err
}

// readTables runs a read of the tables that some keys are in.
func (s *Service) readTables(ctx context.Context, keys []base.Key, read func(context.Context) error) error {
	for _, key := range keys {
		if err := s.awaitTable(ctx, key.Table()); err != nil {
			return err
		}
	}
	s.cfg.Governor.NoteTraffic()
	ctx, cancel := context.WithTimeout(ctx, instantTime)
	defer cancel()
	err := read(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return base.Errorf(base.Unavailable, "the rows could not be read at one instant within %s: the meta group, or a transaction on them, has yet to answer", instantTime)
	}
	return err
}
