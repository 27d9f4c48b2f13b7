package export

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/klauspost/compress/zstd"
)

// frames is rendered rows as they are kept in memory, cached and sent between nodes:
// a run of independent zstd frames, cut without regard to rows. Each follows a header
// of three big-endian 32-bit words:
//
//	CRC-32C of the rest | uncompressed length | compressed length | zstd frame
//
// Runs can be joined by appending, and a frame can go to a client as it is.
type frames []byte

const frameHeaderLen = 12

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("a compressed piece is damaged")
)

// cut splits off the first frame of frames that have passed [frames.check].
func (f frames) cut() (frame []byte, plainLen int64, rest frames) {
	end := frameHeaderLen + int(binary.BigEndian.Uint32(f[8:]))
	return f[frameHeaderLen:end], int64(binary.BigEndian.Uint32(f[4:])), f[end:]
}

// check verifies frames from a disk or a peer, which should hold plainLen bytes.
func (f frames) check(plainLen int64) error {
	for len(f) > 0 {
		if len(f) < frameHeaderLen || int64(binary.BigEndian.Uint32(f[8:])) > int64(len(f)-frameHeaderLen) {
			return errDamaged
		}
		_, n, rest := f.cut()
		if binary.BigEndian.Uint32(f) != crc32.Checksum(f[4:len(f)-len(rest)], castagnoli) {
			return errDamaged
		}
		f, plainLen = rest, plainLen-n
	}
	if plainLen != 0 {
		return errDamaged
	}
	return nil
}

// codec compresses and decompresses single frames. It is safe for concurrent use.
type codec struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

func newCodec() (*codec, error) {
	encoder, err := zstd.NewWriter(nil,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(sliceBytes), zstd.WithZeroFrames(true))
	if err != nil {
		return nil, fmt.Errorf("starting the zstd encoder: %w", err)
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*sliceBytes))
	if err != nil {
		return nil, fmt.Errorf("starting the zstd decoder: %w", err)
	}
	return &codec{encoder, decoder}, nil
}

// appendFrame adds plain, which is a slice at most, to f.
func (c *codec) appendFrame(f frames, plain []byte) frames {
	start := len(f)
	f = c.encoder.EncodeAll(plain, append(f, make([]byte, frameHeaderLen)...))
	added := f[start:]
	binary.BigEndian.PutUint32(added[4:], uint32(len(plain)))
	binary.BigEndian.PutUint32(added[8:], uint32(len(added)-frameHeaderLen))
	binary.BigEndian.PutUint32(added, crc32.Checksum(added[4:], castagnoli))
	return f
}
