package columns

import (
	"slices"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
)

// zstdStep is how much zstd compresses between two reports of work, which takes up to a millisecond.
const zstdStep = 32 << 10

// leastSampled is the length up to which zstd is always tried, since a Huffman table would be a large part of so short a run.
const leastSampled = 256

// zstdUse says how hard to try zstd on a run of bytes.
type zstdUse bool

const (
	tried   zstdUse = false // on all of it, since text may repeat itself from afar
	sampled zstdUse = true  // only if it wins on a sample; it is slow on planes and vocabularies, and seldom wins there
)

// appendBytes appends a run of bytes. It chooses an encoding that is slower to read only if that is clearly shorter.
func (p *packer) appendBytes(dst, data []byte, use zstdUse) []byte {
	if len(data) == 0 {
		return dst
	}
	start := len(dst)
	if len(data) >= leastPacked {
		dst = p.appendPacked(dst, data, use)
		if len(dst)-start < len(data)-len(data)/64 {
			return dst
		}
	}
	return append(append(dst[:start], rawBytes), data...)
}

// appendPacked appends Huffman codes or a zstd frame.
func (p *packer) appendPacked(dst, data []byte, use zstdUse) []byte {
	start := len(dst)
	var frame []byte
	if use == tried {
		frame = p.compress(data)
	}
	if frame == nil || len(data) <= 2*planeSample || 4*len(frame) > 3*p.estimateHuffman(data) {
		dst = p.appendHuffman(append(dst, huffmanBytes), data)
		size := len(dst) - start
		if frame == nil && p.zstdMayWin(data, size) {
			frame = p.compress(data)
		}
		if frame == nil || len(frame) >= size-size/16 {
			return dst
		}
	}
	return append(appendCount(append(dst[:start], zstdBytes), len(frame)), frame...)
}

// zstdMayWin judges from a sample of data whether zstd may beat Huffman codes, which took size bytes.
func (p *packer) zstdMayWin(data []byte, size int) bool {
	if len(data) <= leastSampled {
		return !looksRandom(data)
	}
	p.worked(planeSample / 8)
	sample := middle(data, planeSample)
	if size >= len(data) { // bytes that are so even have no phrase that is common all through
		sample = middle(data, planeSample/4)
	}
	const referenceBytes = 3
	return repeats(sample, min(referenceBytes*len(data)/min(size, len(data))+1, len(sample)/8)) &&
		(len(data) <= 2*planeSample || p.estimateZstd(data, planeSample) < size)
}

// repeats reports whether a sixteenth of a sample has been seen before in it, in stretches of some length. It takes a tenth of the time that zstd would.
func repeats(sample []byte, stretch int) bool {
	const tableBits = 11
	var seen [1 << tableBits]uint32
	hash, oldest, missing := uint64(0), uint64(1), len(sample)/16
	for _, b := range sample[:stretch] {
		hash, oldest = hash*goldenRatio+uint64(b), oldest*goldenRatio
	}
	for i, b := range sample[stretch:] {
		mixed := hash * goldenRatio
		slot, mark := &seen[mixed>>(64-tableBits)], uint32(mixed>>(32-tableBits))
		if *slot == mark {
			missing--
		}
		*slot, hash = mark, mixed+(uint64(b)-oldest*uint64(sample[i]))
	}
	return missing < 0
}

func middle(data []byte, n int) []byte {
	n = min(n, len(data))
	return data[(len(data)-n)/2:][:n]
}

// estimateHuffman returns how long Huffman codes would make data, judging by a sample.
func (p *packer) estimateHuffman(data []byte) int {
	p.plane = p.appendHuffman(p.plane[:0], middle(data, planeSample))
	return len(p.plane) * len(data) / planeSample
}

// looksRandom reports whether two bytes of a sample are hardly more often equal than by chance, as in identifiers.
// Huffman codes would then save under a hundredth, and building their table takes many times as long as this.
func looksRandom(data []byte) bool {
	const samples = 1 << 10
	var seen [256]uint16
	n, equal := 0, 0
	for i, stride := 0, len(data)/samples|1; i < len(data); i, n = i+stride, n+1 {
		equal += int(seen[data[i]])
		seen[data[i]]++
	}
	if n < samples/4 { // the table then costs more than a slight unevenness saves
		return 2*len(seen)*equal < 3*n*(n-1)/2
	}
	return 9*len(seen)*equal < 10*n*(n-1)/2
}

func (p *packer) appendHuffman(dst, data []byte) []byte {
	p.huffman.Reuse = huff0.ReusePolicyNone
	for step := range slices.Chunk(data, stepBytes) {
		packed := step
		if !looksRandom(step) {
			if codes, _, err := huff0.Compress4X(step, &p.huffman); err == nil && len(codes) < len(step) { // the errors say that it would gain nothing, or that there is one symbol
				packed = codes
			}
		}
		dst = append(appendCount(dst, len(packed)), packed...)
		p.worked(len(step) / 4)
	}
	return dst
}

// estimateZstd returns how long zstd would make data, judging by a sample of the given length from its middle.
func (p *packer) estimateZstd(data []byte, sample int) int {
	return len(p.compress(middle(data, sample))) * len(data) / sample
}

// compress returns a zstd frame, which is valid until the next call.
func (p *packer) compress(data []byte) []byte {
	if p.zstd == nil {
		p.zstd = mustSucceed(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(zstdWindow), zstd.WithEncoderCRC(false)))
	}
	p.frame.Reset()
	p.zstd.ResetContentSize(&p.frame, int64(len(data)))
	for step := range slices.Chunk(data, zstdStep) {
		mustSucceed(p.zstd.Write(step))
		if len(data) > zstdStep {
			mustSucceed(0, p.zstd.Flush()) // or it would gather several steps, and do them all at once
		}
		p.worked(2 * len(step)) // this level is slower than that of text
	}
	mustSucceed(0, p.zstd.Close())
	return p.frame.Bytes()
}
