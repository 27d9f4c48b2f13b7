package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store/runs"
)

// View is the store as it was at one moment. It is not safe for concurrent use.
type View struct {
	store *Store
	iter  *pebble.Iterator
	runs  *runs.Reader
	files *FrozenFiles // the same moment, if the store is damaged
}

// View opens a view. It keeps files from being deleted, so close it soon.
func (s *Store) View() *View {
	if !s.cfg.Damaged {
		return s.view(nil)
	}
	files := s.FreezeFiles()
	iter, err := files.snapshot.NewIter(nil)
	s.check(err)
	return &View{s, iter, files.runs, files}
}

// DurableView opens a view of what a crash would leave. Only its Scan keeps to that.
func (s *Store) DurableView() *View {
	return s.view(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
}

func (s *Store) view(options *pebble.IterOptions) *View {
	reader := s.runs.NewReader()
	iter, err := s.db.NewIter(options)
	s.check(err)
	reader.Fix()
	return &View{store: s, iter: iter, runs: reader}
}

// Scan implements [statemachine.Scanner].
func (v *View) Scan(start, end string, yield func(key, value []byte) bool) {
	v.store.check(v.scan(v.iter, start, end, yield))
}

// TryScan is [View.Scan], except that on a store that is known to be damaged, it returns the error of a bad block.
// It has then yielded every record up to the last one that it could read, and the view is still good for other keys.
func (v *View) TryScan(start, end string, yield func(key, value []byte) bool) error {
	if !v.store.cfg.Damaged {
		v.Scan(start, end, yield)
		return nil
	}
	for more := true; more && start < end; {
		note := func(key, value []byte) bool {
			start, more = string(key)+"\x00", yield(key, value)
			return more
		}
		iter, err := v.iter.Clone(pebble.CloneOptions{})
		v.store.check(err)
		if err = v.store.onlyBadBlock(errors.Join(v.scan(iter, start, end, note), iter.Close())); err == nil || v.files == nil {
			return err
		}
		// Pebble also fails at a block that lies beyond the end, or whose keys have all been deleted since.
		next := v.files.scanUpToHole(statemachine.Interval{Start: start, End: end}, note)
		if next == "" {
			return err
		}
		start = next
	}
	return nil
}

// Within runs work that only reads the view. On a store that is known to be damaged, a scan that meets a bad block
// does not return to that work, which must therefore release its locks with defer, and the block's error is returned.
func (v *View) Within(work func(statemachine.Scanner)) (err error) {
	if !v.store.cfg.Damaged {
		work(v)
		return nil
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case cutShort:
			err = cause.error
		default:
			panic(cause)
		}
	}()
	work(unwindingScanner{v})
	return nil
}

type cutShort struct{ error }

type unwindingScanner struct{ view *View }

func (s unwindingScanner) Scan(start, end string, yield func(key, value []byte) bool) {
	if err := s.view.TryScan(start, end, yield); err != nil {
		panic(cutShort{err})
	}
}

// ScanAsFarAsItCan is [View.TryScan], which reads the first block of each file in its way before it yields any record.
// After a bad block this goes on from one file's first key to the next, so such a block hides no key before its file.
func (v *View) ScanAsFarAsItCan(start, end string, yield func(key, value []byte) bool) error {
	if !v.store.cfg.Damaged {
		return v.TryScan(start, end, yield)
	}
	more := true
	note := func(key, value []byte) bool {
		start, more = string(key)+"\x00", yield(key, value)
		return more
	}
	if err := v.TryScan(start, end, note); err == nil || !more {
		return err
	}
	levels, err := v.store.db.SSTables() // these may not be the view's, which can cost only some of the gain
	v.store.check(err)
	bounds := []string{end}
	for _, table := range slices.Concat(levels...) {
		if first := string(table.Smallest.UserKey); start < first && first < end {
			bounds = append(bounds, first)
		}
	}
	slices.Sort(bounds)
	for _, bound := range slices.Compact(bounds) {
		if err := v.TryScan(start, bound, note); err != nil || !more {
			return err
		}
		start = bound
	}
	return nil
}

func scanWith(iter *pebble.Iterator, start, end string, yield func(key, value []byte) bool) error {
	iter.SetBounds([]byte(start), []byte(end))
	for ok := iter.First(); ok; ok = iter.Next() {
		if value, err := valueAt(iter); err != nil || !yield(iter.Key(), value) {
			return err
		}
	}
	return iter.Error()
}

// Peek implements [statemachine.Peeker]. A scan would read a block at every level, but this stops at the first that has the key.
func (v *View) Peek(key string, yield func(value []byte)) {
	if allBuckets.Contains(key) {
		if value := v.store.load(key); value != nil {
			yield(value)
		}
		return
	}
	value, closer, err := v.store.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return
	}
	v.store.check(err)
	defer closer.Close()
	v.store.check(checkRow([]byte(key), value))
	yield(value)
}

// Close releases the view.
func (v *View) Close() {
	v.store.check(v.iter.Close())
	if v.files != nil {
		v.files.Close()
	} else {
		v.runs.Close()
	}
}
