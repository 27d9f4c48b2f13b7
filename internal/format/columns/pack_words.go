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
	for step := range steps(p, starts, 1) {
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
	cutLongWords(ends)
	n.reset(min(len(t.data)/32, maxWords/4-1))
	for done, start := 0, 0; done < len(ends); {
		var count int
		done, count = listWords(&n.bounds, ends, done, start)
		start = int(n.bounds[count])
		keysOfWords(n.batch[:count], data, &n.bounds)
		n.add(n.batch[:count])
		p.worked(2 * count)
		if len(n.distinct) > maxWords {
			return nil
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

// cutLongWords adds to a bitmap of where words end, so that none has over maxWordBytes.
func cutLongWords(ends []int64) {
	start := 0
	for i := range ends {
		left := uint64(ends[i])
		gaps := ^left & (^left >> 1)
		gaps &= gaps >> 2
		gaps &= gaps >> 4
		if gaps&(gaps>>(maxWordBytes-8)) == 0 && 64*i+bits.TrailingZeros64(left)-start <= maxWordBytes {
			start = 64*i + 63 - bits.LeadingZeros64(left)
			continue
		}
		for ; left != 0; left &= left - 1 {
			end := 64*i + bits.TrailingZeros64(left)
			for start += maxWordBytes; start < end; start += maxWordBytes {
				ends[start>>6] |= 1 << (start & 63)
			}
			start = end
		}
	}
}

// wordBounds has where a batch's first word starts, and then where each ends. Its spare room lets a mask bound the place of each.
type wordBounds [keyBatch + boundsAtOnce]uint32

const boundsAtOnce = 12

// listWords fills bounds with the words that end in the bitmap from one of its parts on. It returns the next part, and how many they are.
// It writes several bounds whether there are so many or not, since a loop that ended with them would end where no processor can predict.
func listWords(bounds *wordBounds, ends []int64, part, start int) (_, count int) {
	bounds[0] = uint32(start)
	for ; part < len(ends) && count < keyBatch-64; part++ {
		left, at, to := uint64(ends[part]), uint32(64*part), uint(count+1)
		for count += bits.OnesCount64(left); left != 0; to += boundsAtOnce {
			next := (*[boundsAtOnce]uint32)(bounds[to%keyBatch:])
			take := func() uint32 {
				end := at + uint32(bits.TrailingZeros64(left))
				left &= left - 1
				return end
			}
			next[0], next[1], next[2], next[3] = take(), take(), take(), take()
			next[4], next[5], next[6], next[7] = take(), take(), take(), take()
			next[8], next[9], next[10], next[11] = take(), take(), take(), take()
		}
	}
	return part, count
}

// keysOfWords is kept apart so that its few variables stay in registers.
//
//go:noinline
func keysOfWords(keys []key, data []byte, bounds *wordBounds) {
	start := int(bounds[0])
	for i, end := range bounds[1:][:len(keys)] {
		keys[i], start = keyOfWord((*word)(data[start:start+len(word{}):start+len(word{})]), int(end)-start), int(end)
	}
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
	vocabulary, places := p.sortNumbered(vocabulary)
	dst = p.appendLiterally(appendCount(append(dst, wordStrings), vocabulary.len()), vocabulary, sampled)
	return p.appendPlaces(appendCount(p.appendIntegers(dst, counts), len(n.indexes)), n.indexes, places)
}

// appendPlaces appends what [packer.appendIntegers] would for the places of some indexes, which has each at least once and is at most maxWords long.
// It passes over them once, and not four times.
func (p *packer) appendPlaces(dst []byte, indexes []uint32, places []int64) []byte {
	if mayHelp, _ := deltasHelp(len(indexes), func(i int) int64 { return places[indexes[i]] }); mayHelp || len(places) <= 1<<8 {
		return p.appendIntegers(dst, p.placesOf(indexes, places))
	}
	p.planes = resized(p.planes, 2*len(indexes))
	low, high, at := p.planes[:len(indexes)], p.planes[len(indexes):], 0
	for some := range steps(p, indexes, 8) {
		splitPlaces(low[at:], high[at:], some, places)
		at += len(some)
	}
	return p.appendBytes(p.appendBytes(appendOffsetsHead(append(dst, plainIntegers), 0, 1, 2), low, sampled), high, sampled)
}

//go:noinline
func splitPlaces(low, high []byte, indexes []uint32, places []int64) {
	low, high = low[:len(indexes)], high[:len(indexes)]
	for i, index := range indexes {
		place := places[index]
		low[i], high[i] = byte(place), byte(place>>8)
	}
}

// firstWords returns the indexes of the words that have been numbered, as far as they make so many bytes.
func (p *packer) firstWords(bytes int) []uint32 {
	n, count := &p.numbering, 0
	for ; bytes > 0; count++ {
		bytes -= int(n.distinct[n.indexes[count]].high >> 56)
	}
	return n.indexes[:count]
}

// newPairs returns about how many words follow one that they have not followed before. It counts only the pairs with certain hashes, if that leaves enough.
func (p *packer) newPairs(indexes []uint32) int {
	const enoughBits = 15 // for an error of about a hundredth
	dropped := max(bits.Len(uint(len(indexes)))-enoughBits, 0)
	hashBits := max(bits.Len(uint(len(indexes)))-dropped+4, 6) // so at most one pair in 32 seems to repeat by chance
	seen, hashes := p.scratch.take(1<<(hashBits-6)), p.scratch.take(paceBytes)
	clear(seen)
	fresh, last := int64(0), uint32(0)
	for step := range steps(p, indexes, 4) {
		for _, hash := range samplePairs(hashes, step, last, 64-dropped) {
			hash := uint64(hash) << (dropped & 63) >> ((64 - hashBits) & 63)
			fresh += ^seen[hash>>6] >> (hash & 63) & 1
			seen[hash>>6] |= 1 << (hash & 63)
		}
		last = step[len(step)-1]
	}
	return int(fresh) << dropped
}

// samplePairs returns, in hashes, those of each word and the one before that have at most so many bits.
//
//go:noinline
func samplePairs(hashes []int64, indexes []uint32, last uint32, hashBits int) []int64 {
	most, count := uint64(math.MaxUint64)>>(64-hashBits), 0
	for _, index := range indexes {
		hash := uint64(last<<16|index) * goldenRatio
		hashes[count], last = int64(hash), index
		if hash <= most {
			count++
		}
	}
	return hashes[:count]
}
