package load

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/transform"

	"github.com/quarrytide/tidemark/internal/format/zstdfile"
)

const byteOrderMark = "\ufeff"

var errBadUTF16 = errors.New("the UTF-16 text is damaged or cut short")

// Text returns a file's content as UTF-8. It undoes compression, and then whatever a byte-order mark announces.
func Text(r io.Reader) (io.Reader, error) {
	r, err := decompress(r)
	if err != nil {
		return nil, err
	}
	text, start, err := peek(r)
	mark := 2
	switch {
	case bytes.HasPrefix(start, []byte{0xff, 0xfe}):
		r = transform.NewReader(text, strictUTF16{order: binary.LittleEndian})
	case bytes.HasPrefix(start, []byte{0xfe, 0xff}):
		r = transform.NewReader(text, strictUTF16{order: binary.BigEndian})
	case bytes.HasPrefix(start, []byte(byteOrderMark)):
		r, mark = text, len(byteOrderMark)
	default:
		return text, err
	}
	_, _ = text.Discard(mark) // it has been peeked at
	return r, err
}

func decompress(r io.Reader) (io.Reader, error) {
	buffered, magic, err := peek(r)
	switch {
	case err != nil:
		return nil, err
	case isGzip(magic):
		return gzip.NewReader(buffered)
	case isZstd(magic):
		return zstdfile.NewReader(buffered)
	}
	return buffered, nil
}

func isGzip(magic []byte) bool { return bytes.HasPrefix(magic, []byte{0x1f, 0x8b}) }

func isZstd(magic []byte) bool {
	return len(magic) == 4 && !errors.Is(new(zstd.Header).Decode(magic), zstd.ErrMagicMismatch)
}

// peek returns all of r, and its first four bytes if it has that many.
func peek(r io.Reader) (all *bufio.Reader, start []byte, err error) {
	all = bufio.NewReaderSize(r, 256<<10)
	if start, err = all.Peek(4); errors.Is(err, io.EOF) {
		err = nil
	}
	return all, start, err
}

// strictUTF16 decodes UTF-16. The library's decoder would turn damage into U+FFFD, and that would be loaded.
type strictUTF16 struct {
	transform.NopResetter
	order binary.ByteOrder
}

func (d strictUTF16) Transform(dst, src []byte, atEOF bool) (written, read int, _ error) {
	for len(src)-read >= 2 {
		r, size := rune(d.order.Uint16(src[read:])), 2
		if utf16.IsSurrogate(r) {
			size = 4
			if len(src)-read < size {
				break
			}
			r = utf16.DecodeRune(r, rune(d.order.Uint16(src[read+2:])))
			if r == utf8.RuneError {
				return written, read, errBadUTF16
			}
		}
		if len(dst)-written < utf8.UTFMax {
			return written, read, transform.ErrShortDst
		}
		written, read = written+utf8.EncodeRune(dst[written:], r), read+size
	}
	switch {
	case read == len(src):
		return written, read, nil
	case atEOF:
		return written, read, errBadUTF16
	}
	return written, read, transform.ErrShortSrc
}

func readError(err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the compressed input is cut short")
	}
	return fmt.Errorf("reading the input: %w", err)
}
