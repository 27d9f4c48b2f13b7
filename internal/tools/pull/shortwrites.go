package pull

// A process that is killed while it waits for its reader leaves a long write cut at any byte. A short write to a pipe is made whole or
// not at all. So a stream is written in short portions, each of which ends where the guard's marker works, and where a reader fails without it.
// None ends inside a character, since a filter such as iconv would stop there, and pass on neither that nor the marker.

import (
	"bytes"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	// atomicBytes is Linux's PIPE_BUF.
	atomicBytes = 4096
	// blockTextBytes leaves room for a block's header, beside text that does not compress.
	blockTextBytes = atomicBytes - 3
)

// withholder takes whole rows, and holds back all but the first character of the last one. Each of its writes has at most
// limit bytes, and ends after the first character of a row unless the row is longer than that.
type withholder struct {
	w      io.Writer
	format base.Format
	limit  int
	ready  []byte // ends after the first character of a row
	held   []byte // the rest of that row
}

func (h *withholder) Write(rows []byte) (int, error) {
	rest := h.held
	for at := 0; at < len(rows); {
		length := schema.RowLen(h.format, rows[at:])
		if length == 0 {
			length = len(rows) - at
		}
		_, first := utf8.DecodeRune(rows[at : at+length])
		if len(h.ready)+len(rest)+first > h.limit {
			if err := h.pass(); err != nil {
				return 0, err
			}
		}
		h.ready, rest = append(append(h.ready, rest...), rows[at:at+first]...), rows[at+first:at+length]
		at += length
	}
	h.held = append(h.held[:0], rest...)
	return len(rows), h.pass()
}

func (h *withholder) pass() error {
	ready := h.ready
	h.ready = h.ready[:0]
	for len(ready) > 0 {
		n := wholeCharacters(ready, h.limit)
		if _, err := h.w.Write(ready[:n]); err != nil {
			h.held = nil // nothing may follow a gap
			return err
		}
		ready = ready[n:]
	}
	return nil
}

// wholeCharacters returns the length of the longest start of text that has at most limit bytes, and cuts no character.
func wholeCharacters(text []byte, limit int) int {
	if len(text) <= limit {
		return len(text)
	}
	for n := limit; n > max(0, limit-utf8.UTFMax); n-- {
		if utf8.RuneStart(text[n]) {
			return n
		}
	}
	return limit
}

// flush passes on what has been held back.
func (h *withholder) flush() error {
	h.ready, h.held = append(h.ready, h.held...), nil
	return h.pass()
}

// frameHeader starts a zstd frame that has a checksum and a window of [zstdWindowBytes] (RFC 8878, 3.1.1.1).
const frameHeader = "\x28\xb5\x2f\xfd\x04\x50"

// blockWriter makes the zstd frame that follows [frameHeader]. It turns each write into whole blocks, and passes those on in one write.
type blockWriter struct {
	w       io.Writer
	encoder *zstd.Encoder
	stored  bytes.Buffer
	begun   bool // the encoder's own header has been dropped
}

func newBlockWriter(w io.Writer) (_ *blockWriter, err error) {
	b := &blockWriter{w: w}
	b.encoder, err = zstd.NewWriter(&b.stored, zstd.WithZeroFrames(true), zstd.WithWindowSize(zstdWindowBytes), zstd.WithEncoderConcurrency(1))
	return b, err
}

func (b *blockWriter) Write(text []byte) (int, error) {
	if n, err := b.encoder.Write(text); err != nil {
		return n, err
	}
	return len(text), b.pass(b.encoder.Flush())
}

// Close ends the frame, and adds some bytes after it.
func (b *blockWriter) Close(after []byte) error {
	err := b.encoder.Close()
	b.stored.Write(after)
	return b.pass(err)
}

func (b *blockWriter) pass(err error) error {
	if err != nil || b.stored.Len() == 0 {
		return err
	}
	if !b.begun {
		if header := b.stored.Next(len(frameHeader)); string(header) != frameHeader {
			return fmt.Errorf("the compressor began its frame with %x, not %x", header, frameHeader)
		}
		b.begun = true
	}
	_, err = b.stored.WriteTo(b.w)
	return err
}
