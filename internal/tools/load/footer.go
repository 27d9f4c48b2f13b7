package load

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// maxFooterBytes bounds the text that is held back because it may be the footer.
const maxFooterBytes = 64 << 20

// footerCutter passes on a text without its last lines. Blank lines at the very end do not count, since an editor does not show them.
type footerCutter struct {
	text  io.Reader
	ends  schema.LineEnds
	lines int
	// found is told the footer, once the text has ended.
	found func(footer []byte)

	ready, held []byte
	err         error
}

func (f *footerCutter) Read(p []byte) (int, error) {
	for len(f.ready) == 0 {
		if f.err != nil {
			return 0, f.err
		}
		f.advance()
	}
	n := copy(p, f.ready)
	f.ready = f.ready[n:]
	return n, nil
}

func (f *footerCutter) advance() {
	text := append(make([]byte, 0, 2*len(f.held)+chunkBytes), f.held...)
	text, f.err = fill(f.text, text)
	start, lines := f.footerOf(text)
	f.ready, f.held = text[:start], text[start:]
	switch ended := errors.Is(f.err, io.EOF); {
	case ended && lines < f.lines:
		f.err = fmt.Errorf("it has fewer lines than the %d of --skip-footer", f.lines)
	case ended:
		f.found(f.held)
	case len(f.held) > maxFooterBytes:
		f.err = cmp.Or(f.err, fmt.Errorf("the lines of --skip-footer may take at most %d MiB", maxFooterBytes>>20))
	}
}

// footerOf returns where the footer would start if text ended here, and how many of its lines text has.
func (f *footerCutter) footerOf(text []byte) (start, lines int) {
	text = bytes.TrimRight(text, " \r\n")
	for more := len(text) > 0; more && lines < f.lines; lines++ {
		start = f.ends.WholeLen(text)
		more = start > 0
		if bytes.HasSuffix(text[:start], []byte("\r\n")) {
			text = text[:start-len("\r\n")]
		} else if more {
			text = text[:start-1]
		}
	}
	return start, lines
}
