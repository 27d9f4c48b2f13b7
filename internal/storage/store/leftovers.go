package store

import (
	"context"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// leftovers returns the range deletions that are in the store's files. Pebble keeps each until a
// compaction has removed all that it covers, so they are what an earlier process had yet to reclaim.
func (s *Store) leftovers(ctx context.Context) []statemachine.Interval {
	for {
		deleted, err := s.readDeletions(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if !errors.Is(err, errCompacted) {
			_ = s.onlyBadBlock(err) // a damaged store is about to be rebuilt, and need not be tidied
			return deleted
		}
	}
}

var errCompacted = errors.New("a compaction has replaced the file")

func (s *Store) readDeletions(ctx context.Context) (deleted []statemachine.Interval, _ error) {
	levels, err := s.db.SSTables(pebble.WithProperties())
	if err != nil {
		return nil, err
	}
	for _, tables := range levels {
		for _, table := range tables {
			if table.Properties.NumRangeDeletions == 0 {
				continue
			}
			if deleted, err = s.appendDeletions(ctx, deleted, tableName(table)); err != nil {
				return nil, err
			}
		}
	}
	return deleted, nil
}

func (s *Store) appendDeletions(ctx context.Context, deleted []statemachine.Interval, table string) ([]statemachine.Interval, error) {
	file, err := s.cfg.FS.Open(s.cfg.FS.PathJoin(s.cfg.Dir, table))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errCompacted
	} else if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, s.options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	defer reader.Close()
	spans, err := reader.NewRawRangeDelIter(ctx, sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if spans == nil || err != nil {
		return deleted, err
	}
	defer spans.Close()
	span, err := spans.First()
	for ; span != nil; span, err = spans.Next() {
		deleted = append(deleted, statemachine.Interval{Start: string(span.Start), End: string(span.End)})
	}
	return deleted, err
}
