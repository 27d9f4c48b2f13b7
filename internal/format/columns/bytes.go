package columns

import (
	"slices"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
)

// A run of bytes, whose length the reader knows, begins with one of these. An empty run takes no bytes at all.
const (
	rawBytes     = iota // the bytes
	huffmanBytes        // for each stepBytes: a length, and a huff0 table and four streams, or the bytes if the length is theirs
	zstdBytes           // a length, and a zstd frame
)

const (
	// stepBytes is how much is compressed at a time.
	stepBytes = 64 << 10
	// zstdWindow lets a piece's longest column refer back to its start.
	zstdWindow = 4 << 20
	// planeSample is how much of a plane is sampled to see whether it repeats itself.
	planeSample = 4 << 10
	// leastPacked is the length below which no compressor makes up for its header.
	leastPacked = 24
)

// mustSucceed is for calls whose options are constants, and which write only to memory.
func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// zstdDecoder has a channel, which would belong to one test on virtual time if it were made at its first use.
var zstdDecoder = mustSucceed(zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(MaxTextBytes)))

// bytes reads a run of n bytes. The result may point into the block.
func (r *reader) bytes(n int) []byte {
	if n == 0 {
		return nil
	}
	way := r.byte()
	if way == rawBytes {
		return r.take(n)
	}
	data := r.newBytes(n)
	if way == zstdBytes {
		got, err := zstdDecoder.DecodeAll(r.take(r.count(len(r.rest))), data[:0:n+slack])
		require(err == nil && len(got) == n)
		return got
	}
	require(way == huffmanBytes)
	for step := range slices.Chunk(data, stepBytes) {
		packed := r.take(r.count(len(step)))
		if len(packed) < len(step) {
			table, streams, err := huff0.ReadTable(packed, &r.huffman)
			require(err == nil)
			packed, err = table.Decoder().Decompress4X(step[:0], streams)
			require(err == nil && len(packed) == len(step))
		}
		copy(step, packed) // which moves nothing if it was decoded in place
	}
	return data
}
