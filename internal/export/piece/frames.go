package piece

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/format/columns"
)

// Frames is rendered rows as they are kept in memory, cached and sent between nodes:
// a run of independent zstd frames, each after a big-endian header:
//
//	headerMark (8) | CRC-32C of the rest (4) | uncompressed length (4) | compressed length (4) | zstd frame
//
// Runs can be joined by appending. A zstd frame can go to a client as it is, and so can a whole run.
// In a cache's file each CRC also covers the frame's place: see [Frames.Bind].
//
// A block is some whole rows. It is one frame, or several if its rows are long. Where a piece is wanted as
// columns, a block of [columns] may stand in the place of a zstd frame. Only the Go client can read such a run.
type Frames []byte

// SliceBytes is the most text that a frame holds, and so the most that is rendered between two waits for the governor.
const SliceBytes = 64 << 10

const (
	// headerMark makes a header a skippable frame to zstd: it is a magic number, and the length of what follows.
	headerMark = "\x50\x2a\x4d\x18\x0c\x00\x00\x00"

	crcAt, plainLenAt, packedLenAt = 8, 12, 16

	frameHeaderLen = 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// ErrDamaged means that frames from a disk or a peer are not as they were made.
	ErrDamaged = errors.New("a compressed piece is damaged")
)

func (f Frames) word(at int) int64 { return int64(binary.BigEndian.Uint32(f[at:])) }

func (f Frames) beginsWhole() bool {
	return len(f) >= frameHeaderLen && frameHeaderLen+f.word(packedLenAt) <= int64(len(f))
}

// PlainLen returns how much text the whole frames in f claim to stand for.
func (f Frames) PlainLen() (total int64) {
	for ; f.beginsWhole(); _, _, f = f.Cut() {
		total += f.word(plainLenAt)
	}
	return total
}

// Sum extends the checksum in a [Tag] over more frames, which must be ones that have passed [Frames.Check].
func (f Frames) Sum(sum uint32) uint32 {
	for ; len(f) > 0; _, _, f = f.Cut() {
		sum = crc32.Update(sum, castagnoli, f[crcAt:frameHeaderLen])
	}
	return sum
}

// Cut splits off the first frame of frames that have passed [Frames.Check].
func (f Frames) Cut() (frame []byte, plainLen int64, rest Frames) {
	end := frameHeaderLen + f.word(packedLenAt)
	return f[frameHeaderLen:end], f.word(plainLenAt), f[end:]
}

// Check verifies frames from a disk or a peer, which should hold plainLen bytes.
func (f Frames) Check(plainLen int64) error {
	for f.beginsWhole() {
		_, n, next := f.Cut()
		sum := crc32.Checksum(f[plainLenAt:len(f)-len(next)], castagnoli)
		if string(f[:crcAt]) != headerMark || f.word(crcAt) != int64(sum) {
			return ErrDamaged
		}
		f, plainLen = next, plainLen-n
	}
	if len(f) > 0 || plainLen != 0 {
		return ErrDamaged
	}
	return nil
}

// Codec compresses and decompresses single frames. It is safe for concurrent use.
type Codec struct {
	// An encoder's table is 256 KiB, so a core should get the encoder that it used last, which is still in its cache.
	encoders sync.Pool
	decoder  *zstd.Decoder
}

// NewCodec returns a codec.
func NewCodec() (*Codec, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*SliceBytes))
	if err != nil {
		return nil, fmt.Errorf("starting the zstd decoder: %w", err)
	}
	return &Codec{encoders: sync.Pool{New: newEncoder}, decoder: decoder}, nil
}

func newEncoder() any {
	encoder, err := zstd.NewWriter(nil,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(SliceBytes), zstd.WithZeroFrames(true), zstd.WithEncoderConcurrency(1))
	if err != nil {
		panic(err) // the options are constants
	}
	return encoder
}

// AppendPacked appends plain to dst, as one zstd frame.
func (c *Codec) AppendPacked(dst, plain []byte) []byte {
	encoder := c.encoders.Get().(*zstd.Encoder)
	defer c.encoders.Put(encoder)
	return encoder.EncodeAll(plain, dst)
}

// AppendFrame compresses plain, which has at most [SliceBytes], and adds it to f as one frame.
func (c *Codec) AppendFrame(f Frames, plain []byte) Frames {
	return f.Append(len(plain), func(dst []byte) []byte { return c.AppendPacked(dst, plain) })
}

// Append adds a frame whose content is appended by pack, and stands for plainLen bytes of text.
func (f Frames) Append(plainLen int, pack func(dst []byte) []byte) Frames {
	start := len(f)
	f = pack(append(f, make([]byte, frameHeaderLen)...))
	added := f[start:]
	copy(added, headerMark)
	binary.BigEndian.PutUint32(added[plainLenAt:], uint32(plainLen))
	binary.BigEndian.PutUint32(added[packedLenAt:], uint32(len(added)-frameHeaderLen))
	binary.BigEndian.PutUint32(added[crcAt:], crc32.Checksum(added[plainLenAt:], castagnoli))
	return f
}

// AppendText appends the plainLen bytes that frames of either kind stand for. It trusts nothing in them, but it does not
// look at their CRCs, which are of no use once a node has sent them straight from its file. So the caller checks the text.
func (c *Codec) AppendText(dst []byte, f Frames, plainLen int64, blocks *columns.Decoder) (_ []byte, err error) {
	for f.beginsWhole() {
		frame, n, rest := f.Cut()
		f, plainLen = rest, plainLen-n
		switch {
		case plainLen < 0 || len(frame) == 0:
			return nil, ErrDamaged
		case frame[0] == columns.Mark:
			dst, err = blocks.AppendText(dst, frame, int(n))
		default:
			dst, err = c.AppendPlain(dst, frame, n)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(f) > 0 || plainLen != 0 {
		return nil, ErrDamaged
	}
	return dst, nil
}

// AppendPlain appends to dst the plainLen bytes that a zstd frame holds.
func (c *Codec) AppendPlain(dst, frame []byte, plainLen int64) ([]byte, error) {
	// With some room to spare the decoder takes its fast path, which writes a little past the end.
	const slack = 64
	dst = slices.Grow(dst, int(plainLen)+slack)
	plain, err := c.decoder.DecodeAll(frame, dst[len(dst):]) // its size limit would count dst too
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if int64(len(plain)) != plainLen {
		return nil, ErrDamaged
	}
	return append(dst, plain...), nil // which moves nothing if it was decoded in place
}

// Bind mixes the frames' position in a file into their CRCs, or takes it out again. A sound
// frame that is found at any other position, as after a misdirected write, then fails its check.
func (f Frames) Bind(path string, at int64) {
	var place [16]byte
	binary.BigEndian.PutUint64(place[:], xxhash.Sum64String(path))
	for i := int64(0); i+frameHeaderLen <= int64(len(f)); i += frameHeaderLen + f[i:].word(packedLenAt) {
		binary.BigEndian.PutUint64(place[8:], uint64(at+i))
		binary.BigEndian.PutUint32(f[i+crcAt:], uint32(f[i:].word(crcAt))^uint32(xxhash.Sum64(place[:])))
	}
}
