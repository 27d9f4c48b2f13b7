package export

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// frames is rendered rows as they are kept in memory, cached and sent between nodes:
// a run of independent zstd frames, each after a big-endian header:
//
//	headerMark (8) | CRC-32C of the rest (4) | uncompressed length (4) | compressed length (4) | zstd frame
//
// Runs can be joined by appending. A zstd frame can go to a client as it is, and so can a whole run.
// In a cache's file each CRC also covers the frame's place: see [frames.bind].
//
// A block is some whole rows. It is one frame, or several if its rows are long.
type frames []byte

const (
	// headerMark makes a header a skippable frame to zstd: it is a magic number, and the length of what follows.
	headerMark = "\x50\x2a\x4d\x18\x0c\x00\x00\x00"

	crcAt, plainLenAt, packedLenAt = 8, 12, 16

	frameHeaderLen = 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("a compressed piece is damaged")
)

func (f frames) word(at int) int64 { return int64(binary.BigEndian.Uint32(f[at:])) }

// cut splits off the first frame of frames that have passed [frames.check].
func (f frames) cut() (frame []byte, plainLen int64, rest frames) {
	end := frameHeaderLen + f.word(packedLenAt)
	return f[frameHeaderLen:end], f.word(plainLenAt), f[end:]
}

// check verifies frames from a disk or a peer, which should hold plainLen bytes.
func (f frames) check(plainLen int64) error {
	for len(f) >= frameHeaderLen && frameHeaderLen+f.word(packedLenAt) <= int64(len(f)) {
		_, n, next := f.cut()
		sum := crc32.Checksum(f[plainLenAt:len(f)-len(next)], castagnoli)
		if string(f[:crcAt]) != headerMark || f.word(crcAt) != int64(sum) {
			return errDamaged
		}
		f, plainLen = next, plainLen-n
	}
	if len(f) > 0 || plainLen != 0 {
		return errDamaged
	}
	return nil
}

// recycle gives up f's memory.
func (f frames) recycle() { spareFrames.put(f) }

// codec compresses and decompresses single frames. It is safe for concurrent use.
type codec struct {
	// An encoder's table is 256 KiB, so it matters that a core gets the one that it had last.
	encoders sync.Pool
	decoder  *zstd.Decoder
}

func newCodec() (*codec, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*sliceBytes))
	if err != nil {
		return nil, fmt.Errorf("starting the zstd decoder: %w", err)
	}
	return &codec{encoders: sync.Pool{New: newEncoder}, decoder: decoder}, nil
}

func newEncoder() any {
	encoder, err := zstd.NewWriter(nil,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(sliceBytes), zstd.WithZeroFrames(true), zstd.WithEncoderConcurrency(1))
	if err != nil {
		panic(err) // the options are constants
	}
	return encoder
}

// appendPacked appends plain to dst, as one zstd frame.
func (c *codec) appendPacked(dst, plain []byte) []byte {
	encoder := c.encoders.Get().(*zstd.Encoder)
	defer c.encoders.Put(encoder)
	return encoder.EncodeAll(plain, dst)
}

// appendFrame adds plain, which is a slice at most, to f.
func (c *codec) appendFrame(f frames, plain []byte) frames {
	start := len(f)
	f = c.appendPacked(append(f, make([]byte, frameHeaderLen)...), plain)
	added := f[start:]
	copy(added, headerMark)
	binary.BigEndian.PutUint32(added[plainLenAt:], uint32(len(plain)))
	binary.BigEndian.PutUint32(added[packedLenAt:], uint32(len(added)-frameHeaderLen))
	binary.BigEndian.PutUint32(added[crcAt:], crc32.Checksum(added[plainLenAt:], castagnoli))
	return f
}

// appendPlain appends to dst the plainLen bytes that a zstd frame holds.
func (c *codec) appendPlain(dst, frame []byte, plainLen int64) ([]byte, error) {
	// With some room to spare the decoder takes its fast path, which writes a little past the end.
	const slack = 64
	dst = slices.Grow(dst, int(plainLen)+slack)
	plain, err := c.decoder.DecodeAll(frame, dst[len(dst):]) // its size limit would count dst too
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	if int64(len(plain)) != plainLen {
		return nil, errDamaged
	}
	return append(dst, plain...), nil // which moves nothing if it was decoded in place
}
