package load

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"unsafe"

	"golang.org/x/sync/errgroup"
)

// These are variables for the sake of tests.
var (
	// sortBytes is how much memory the rows of one run take. One run is written while the next is gathered and sorted.
	sortBytes = 64 << 20
	// mergeWidth is how many runs are merged into a longer one, so that no part has to be read from very many.
	mergeWidth = 128
)

// sorter sorts any number of rows in bounded memory, and keeps the last row of each key. Rows that fit in memory never reach a file.
type sorter struct {
	rows []row
	held int // about the memory that those keep in use

	writing errgroup.Group
	runs    []*run // the earliest rows first; they belong to that group until it has been waited for
}

func (s *sorter) add(ctx context.Context, b block) error {
	s.rows, s.held = append(s.rows, b.rows...), s.held+cap(b.text.text)
	for _, r := range b.rows {
		s.held += int(unsafe.Sizeof(r)) + len(r.key)
		if !b.asItIs {
			s.held += len(r.json)
		}
	}
	if s.held < sortBytes {
		return nil
	}
	rows, order := s.rows, inKeyOrder(s.rows)
	if err := s.writing.Wait(); err != nil {
		return err
	}
	s.rows, s.held = make([]row, 0, len(rows)), 0
	s.writing.Go(func() error {
		if err := s.keep(rows, order, newRunOnDisk); err != nil {
			return err
		}
		return s.mergeRuns(ctx)
	})
	return nil
}

// keep adds some rows to the last run if they come after its own, and otherwise to a new one.
func (s *sorter) keep(rows []row, order []rank, newRun func() (*run, error)) error {
	if len(rows) == 0 {
		return nil
	}
	if len(s.runs) == 0 || bytes.Compare(rows[order[0].index].key, s.runs[len(s.runs)-1].last) <= 0 {
		r, err := newRun()
		if err != nil {
			return err
		}
		s.runs = append(s.runs, r)
	}
	return s.runs[len(s.runs)-1].extend(func(add func(key, json []byte) error) (err error) {
		for i := 0; i < len(order) && err == nil; i++ {
			if r := &rows[order[i].index]; i+1 == len(order) || order[i].prefix != order[i+1].prefix || !bytes.Equal(r.key, rows[order[i+1].index].key) {
				err = add(r.key, r.json)
			}
		}
		return err
	})
}

// rank is a row's place in its list, with enough of its key to settle most comparisons without a look at the row.
type rank struct {
	prefix [2]uint64
	index  int
}

// inKeyOrder sorts rows by key, and those of one key as they came.
func inKeyOrder(rows []row) []rank {
	order := make([]rank, len(rows))
	for i, r := range rows {
		var prefix [16]byte
		copy(prefix[:], r.key)
		order[i] = rank{[2]uint64{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:])}, i}
	}
	slices.SortFunc(order, func(a, b rank) int {
		switch {
		case a.prefix[0] != b.prefix[0]:
			return cmp.Compare(a.prefix[0], b.prefix[0])
		case a.prefix[1] != b.prefix[1]:
			return cmp.Compare(a.prefix[1], b.prefix[1])
		}
		return cmp.Or(bytes.Compare(rows[a.index].key, rows[b.index].key), a.index-b.index)
	})
	return order
}

// mergeRuns makes one run of the last ones, for as long as enough of them have been merged equally often.
func (s *sorter) mergeRuns(ctx context.Context) error {
	for first := len(s.runs) - mergeWidth; first >= 0 && s.runs[first].merges == s.runs[len(s.runs)-1].merges; first = len(s.runs) - mergeWidth {
		merged, err := newRunOnDisk()
		if err != nil {
			return err
		}
		merged.merges = s.runs[first].merges + 1
		stop := context.AfterFunc(ctx, merged.close) // which fails its next write
		err = merged.extend(func(add func(key, json []byte) error) error { return merge(s.runs[first:], nil, nil, add) })
		stop()
		for _, r := range s.runs[first:] {
			r.close()
		}
		s.runs = append(s.runs[:first], merged)
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	return nil
}

// finish returns the marks of all runs, in key order.
func (s *sorter) finish() (marks []mark, _ error) {
	if err := s.writing.Wait(); err != nil {
		return nil, err
	}
	err := s.keep(s.rows, inKeyOrder(s.rows), newRunInMemory)
	s.rows = nil
	for _, r := range s.runs {
		marks = append(marks, r.marks...)
	}
	slices.SortFunc(marks, func(a, b mark) int { return byKey(a, b.key) })
	return marks, err
}

// write writes the rows from one key up to another, or to the end if that is nil. It is safe for concurrent use.
func (s *sorter) write(sink io.Writer, from, to []byte) error {
	w := bufio.NewWriterSize(sink, runBufferBytes)
	if err := merge(s.runs, from, to, func(_, json []byte) error { return writeLine(w, json) }); err != nil {
		return err
	}
	return w.Flush()
}

func (s *sorter) close() {
	_ = s.writing.Wait() // the load has its outcome already
	for _, r := range s.runs {
		r.close()
	}
}
