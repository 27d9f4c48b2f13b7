// Package zstdfile lets a reader tell a whole zstd file from one that was cut at the end of a frame.
//
// A file that can be continued after a crash has many frames, and any run of whole frames is valid zstd. So the file
// starts with a head, which gives the length of its text. The head is a skippable frame, which other readers pass over,
// after an empty one, since some tell zstd by a file's first four bytes. That has a window size that no compressor chooses.
//
//	head = an empty frame (9) | 0x184D2A5D (4) | the length of the rest (4) | the length of the text (8) | the table's name
//
// Numbers are little-endian. A head speaks for the frames up to the next head, so files can be joined.
//
// A stream is a single frame, which shows by itself that it is whole. Some readers stop after the first frame,
// so there the skippable one comes last, as a tail.
package zstdfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

const (
	emptyFrame     = "\x28\xb5\x2f\xfd\x00\x05\x01\x00\x00"
	skippableMagic = "\x5d\x2a\x4d\x18"
	// MaxHeadBytes is enough for a head with any table's name.
	MaxHeadBytes = 256
	// maxWindowBytes bounds the reader's memory.
	maxWindowBytes = 512 << 20
)

var errLongWindow = fmt.Errorf("the zstd file needs a window of over %d MiB, or is damaged: decompress it first, with zstd -d --long=31", maxWindowBytes>>20)

// Head describes a file.
type Head struct {
	Table     string // of which it is a whole copy
	TextBytes int64
}

// Bytes returns the first bytes of the file.
func (h Head) Bytes() []byte { return append([]byte(emptyFrame), h.Tail()...) }

// Tail returns the last bytes of a stream.
func (h Head) Tail() []byte {
	rest := append(binary.LittleEndian.AppendUint64(nil, uint64(h.TextBytes)), h.Table...)
	return append(binary.LittleEndian.AppendUint32([]byte(skippableMagic), uint32(len(rest))), rest...)
}

// ParseHead returns the head that a file starts with, and its length. That is 0 if there is no whole head.
func ParseHead(start []byte) (_ Head, length int) {
	if rest, ok := bytes.CutPrefix(start, []byte(emptyFrame)); ok {
		if head, length := parseSkippable(rest); length > 0 {
			return head, len(emptyFrame) + length
		}
	}
	return Head{}, 0
}

// ParseTail returns what the last bytes of a stream say of it, which is nothing if it has no tail.
func ParseTail(end []byte) Head {
	for at := range end {
		if head, length := parseSkippable(end[at:]); at+length == len(end) {
			return head
		}
	}
	return Head{}
}

func parseSkippable(start []byte) (_ Head, length int) {
	const lengthBytes, textLengthBytes = 4, 8
	rest, ok := bytes.CutPrefix(start, []byte(skippableMagic))
	if !ok || len(rest) < lengthBytes {
		return Head{}, 0
	}
	size, rest := int64(binary.LittleEndian.Uint32(rest)), rest[lengthBytes:]
	if size < textLengthBytes || size > int64(len(rest)) {
		return Head{}, 0
	}
	return Head{string(rest[textLengthBytes:size]), int64(binary.LittleEndian.Uint64(rest))}, len(skippableMagic) + lengthBytes + int(size)
}

// NewReader returns the text of any zstd stream. It fails with [io.ErrUnexpectedEOF] where less text follows a head than that promises.
// It needs no closing. Reading uses one core, and [io.Copy] several if the frames are short.
func NewReader(stored io.Reader) (io.Reader, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowBytes))
	return &reader{frames: frames{source: bufio.NewReader(stored)}, decoder: decoder}, err
}

type reader struct {
	frames  frames
	decoder *zstd.Decoder
	begun   bool  // the decoder is reading a run of frames
	owed    int64 // how much more text the last head promises
}

func (r *reader) Read(p []byte) (int, error) {
	for {
		if !r.begun {
			if err := r.beginRun(); err != nil {
				return 0, err
			}
		}
		n, err := r.decoder.Read(p)
		r.owed -= int64(n)
		if !errors.Is(err, io.EOF) {
			return n, explain(err)
		}
		// More text than promised is that of another program's frames, which were joined to the file.
		if r.owed > 0 {
			return n, fmt.Errorf("the zstd file lacks %d bytes of its text: %w", r.owed, io.ErrUnexpectedEOF)
		}
		if r.frames.failure != nil { // the library takes a cut within a frame's first bytes for the end
			return n, r.frames.failure
		}
		r.begun = false
		if n > 0 {
			return n, nil
		}
	}
}

func explain(err error) error {
	if errors.Is(err, zstd.ErrWindowSizeExceeded) || errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		return errLongWindow
	}
	return err
}

// beginRun reads a head, if one comes next, and starts to decode the frames after it.
func (r *reader) beginRun() error {
	next, err := r.frames.source.Peek(MaxHeadBytes)
	if len(next) == 0 || err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	head, length := ParseHead(next)
	if length == 0 && startsHead(next) {
		return fmt.Errorf("the zstd file's head is not whole: %w", io.ErrUnexpectedEOF)
	}
	_, _ = r.frames.source.Discard(length) // they have been peeked at
	r.owed, r.begun = head.TextBytes, true
	return r.decoder.Reset(&r.frames)
}

func startsHead(next []byte) bool { return bytes.HasPrefix(next, []byte(emptyFrame)) }

// frames passes on the bytes of zstd frames, and ends before a head. It follows the frames' lengths (RFC 8878, 3.1),
// since the library does not say where one ends.
type frames struct {
	source   *bufio.Reader
	left     int64 // of the present header or block
	inFrame  bool  // a block comes after that
	checksum int64 // the bytes after the frame's last block
	blocks   int   // that have begun
	failure  error
}

func (f *frames) Read(p []byte) (int, error) {
	if f.failure != nil {
		return 0, f.failure
	}
	n, err := f.read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		f.failure = err
	}
	return n, err
}

func (f *frames) read(p []byte) (int, error) {
	if f.left == 0 {
		if err := f.measure(); err != nil {
			return 0, err
		}
	}
	n, err := f.source.Read(p[:min(int64(len(p)), f.left)])
	f.left -= int64(n)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// measure finds the length of the header or block that comes next.
func (f *frames) measure() error {
	const blockHeaderBytes, checksumBytes, repeatedByteBlock = 3, 4, 1
	next, err := f.source.Peek(zstd.HeaderMaxSize)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return err
	case f.inFrame && len(next) < blockHeaderBytes:
		return io.ErrUnexpectedEOF
	case f.inFrame:
		header := int64(next[0]) | int64(next[1])<<8 | int64(next[2])<<16
		last, kind, size := header&1 == 1, header>>1&3, header>>3
		if kind == repeatedByteBlock {
			size = 1
		}
		f.left, f.blocks = blockHeaderBytes+size, f.blocks+1
		if last {
			f.left, f.inFrame = f.left+f.checksum, false
		}
		return nil
	case len(next) == 0, startsHead(next):
		return io.EOF
	}
	var header zstd.Header
	if err := header.Decode(next); err != nil {
		return err
	}
	f.left, f.inFrame, f.checksum = int64(header.HeaderSize)+int64(header.SkippableSize), !header.Skippable, 0
	if header.HasCheckSum {
		f.checksum = checksumBytes
	}
	return nil
}
