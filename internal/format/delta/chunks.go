package delta

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/zeebo/xxh3"
)

const (
	chunkHashBytes = 3
	// A chunk ends by the eight bytes before its end, and so is no shorter.
	leastChunkBytes, mostChunkBytes = 16, 1 << 16
)

// chunks is a skeleton, cut where its own text says. So a changed stretch of any length moves only the cuts that are near it.
type chunks struct {
	rows
	hashes []uint64
}

// set cuts a text into chunks of about so many bytes.
func (c *chunks) set(text []byte, mean int) {
	const odd, longest = 0x9e3779b97f4a7c15, 4
	c.text, c.ends, c.hashes = text, c.ends[:0], c.hashes[:0]
	rare := math.MaxUint64 / uint64(mean/2)
	for start := 0; start < len(text); {
		end, last := min(start+mean/2, len(text)), min(start+longest*mean, len(text))
		for end < last && (binary.LittleEndian.Uint64(text[end-8:])+1)*odd > rare {
			end++
		}
		c.ends, c.hashes, start = append(c.ends, end), append(c.hashes, shorten(xxh3.Hash(text[start:end]), chunkHashBytes)), end
	}
}

// nearHashes is how many are searched for a hash by itself. More would make false matches more likely.
const nearHashes = 8

// matcher finds short hashes among others. Both are in the same order, so each comes after the last that was found.
type matcher struct {
	hashes []uint64
	next   int
	pairs  []int32 // by a hash of two neighbours, the second one's place; made when it is first needed
}

func (m *matcher) reset(hashes []uint64) { m.hashes, m.next, m.pairs = hashes, 0, m.pairs[:0] }

// take returns the place of the first of some hashes. Past the nearest few places, the second has to match too.
func (m *matcher) take(sought []uint64) (found int, ok bool) {
	for i := m.next; i < min(m.next+nearHashes, len(m.hashes)); i++ {
		if m.hashes[i] == sought[0] {
			m.next = i + 1
			return i, true
		}
	}
	if len(sought) < 2 || m.next+nearHashes >= len(m.hashes) {
		return 0, false
	}
	if len(m.pairs) == 0 {
		m.pairs = resized(m.pairs, 4<<bits.Len(uint(len(m.hashes))))
		clear(m.pairs)
		for i := 1; i < len(m.hashes); i++ {
			*m.slot(m.hashes[i-1:]) = int32(i)
		}
	}
	found = int(*m.slot(sought)) - 1
	if found < m.next || m.hashes[found] != sought[0] || m.hashes[found+1] != sought[1] {
		return 0, false
	}
	m.next = found + 1
	return found, true
}

// slot may be shared by two pairs. The first of them is then not found, which costs a little more on the wire.
func (m *matcher) slot(pair []uint64) *int32 {
	const odd = 0x9e3779b97f4a7c15
	return &m.pairs[(pair[0]|pair[1]<<24)*odd>>32&uint64(len(m.pairs)-1)]
}
