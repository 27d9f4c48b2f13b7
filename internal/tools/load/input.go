package load

import (
	"bytes"
	"fmt"
	"io"
	"os"
)

// headBytes is how much text is studied to learn how a file is written. It holds the longest header.
const headBytes = 1 << 20

// input is text that is being loaded.
type input struct {
	head    []byte // the start of the text
	whole   bool   // head is all of it
	newline byte
	top     position // the first line that the user wants read

	file  *io.SectionReader // nil if the source cannot be read again
	plain bool              // file holds the text byte for byte
	rest  io.Reader         // the text after head, until it is taken
}

// position is a place in the text at the start of a line.
type position struct {
	offset int64
	line   int64
}

func open(r io.Reader, skipLines int) (*input, error) {
	in := &input{file: regularFile(r), newline: '\n', top: position{line: 1}}
	var err error
	if in.file != nil {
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
	if first, _, _ := bytes.Cut(in.head, []byte("\n")); bytes.IndexByte(bytes.TrimRight(first, "\r"), '\r') >= 0 {
		in.newline = '\r'
	}
	for range skipLines {
		if in.top, err = in.nextLine(in.top); err != nil {
			return nil, err
		}
	}
	return in, nil
}

// line returns the line of head that starts at p, with its end if it has one.
func (in *input) line(p position) []byte {
	text := in.head[p.offset:]
	if end := bytes.IndexByte(text, in.newline); end >= 0 {
		return text[:end+1]
	}
	return text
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

// spool copies r to a temporary file that has no name, and so vanishes when it is closed or the process ends.
func spool(r io.Reader) (*os.File, error) {
	file, err := os.CreateTemp("", "tidemark-load-")
	if err == nil {
		if err = os.Remove(file.Name()); err == nil {
			_, err = io.Copy(file, r)
		}
		if err == nil {
			_, err = file.Seek(0, io.SeekStart)
		}
		if err == nil {
			return file, nil
		}
		file.Close()
	}
	return nil, fmt.Errorf("copying the input to a temporary file, to find its types (set TMPDIR, or create the table first): %w", err)
}
