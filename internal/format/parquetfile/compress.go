package parquetfile

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
)

// compressor makes a zstd frame of each page of a chunk.
//
// zstd's search for repeats takes three quarters of its time, and finds little in identifiers, amounts or times. So the first page
// is compressed with the search and without, and the others go without it unless it saved more than 1/searchGain of the size.
type compressor struct {
	encoder *zstd.Encoder
	huffman huff0.Scratch
}

// choice is how a run of like pages is compressed. The zero value lets the next page decide.
type choice struct {
	pages  int // so far
	search bool
}

const searchGain = 5

func newCompressor() (*compressor, error) {
	// The page's own CRC makes the frame's needless.
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
		zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithZeroFrames(true), zstd.WithWindowSize(pageTextBytes))
	return &compressor{encoder: encoder}, err
}

// compress returns a page as a zstd frame, in the memory of dst.
func (c *compressor) compress(dst, page []byte, run *choice) []byte {
	run.pages++
	if run.pages > 1 && !run.search && len(page) > 0 {
		return c.appendLiterals(dst[:0], page)
	}
	dst = c.encoder.EncodeAll(page, dst[:0])
	if run.pages == 1 {
		without := len(c.appendLiterals(dst, page)) - len(dst)
		run.search = len(dst) < without-without/searchGain || len(page) < leastSampleBytes
	}
	return dst
}

// leastSampleBytes is the shortest page that says anything about the pages after it.
const leastSampleBytes = 4 << 10

// appendLiterals appends a frame whose blocks have Huffman-coded literals and no sequences (RFC 8878, 3.1.1). The library cannot be asked for one.
func (c *compressor) appendLiterals(dst, page []byte) []byte {
	const (
		frameStart                 = "\x28\xb5\x2f\xfd\xa0" // the magic number; a single segment, whose length takes four bytes
		blockBytes                 = 128 << 10
		rawBlock, compressedBlock  = 0 << 1, 2 << 1
		fourStreams, literalsBytes = 2 | 3<<2, 5 // a header of Huffman-coded literals, with two lengths of 18 bits
	)
	appendHeader := func(header uint64, bytes int) { dst = binary.LittleEndian.AppendUint64(dst, header)[:len(dst)+bytes] }
	dst = binary.LittleEndian.AppendUint32(append(dst, frameStart...), uint32(len(page)))
	c.huffman.Reuse = huff0.ReusePolicyNone
	left := len(page)
	for block := range slices.Chunk(page, blockBytes) {
		var last uint64
		left -= len(block)
		if left == 0 {
			last = 1
		}
		coded, _, err := huff0.Compress4X(block, &c.huffman) // the errors say that it would gain nothing, or that there is one symbol
		if size := literalsBytes + len(coded) + 1; err == nil && size < len(block) {
			appendHeader(last|compressedBlock|uint64(size)<<3, 3)
			appendHeader(fourStreams|uint64(len(block))<<4|uint64(len(coded))<<22, literalsBytes)
			dst = append(append(dst, coded...), 0) // the count of sequences
		} else {
			appendHeader(last|rawBlock|uint64(len(block))<<3, 3)
			dst = append(dst, block...)
		}
	}
	return dst
}
