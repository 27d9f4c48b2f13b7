package load

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
)

// File is one input of a load: NDJSON or CSV, and perhaps compressed.
type File struct {
	Name string // for messages
	// Content is read more than once if it is a regular [os.File].
	Content io.Reader
	base.Provenance
}

// FileError says in which of several files a fault is.
type FileError struct {
	Name string
	Err  error
}

func (e *FileError) Error() string { return e.Name + ": " + e.Err.Error() }
func (e *FileError) Unwrap() error { return e.Err }

// inputFile is one file of a load. Each is read by itself, with its own header, footer and conventions.
type inputFile struct {
	name    string // empty if it is the only one
	input   *input
	reading *reading
	checked keyIndex

	fromPipe  bool  // though input may be a copy of that
	unchecked bool  // its rows are written as they are read
	rows      int64 // that have been checked or skimmed
	unended   bool  // the text of those ends within a line
}

// blocks is a sequence that ends at its first error. A block with an error has the good rows that came before that.
type blocks = iter.Seq2[block, error]

// blame names the file in an error.
func (p *inputFile) blame(err error) error {
	if err == nil || p.name == "" {
		return err
	}
	return &FileError{p.name, err}
}

// label names the file in some notes.
func (p *inputFile) label(notes ...string) []string {
	for i := 0; p.name != "" && i < len(notes); i++ {
		notes[i] = p.name + ": " + notes[i]
	}
	return notes
}

// fit decides how to read the file for a table.
func (p *inputFile) fit(def client.Table, proposed bool, opts Options) (notes []string, err error) {
	p.checked = keyIndex{}
	err = p.input.withHead(func() error {
		p.reading, notes, err = newReading(p.input, def, proposed, opts)
		return err
	})
	return p.label(notes...), p.blame(err)
}

// inOrder yields the rows in the file's order.
func (p *inputFile) inOrder(ctx context.Context) blocks {
	return inParallel(ctx, p.input.chunks(p.reading.layout), p.reading.convert)
}

// firstPass is [inputFile.inOrder] with the checks that compare the file's rows with each other.
func (p *inputFile) firstPass(ctx context.Context) blocks {
	r := p.reading
	return func(yield func(block, error) bool) {
		rows := inParallel(ctx, p.input.chunks(r.layout), r.survey)
		for b, err := range p.refuseStrays(p.refuseTotals(r.refuseMixedOrders(rows))) {
			if err != nil {
				err = cmp.Or(p.input.unchanged(), err)
			}
			if !yield(b, err) || err != nil {
				return
			}
		}
		// A file that is cut or replaced while it is first read would look whole.
		if err := p.input.unchanged(); err != nil {
			yield(block{}, err)
		}
	}
}

// lastPass yields the rows that are to be written. Those of a file are the ones that were checked.
func (p *inputFile) lastPass(ctx context.Context) blocks {
	if p.input.plain {
		return inParallel(ctx, p.input.chunksAt(p.checked.order()), p.reading.convert)
	}
	return inParallel(ctx, p.input.chunksAsBefore(p.reading.layout, p.checked.chunks), p.reading.convert)
}

// late returns the error for a bad line that shows only at the end of the input.
func (p *inputFile) late(bad *LineError) error {
	if !p.unchecked {
		return bad
	}
	// It is no [LineError], since the rows after it have been loaded too.
	return fmt.Errorf("%s. That shows only at the pipe's end, so the table has this line as a row", bad.Error())
}

// each yields the blocks of one file after another.
func (j *job) each(ctx context.Context, pass func(*inputFile, context.Context) blocks) blocks {
	return func(yield func(block, error) bool) {
		for _, p := range j.parts {
			for b, err := range pass(p, ctx) {
				b.from = p
				if !yield(b, p.blame(err)) || err != nil {
					return
				}
			}
		}
	}
}
