package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A compaction cannot read past a bad block, even if all that it held has been deleted since. So a store that no peer can replace
// gets rid of such a block by writing its file anew. The new file takes the old one's place at the next start, since
// until then Pebble may have cached blocks by their offsets. It has the same length, which the manifest records.

const rewrittenSuffix = ".rewritten"

// everything has every key of a store.
var everything = statemachine.Interval{Start: "\x00", End: "\xff"}

// Rewrite prepares a file that has all that can be read of another. It does so only if all
// the rest has been deleted since, and otherwise returns the intervals that are still tainted.
func (s *Store) Rewrite(table TableFile) (taints []statemachine.Interval, _ error) {
	if table >= runFiles {
		return s.undeletedValues(table)
	}
	name := s.cfg.FS.PathBase(s.pathOf(table))
	if _, err := s.cfg.FS.Stat(s.pathOf(table)); errors.Is(err, fs.ErrNotExist) && !slices.Contains(s.TableFiles(), table) {
		return nil, nil
	}
	err := s.prepareCopy(name, s.copyOptions(s.db.TableFormat()), func(skipped []statemachine.Interval) bool {
		taints = s.undeleted(table, skipped)
		taints = statemachine.Union(append(taints, s.severed(skipped)...))
		return len(taints) == 0
	})
	return taints, err
}

func (s *Store) copyOptions(format sstable.TableFormat) sstable.WriterOptions {
	options := s.options.MakeWriterOptions(6, format)
	options.FilterPolicy = nil           // so that it is shorter, whichever block was bad
	options.WritingToLowestLevel = false // or Pebble would hide its deletions from readers
	return options
}

// prepareCopy copies all that can be read of a file. The copy is to take the file's place if the caller can spare what it lacks.
func (s *Store) prepareCopy(name string, options sstable.WriterOptions, canSpare func(skipped []statemachine.Interval) bool) error {
	disk := s.cfg.FS
	path, draft := disk.PathJoin(s.cfg.Dir, name), disk.PathJoin(s.cfg.importDir(), name)
	old, err := disk.Stat(path)
	if err != nil {
		return err
	}
	defer func() { _ = disk.Remove(draft) }() // unless it has been renamed
	file, err := disk.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w := sstable.NewRawWriter(objstorageprovider.NewFileWritable(file), options)
	skipped, err := s.copyReadable(w, name)
	if err := errors.Join(err, w.Close()); err != nil {
		return err
	}
	spared := canSpare(skipped)
	if !spared {
		return nil
	}
	if err := s.pad(draft, old.Size()); err != nil {
		return err
	}
	if err := disk.Rename(draft, path+rewrittenSuffix); err != nil {
		return err
	}
	return s.witness.syncDir()
}

// undeleted returns the parts of some intervals of a file that no later file durably deletes.
func (s *Store) undeleted(table TableFile, intervals []statemachine.Interval) (rest []statemachine.Interval) {
	s.Flush()
	levels, err := s.db.SSTables()
	s.check(err)
	for _, t := range slices.Concat(levels...) {
		for _, in := range intervals {
			for in = clip(in, boundsOf(t)); TableFile(t.BackingSSTNum) == table && in.Start < in.End; {
				m := s.mergeFiles(in, importFileBytes)
				m.tainted = []dated{{in, t.LargestSeqNum}}
				_, page := m.result()
				in.Start, rest = page.Next, append(rest, page.Tainted...)
			}
		}
	}
	return statemachine.Union(rest)
}

// severed returns the rows that come just before some skipped intervals, and that have lost their bases. One row's values may span two blocks.
func (s *Store) severed(skipped []statemachine.Interval) (rows []statemachine.Interval) {
	for _, in := range skipped {
		key := strings.TrimSuffix(in.Start, "\x00")
		if last, found := s.mergeFiles(statemachine.Only(key), math.MaxInt).latest(key); found && checkRow([]byte(key), last.value) != nil {
			rows = append(rows, statemachine.Only(key))
		}
	}
	return rows
}

// copyReadable returns the intervals of which it has left something out.
func (s *Store) copyReadable(w sstable.RawWriter, name string) (skipped []statemachine.Interval, _ error) {
	all := []statemachine.Interval{everything}
	reader, err := s.openTable(context.Background(), s.rereading(), name)
	if err != nil {
		return all, unlessDamage(err)
	}
	defer reader.Close()
	for in := everything; in.Start < in.End; in.Start = skipped[len(skipped)-1].End {
		var unwritten error
		unread := eachPoint(reader, in, func(key pebble.InternalKey, value []byte) bool {
			in.Start, unwritten = string(key.UserKey)+"\x00", w.Add(key, value, false)
			return unwritten == nil
		})
		if err := errors.Join(unwritten, unlessDamage(unread)); err != nil {
			return nil, err
		} else if unread == nil {
			break
		}
		skipped = append(skipped, statemachine.Interval{Start: in.Start, End: nextBlock(reader, in)})
	}
	spans, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil {
		return all, unlessDamage(err)
	} else if spans == nil {
		return skipped, nil
	}
	defer spans.Close()
	span, err := spans.First()
	for ; span != nil; span, err = spans.Next() {
		if err := w.EncodeSpan(*span); err != nil {
			return nil, err
		}
	}
	return skipped, err
}

func unlessDamage(err error) error {
	if isRefusal(err) {
		return err
	}
	return nil
}

// pad makes a table so long, by writing its footer again at the new end. Nothing else is found by its distance from there.
func (s *Store) pad(path string, length int64) error {
	source, err := s.cfg.FS.Open(path)
	if err != nil {
		return err
	}
	reader, err := s.readerOf(context.Background(), source)
	if err != nil {
		return err
	}
	defer reader.Close()
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	footer := make([]byte, layout.Footer.Length)
	if _, err := source.ReadAt(footer, int64(layout.Footer.Offset)); err != nil {
		return err
	}
	at := length - int64(len(footer))
	if at < int64(layout.Footer.Offset) {
		return fmt.Errorf("%s would be longer than the file that it replaces", path)
	}
	file, err := s.cfg.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(footer, at)
	return errors.Join(err, file.Sync(), file.Close())
}

// swapRewritten puts the files that [Store.Rewrite] has prepared in their places. Pebble deletes any that it no longer needs.
func (w *manifestWitness) swapRewritten() error {
	names, err := w.List(w.dir)
	for _, name := range names {
		if table, found := strings.CutSuffix(name, rewrittenSuffix); found {
			err = errors.Join(err, w.Rename(w.PathJoin(w.dir, name), w.PathJoin(w.dir, table)), w.syncDir())
		}
	}
	return err
}
