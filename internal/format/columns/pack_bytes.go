package columns

import (
	"bytes"
	"slices"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
)

// packer is the encoder's working memory.
type packer struct {
	worked  func(bytes int)
	zstd    *zstd.Encoder
	frame   bytes.Buffer
	huffman huff0.Scratch
	plane   []byte
	words   wordTable
	// scratch has the integers of the column that is being packed, so that a block leaves little garbage.
	scratch arena[int64]
}

// appendBytes takes a way that is slower to read only if it is clearly shorter.
// zstd is slow on a plane of integers, and seldom wins there, so it has to win on a sample first.
func (p *packer) appendBytes(dst, data []byte, isPlane bool) []byte {
	if len(data) == 0 {
		return dst
	}
	start := len(dst)
	if len(data) >= leastPacked {
		dst = p.appendHuffman(append(dst, huffmanBytes), data)
		if size := len(dst) - start; !isPlane || len(data) <= 2*planeSample || p.estimate(data, planeSample) < size {
			if frame := p.compress(data); len(frame) < size-size/16 {
				dst = append(appendCount(append(dst[:start], zstdBytes), len(frame)), frame...)
			}
		}
		if len(dst)-start < len(data)-len(data)/64 {
			return dst
		}
	}
	return append(append(dst[:start], rawBytes), data...)
}

func (p *packer) appendHuffman(dst, data []byte) []byte {
	p.huffman.Reuse = huff0.ReusePolicyNone
	for step := range slices.Chunk(data, stepBytes) {
		packed, _, err := huff0.Compress4X(step, &p.huffman)
		if err != nil || len(packed) >= len(step) { // the errors say that it would gain nothing, or that there is one symbol
			packed = step
		}
		dst = append(appendCount(dst, len(packed)), packed...)
		p.worked(len(step) / 4)
	}
	return dst
}

// estimate returns how long zstd would make data, if all were like so many bytes in its middle.
func (p *packer) estimate(data []byte, sample int) int {
	return len(p.compress(data[(len(data)-sample)/2:][:sample])) * len(data) / sample
}

// compress returns a zstd frame, which is valid until the next call.
func (p *packer) compress(data []byte) []byte {
	if p.zstd == nil {
		p.zstd = mustSucceed(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(zstdWindow), zstd.WithEncoderCRC(false)))
	}
	p.frame.Reset()
	p.zstd.ResetContentSize(&p.frame, int64(len(data)))
	for step := range slices.Chunk(data, stepBytes) {
		if mustSucceed(p.zstd.Write(step)); len(data) > stepBytes {
			mustSucceed(0, p.zstd.Flush()) // or it would gather two steps, and take twice as long over them
		}
		p.worked(len(step))
	}
	mustSucceed(0, p.zstd.Close())
	return p.frame.Bytes()
}
