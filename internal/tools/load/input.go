package load

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// headBytes is how much text is studied to learn how a file is written. It holds the longest header.
const headBytes = 1 << 20

// input is text that is being loaded.
type input struct {
	opts Options

	head  []byte // the start of the text; of a file, only within [input.withHead]
	whole bool   // head is all of it
	ends  schema.LineEnds
	top   position // the first line that the user wants read

	file  *io.SectionReader // nil if the source cannot be read again
	plain bool              // file holds the text byte for byte
	// unchanged fails if file has been written since it was opened.
	unchanged func() error
	pipe      io.Reader // the source, and once head has been read the text after that
	// footer is an excerpt of the footer's first line, once the text has been read to its end.
	footer atomic.Pointer[string]
	// footerUnended says that the footer's last line has no end, so it may be a row that was cut.
	footerUnended atomic.Bool
}

// position is a place in the text at the start of a line.
type position struct {
	offset int64
	line   int64
}

func newInput(r io.Reader, opts Options) *input {
	in := &input{opts: opts, file: regularFile(r), pipe: r, unchanged: func() error { return nil }}
	if in.file != nil {
		in.pipe, in.unchanged = nil, watchFile(r.(*os.File))
	}
	return in
}

// withHead reads the head, and calls study. A file's head is dropped afterwards, since a load may have thousands of files.
func (in *input) withHead(study func() error) error {
	if in.head == nil {
		if err := in.readHead(); err != nil {
			return err
		}
	}
	err := study()
	if in.file != nil {
		in.head = nil
	}
	return err
}

func (in *input) readHead() error {
	source := in.pipe
	if in.file != nil {
		source = io.NewSectionReader(in.file, 0, in.file.Size())
	}
	text, err := Text(source)
	if err == nil {
		in.head, err = io.ReadAll(io.LimitReader(text, headBytes))
	}
	if err != nil {
		return readError(err)
	}
	if err := refuseOtherFormat(in.head); err != nil {
		return err
	}
	in.ends = lineEndsOf(in.head, in.opts)
	if in.opts.SkipFooter > 0 {
		text = in.withoutFooter(io.MultiReader(bytes.NewReader(in.head), text))
		if in.head, err = io.ReadAll(io.LimitReader(text, headBytes)); err != nil {
			return readError(err)
		}
	}
	in.whole = len(in.head) < headBytes
	if in.file == nil {
		in.pipe = text
	} else {
		raw := make([]byte, len(in.head))
		n, _ := in.file.ReadAt(raw, 0)
		in.plain = n > 0 && bytes.Equal(raw[:n], in.head)
	}
	in.top = position{line: 1}
	for i := 0; i < in.opts.SkipLines && err == nil; i++ {
		in.top, err = in.nextLine(in.top)
	}
	return err
}

func (in *input) withoutFooter(text io.Reader) io.Reader {
	if in.opts.SkipFooter == 0 {
		return text
	}
	ends := in.ends
	return &footerCutter{text: text, ends: ends, lines: in.opts.SkipFooter, found: func(footer []byte) {
		in.footerUnended.Store(endsWithinLine(footer, ends))
		footer = bytes.TrimLeft(footer, "\r\n")
		in.footer.Store(new(schema.Excerpt(trimLineEnd(footer[:cmp.Or(ends.FirstLen(footer), len(footer))]))))
	}}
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
	if in.file == nil {
		return io.MultiReader(bytes.NewReader(in.head[offset:]), in.pipe), nil
	}
	text, err := in.reread()
	if err == nil {
		_, err = io.CopyN(io.Discard, text, offset)
	}
	return text, err
}

func (in *input) reread() (io.Reader, error) {
	text, err := Text(io.NewSectionReader(in.file, 0, in.file.Size()))
	return in.withoutFooter(text), err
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

// checkable returns r, or a copy in a file if r is a pipe that has to be read whole before any row is written. That is so if why gives
// a reason, or if it is compressed: damage shows only at a checksum, after the wrong rows that it has made. admit may refuse a pipe by its first bytes.
func checkable(r io.Reader, admit func(magic []byte) error, why string) (_ io.Reader, done func(), _ error) {
	if regularFile(r) != nil {
		return r, func() {}, nil
	}
	r, magic, err := peek(r)
	if err != nil {
		return nil, nil, readError(err)
	}
	switch err := admit(magic); {
	case err != nil:
		return nil, nil, err
	case why != "":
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
