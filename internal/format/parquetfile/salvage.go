package parquetfile

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/inorder"
	"github.com/quarrytide/tidemark/internal/system/threads"
)

// salvagedGroups is how many row groups a [Salvager] works on at once, at most.
const salvagedGroups = 8

var errCodec = errors.New("the Parquet file is not compressed as Tidemark's are")

// Salvager writes the rows of Parquet files as the text of an export, for a caller to whom a missing or wrong row does no harm.
// It takes the files that pull writes, and parts. It checks only what keeps it safe, and leaves out any row group that it cannot read.
type Salvager struct {
	w      io.Writer
	format base.Format
	queue  *inorder.Queue[[]byte]
	begun  bool
}

// NewSalvager returns one that writes to w. The caller must call [Salvager.Wait].
func NewSalvager(w io.Writer, as base.Format) *Salvager {
	return &Salvager{w: w, format: as, queue: inorder.New[[]byte](1 + min(threads.Cores(), salvagedGroups))}
}

// Add starts on the next file, which has the columns of the first. It calls done once it will not read the file again.
func (s *Salvager) Add(ctx context.Context, file io.ReaderAt, size int64, done func()) (err error) {
	var reading sync.WaitGroup
	defer func() { go func() { reading.Wait(); done() }() }()
	defer blameFile(&err)
	opened, err := Open(file, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return err
	}
	lines, err := newRenderer(opened, s.format)
	if err != nil {
		return err
	}
	if err := checkCodec(opened); err != nil {
		return err
	}
	for _, group := range opened.RowGroups() {
		text, header := s.queue.Reserve(), lines.header
		if s.begun {
			header = nil
		}
		s.begun = true
		reading.Add(1)
		err := s.queue.Start(text, func() error {
			defer reading.Done()
			*text = lines.appendGroupOrNothing(ctx, append((*text)[:0], header...), group)
			return context.Cause(ctx)
		}, func() error {
			_, err := s.w.Write(*text)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkCodec comes before any page is read. One wrong bit can name LZ4, whose decoder answers bad input by taking ever more memory.
func checkCodec(file *parquet.File) error {
	for _, group := range file.Metadata().RowGroups {
		if slices.ContainsFunc(group.Columns, func(c format.ColumnChunk) bool { return c.MetaData.Codec != format.Zstd }) {
			return errCodec
		}
	}
	return nil
}

// Err returns the failure to write, if there has been one.
func (s *Salvager) Err() error { return s.queue.Err() }

// Wait returns once all rows have been written.
func (s *Salvager) Wait() error { return s.queue.Wait() }

func (r *renderer) appendGroupOrNothing(ctx context.Context, dst []byte, group parquet.RowGroup) []byte {
	text, err := func() (_ []byte, err error) {
		defer blameFile(&err)
		return r.appendGroup(ctx, dst, group)
	}()
	if err != nil {
		return dst
	}
	return text
}
