package export

import (
	"sync"

	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/patch"
)

// sendBytes is the most that goes to a client in one write.
const sendBytes = governor.MaxWrite

// cutter turns frames into what a client is sent: the bytes from offset up to end, a portion at a time.
type cutter struct {
	unpacker    *unpacker // nil for the frames of parts, which hold their bytes as they are
	offset, end int64
	scratch     *portionBuffers
	unpacked    int // bytes that were decompressed for the last portion
}

type portionBuffers struct{ plain, out []byte }

var sparePortions = sync.Pool{New: func() any { return new(portionBuffers) }}

// cursor is a place in a piece, between two frames.
type cursor struct {
	unread piece.Frames
	at     int64 // the offset of unread's first byte
}

func newCutter(u *unpacker, start, end int64) cutter {
	return cutter{unpacker: u, offset: start, end: end, scratch: sparePortions.Get().(*portionBuffers)}
}

func (s *cutter) close() { sparePortions.Put(s.scratch) }

// next returns the bytes at s.offset, as far as c has them, and moves both past them.
// If compress is set they come as zstd frames. They are valid until the next call.
func (s *cutter) next(c *cursor, compress bool) (out []byte, err error) {
	out, s.unpacked = s.scratch.out[:0], 0
	for len(c.unread) > 0 && s.offset < s.end {
		frame, plainLen, rest := c.unread.Cut()
		if from := s.offset - c.at; from < plainLen {
			size := int(plainLen)
			if compress {
				size = len(frame)
			}
			if len(out) > 0 && len(out)+size > sendBytes {
				break
			}
			to := min(plainLen, s.end-c.at)
			if out, err = s.extract(out, frame, plainLen, patch.Stretch{Start: from, End: to}, compress); err != nil {
				return nil, err
			}
			s.offset = c.at + to
		}
		c.unread, c.at = rest, c.at+plainLen
	}
	s.scratch.out = out
	return out, nil
}

// nextUnopened does what [cutter.next] does when the client takes the frames as they are, so that offsets count the frames' bytes, headers included.
func (s *cutter) nextUnopened(c cursor) []byte {
	rest := c.unread[s.offset-c.at : s.end-c.at]
	s.scratch.out = append(s.scratch.out[:0], rest[:min(len(rest), sendBytes)]...)
	s.offset += int64(len(s.scratch.out))
	return s.scratch.out
}

// extract appends part of a frame to out. A whole frame is not compressed again.
func (s *cutter) extract(out, frame []byte, plainLen int64, part patch.Stretch, compress bool) (_ []byte, err error) {
	if s.unpacker == nil {
		return append(out, frame[part.Start:part.End]...), nil
	}
	codec, b := s.unpacker.codec, s.scratch
	switch whole := part.Len() == plainLen; {
	case whole && compress:
		return append(out, frame...), nil
	case whole:
		out, worked, err := s.unpacker.appendPlain(out, frame, plainLen)
		if worked {
			s.unpacked += int(plainLen)
		}
		return out, err
	}
	if b.plain, err = codec.AppendPlain(b.plain[:0], frame, plainLen); err != nil {
		return nil, err
	}
	if compress {
		return codec.AppendPacked(out, b.plain[part.Start:part.End]), nil
	}
	return append(out, b.plain[part.Start:part.End]...), nil
}
