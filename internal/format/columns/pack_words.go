package columns

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// A word is some letters, with the spaces and punctuation on one side of them. The bytes of ASCII's
// letters and digits, and all bytes of other scripts, count as letters.

// cut says which side that is. It is applied to a bitmap of letters, and a word starts with each run of ones.
type cut uint64

const (
	beforeLetters cut = 0
	afterLetters  cut = math.MaxUint64
)

// cutSample is the most text that is cut both ways.
const cutSample = 32 << 10

// chooseCut returns the cut that makes fewer distinct words of the first strings.
func (p *packer) chooseCut(t texts) cut {
	count, _ := slices.BinarySearch(t.ends, int64(min(cutSample, len(t.data)/8)))
	sample := texts{t.data[:t.start(count)], t.ends[:count]}
	if count == 0 {
		sample.data = t.data[:min(cutSample, len(t.data)/8)]
		sample.ends = []int64{int64(len(sample.data))}
	}
	p.numberWords(sample, beforeLetters)
	distinct := len(p.numbering.distinct)
	p.numberWords(sample, afterLetters)
	if len(p.numbering.distinct) < distinct {
		return afterLetters
	}
	return beforeLetters
}

// lettersOf returns a bit for each of eight bytes, which is set if that is a letter.
func lettersOf(eight uint64) uint64 {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	// Each sum carries into a byte's high bit if the byte is at least so large.
	ascii := eight &^ highs
	lower := ascii | ones*0x20
	digits := (ascii + ones*(0x80-'0')) &^ (ascii + ones*(0x80-'9'-1))
	letters := (lower + ones*(0x80-'a')) &^ (lower + ones*(0x80-'z'-1))
	return ((eight | digits | letters) & highs) * 0x0002040810204081 >> 56
}

// wordStarts returns a bit for each byte of the strings, and for their end, which is set where a word starts.
func (p *packer) wordStarts(t texts, at cut) []int64 {
	starts, data := p.scratch.take(len(t.data)/64+1), t.padded()
	var lastLetter uint64
	for step := range p.steps(starts, 1) {
		for i := range step {
			var letters uint64
			for j, bytes := 0, (*[64]byte)(data); j < 64; j += 8 {
				letters |= lettersOf(binary.LittleEndian.Uint64(bytes[j:])) << j
			}
			letters ^= uint64(at)
			step[i], lastLetter, data = int64(letters&^(letters<<1|lastLetter)), letters>>63, data[64:]
		}
	}
	starts[len(starts)-1] &= 1<<(len(t.data)%64) - 1
	for _, end := range t.ends {
		starts[end>>6] |= 1 << (end & 63)
	}
	starts[0] &^= 1 // so each bit also ends a word
	return starts
}

// numberWords numbers the strings' words, and returns how many each string has. It returns nil if too many are distinct.
func (p *packer) numberWords(t texts, c cut) (counts []int64) {
	n, ends, data := &p.numbering, p.wordStarts(t, c), t.padded()
	n.reset(min(len(t.data)/32, maxWords/4-1))
	keys, start := n.batch[:0], 0
	for i := range ends {
		for left := uint64(ends[i]); left != 0; left &= left - 1 {
			end := 64*i + bits.TrailingZeros64(left)
			for ; end-start > maxWordBytes; start += maxWordBytes {
				ends[(start+maxWordBytes)>>6] |= 1 << ((start + maxWordBytes) & 63)
				keys = append(keys, keyOfWord((*word)(data[start:]), maxWordBytes))
				if len(keys) >= keyBatch-64 {
					keys = p.addWords(keys)
					if keys == nil {
						return nil
					}
				}
			}
			keys, start = append(keys, keyOfWord((*word)(data[start:]), end-start)), end
		}
		if len(keys) >= keyBatch-64 || i == len(ends)-1 {
			keys = p.addWords(keys)
			if keys == nil {
				return nil
			}
		}
	}
	counts = p.scratch.take(t.len())
	var at, before, last int64 // before counts the bits in ends[:at]
	for i, end := range t.ends {
		for ; at < end>>6; at++ {
			before += int64(bits.OnesCount64(uint64(ends[at])))
		}
		total := before + int64(bits.OnesCount64(uint64(ends[at])<<(63-end&63)))
		counts[i], last = total-last, total
	}
	return counts
}

// addWords returns the batch emptied, or nil if the vocabulary has grown too large.
func (p *packer) addWords(keys []key) []key {
	p.numbering.add(keys)
	p.worked(2 * len(keys))
	if len(p.numbering.distinct) > maxWords {
		return nil
	}
	return keys[:0]
}

// appendWords appends nothing if the strings have too many distinct words.
func (p *packer) appendWords(dst []byte, t texts) []byte {
	n, counts := &p.numbering, p.numberWords(t, p.chooseCut(t))
	if counts == nil || len(n.indexes) <= wordUses*len(n.distinct) {
		return dst
	}
	vocabulary := p.newTexts(len(n.distinct), len(n.distinct)*len(word{}))
	for _, k := range n.distinct {
		end := len(vocabulary.data) + int(k.high>>56)
		vocabulary.data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(vocabulary.data, k.low), k.high)[:end]
		vocabulary.ends = append(vocabulary.ends, int64(end))
	}
	dst = p.appendLiterally(appendCount(append(dst, wordStrings), vocabulary.len()), p.sortNumbered(vocabulary), sampled)
	return p.appendIntegers(appendCount(p.appendIntegers(dst, counts), len(n.indexes)), n.indexes)
}

// firstWords returns the indexes of the words that have been numbered, as far as they make so many bytes.
func (p *packer) firstWords(bytes int) []int64 {
	n, count := &p.numbering, 0
	for ; bytes > 0; count++ {
		bytes -= int(n.distinct[n.indexes[count]].high >> 56)
	}
	return n.indexes[:count]
}

// newPairs returns about how many words follow one that they have not followed before.
func (p *packer) newPairs(indexes []int64) int {
	hashBits := max(bits.Len(uint(len(indexes)))+4, 6) // so at most one pair in 32 seems to repeat by chance
	seen := p.scratch.take(1 << (hashBits - 6))
	clear(seen)
	var repeats, last int64
	for step := range p.steps(indexes, 4) {
		for _, index := range step {
			hash := uint64(last<<16|index) * goldenRatio >> ((64 - hashBits) & 63)
			repeats, last = repeats+seen[hash>>6]>>(hash&63)&1, index
			seen[hash>>6] |= 1 << (hash & 63)
		}
	}
	return len(indexes) - int(repeats)
}
