package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/rangekey"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// storedDeletions returns the range deletions that are in the store's files. Pebble keeps each until a
// compaction has removed all that it covers, so they are what an earlier process had yet to reclaim.
func (s *Store) storedDeletions(ctx context.Context) []statemachine.Interval {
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
	reader, err := s.openTable(ctx, s.cfg.FS, table)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	err = eachDeletion(ctx, reader, 0, func(in statemachine.Interval, _ pebble.SeqNum) { deleted = append(deleted, in) })
	return deleted, err
}

func (s *Store) openTable(ctx context.Context, disk vfs.FS, table string) (*sstable.Reader, error) {
	file, err := disk.Open(disk.PathJoin(s.cfg.Dir, table))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errCompacted
	} else if err != nil {
		return nil, err
	}
	return s.readerOf(ctx, file)
}

// readerOf returns a reader that closes the file. It has no cache.
func (s *Store) readerOf(ctx context.Context, file sstable.ReadableFile) (*sstable.Reader, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, s.options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return reader, nil
}

// eachDeletion visits the intervals that a file deletes, each with the sequence number of its latest deletion. Unless before is zero, it leaves out those from there on.
func eachDeletion(ctx context.Context, reader *sstable.Reader, before pebble.SeqNum, visit func(statemachine.Interval, pebble.SeqNum)) error {
	spans, err := reader.NewRawRangeDelIter(ctx, sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if spans == nil || err != nil {
		return err
	}
	defer spans.Close()
	span, err := spans.First()
	for ; span != nil; span, err = spans.Next() {
		if i := slices.IndexFunc(span.Keys, func(k rangekey.Key) bool { return before == 0 || k.SeqNum() < before }); i >= 0 { // they are the latest first
			visit(statemachine.Interval{Start: string(span.Start), End: string(span.End)}, span.Keys[i].SeqNum())
		}
	}
	return err
}
