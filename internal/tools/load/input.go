package load

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// headBytes is how much text is studied to learn how a file is written. It holds the longest header.
const headBytes = 1 << 20

// input is text that is being loaded.
type input struct {
	head  []byte // the start of the text
	whole bool   // head is all of it
	ends  schema.LineEnds
	top   position // the first line that the user wants read

	file  *io.SectionReader // nil if the source cannot be read again
	plain bool              // file holds the text byte for byte
	// unchanged fails if file has been written since it was opened.
	unchanged func() error
	rest      io.Reader // the text after head, until it is taken
}

// position is a place in the text at the start of a line.
type position struct {
	offset int64
	line   int64
}

func open(r io.Reader, opts Options) (*input, error) {
	in := &input{file: regularFile(r), top: position{line: 1}}
	var err error
	if in.unchanged = func() error { return nil }; in.file != nil {
		in.unchanged = watchFile(r.(*os.File))
		in.rest, err = in.reread()
	} else {
		in.rest, err = Text(r)
	}
	if err == nil {
		in.head, err = io.ReadAll(io.LimitReader(in.rest, headBytes))
	}
	if err != nil {
		return nil, readError(err)
	}
	in.whole = len(in.head) < headBytes
	if in.file != nil {
		raw := make([]byte, len(in.head))
		n, _ := in.file.ReadAt(raw, 0)
		in.plain = n > 0 && bytes.Equal(raw[:n], in.head)
	}
	in.ends = lineEndsOf(in.head, opts)
	for range opts.SkipLines {
		if in.top, err = in.nextLine(in.top); err != nil {
			return nil, err
		}
	}
	return in, nil
}

// lineEndsOf takes a lone carriage return for a line end only if one ends the first record, or there is no line feed. One inside quotes shows nothing.
// The delimiter is not known yet, and the right one finds the most in quotes.
func lineEndsOf(text []byte, opts Options) schema.LineEnds {
	var n int
	for _, delimiter := range opts.delimiters() {
		d := opts.dialect(delimiter, schema.CROrLF)
		d.Padded = true
		n = max(n, d.RecordLen(text))
	}
	loneCR := n > 0 && text[n-1] == '\r' && !bytes.HasPrefix(bytes.TrimLeft(text[n:], "\r"), []byte("\n"))
	if loneCR || bytes.IndexByte(text, '\n') < 0 {
		return schema.CROrLF
	}
	return schema.LF
}

// line returns the line of head that starts at p, with its end if it has one.
func (in *input) line(p position) []byte {
	text := in.head[p.offset:]
	return text[:cmp.Or(in.ends.FirstLen(text), len(text))]
}

func (in *input) nextLine(p position) (position, error) {
	next := position{p.offset + int64(len(in.line(p))), p.line + 1}
	if next.offset == headBytes {
		return p, &LineError{p.line, fmt.Errorf("the rows must start within the first %d bytes", headBytes)}
	}
	return next, nil
}

// textFrom returns the text from an offset in head on. For a pipe it works once.
func (in *input) textFrom(offset int64) (io.Reader, error) {
	if rest := in.rest; rest != nil {
		in.rest = nil
		return io.MultiReader(bytes.NewReader(in.head[offset:]), rest), nil
	}
	text, err := in.reread()
	if err == nil {
		_, err = io.CopyN(io.Discard, text, offset)
	}
	return text, err
}

func (in *input) reread() (io.Reader, error) {
	return Text(io.NewSectionReader(in.file, 0, in.file.Size()))
}

// regularFile returns what is left of r if it is a regular file, as a redirected stdin may be.
func regularFile(r io.Reader) *io.SectionReader {
	f, ok := r.(*os.File)
	if !ok {
		return nil
	}
	info, err := f.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil
	}
	at, err := f.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil
	}
	return io.NewSectionReader(f, at, info.Size()-at)
}

// watchFile returns a function that fails if f's size or time of modification is not what it is now.
func watchFile(f *os.File) func() error {
	before, beforeErr := f.Stat()
	return func() error {
		now, err := f.Stat()
		if err = cmp.Or(beforeErr, err); err == nil && (now.Size() != before.Size() || !now.ModTime().Equal(before.ModTime())) {
			return errChanged
		}
		return err
	}
}

// checkable returns r, or a copy in a file if r is a pipe that has to be read whole before any row is written. That is so if a table is
// to be made from it, or if it is compressed: damage shows only at a checksum, after the wrong rows that it has made.
func checkable(r io.Reader, proposing bool) (_ io.Reader, done func(), _ error) {
	if regularFile(r) != nil {
		return r, func() {}, nil
	}
	r, magic, err := peek(r)
	var why string
	switch {
	case err != nil:
		return nil, nil, readError(err)
	case proposing:
		why = "to find its types (set TMPDIR, or create the table first)"
	case isGzip(magic), isZstd(magic):
		why = "to check that it is not damaged (set TMPDIR, or name a file)"
	default:
		return r, func() {}, nil
	}
	file, err := spool(r)
	if err != nil {
		return nil, nil, fmt.Errorf("copying the input to a temporary file, %s: %w", why, err)
	}
	return file, func() { file.Close() }, nil
}

// spool copies r to a temporary file.
func spool(r io.Reader) (*os.File, error) {
	file, err := temporaryFile()
	if err != nil {
		return nil, err
	}
	if _, err = io.Copy(file, r); err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
