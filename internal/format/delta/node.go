package delta

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Summary is all that a node needs of a piece to compare it. It has at least one row.
type Summary struct {
	FirstKey, LastKey []byte
	Hashes            []uint32 // see [RowHash]
	Ends              []int    // of the rows, in the piece's text
}

// Summarize returns the summary of a piece's text.
func Summarize(table *schema.Table, format base.Format, text []byte) (s Summary, err error) {
	piece := split(format, text)
	if piece.len() == 0 {
		return s, ErrMalformed
	}
	s = Summary{Hashes: piece.hashes, Ends: piece.ends}
	if s.FirstKey, err = keyOf(table, format, piece.at(0)); err == nil {
		s.LastKey, err = keyOf(table, format, piece.at(piece.len()-1))
	}
	return s, err
}

// Lines returns some rows of the piece's text.
func (s Summary) Lines(text []byte, numbers []int) (lines [][]byte) {
	for _, i := range numbers {
		lines = append(lines, rows{text: text, ends: s.Ends}.at(i))
	}
	return lines
}

// Len returns how long the text of some rows is.
func (s Summary) Len(numbers []int) (bytes int) {
	for _, i := range numbers {
		bytes += s.Ends[i] - rows{ends: s.Ends}.start(i)
	}
	return bytes
}

// Outline describes the piece, which takes wholeBytes on the wire.
func (s Summary) Outline(wholeBytes int64) Outline {
	o := Outline{FirstKey: s.FirstKey, LastKey: s.LastKey, Rows: len(s.Hashes), WholeBytes: wholeBytes}
	o.GroupRows = min(max(leastGroupRows, int(int64(o.Rows)*groupHashBytes*outlineShare/(wholeBytes+1))), o.Rows)
	for group := range groupCount(o.Rows, o.GroupRows) {
		var sum uint32
		for _, hash := range s.Hashes[groupStart(group, o.Rows, o.GroupRows):][:o.GroupRows] {
			sum += hash
		}
		o.Groups = binary.LittleEndian.AppendUint32(o.Groups, sum)
	}
	// The sample is the rows with the lowest hashes, so that no regular pattern of changes can bias it.
	lowest := make([]uint32, 0, samples+1)
	for _, hash := range s.Hashes {
		if len(lowest) < samples || hash < lowest[samples-1] {
			i, _ := slices.BinarySearch(lowest, hash)
			lowest = slices.Insert(lowest, i, hash)[:min(len(lowest)+1, samples)]
		}
	}
	for _, hash := range lowest {
		o.Samples = binary.LittleEndian.AppendUint32(o.Samples, hash)
	}
	return o
}

// Answer returns the bitmaps that answer a question about the piece, and the numbers of the rows that follow them.
func (s Summary) Answer(q Question) (bitmaps []byte, lacking []int, err error) {
	if q.GroupRows < 1 || q.GroupRows > len(s.Hashes) || len(q.Wanted) != bitmapBytes(groupCount(len(s.Hashes), q.GroupRows)) || len(q.Spare)%rowHashBytes != 0 {
		return nil, nil, ErrMalformed
	}
	wanted := make([]int32, 0, len(s.Hashes))
	for group := range groupCount(len(s.Hashes), q.GroupRows) {
		if bitmap(q.Wanted).has(group) {
			for i := group * q.GroupRows; i < min((group+1)*q.GroupRows, len(s.Hashes)); i++ {
				wanted = append(wanted, int32(i))
			}
		}
	}
	spare := newMatcher(q.Spare)
	bitmaps = make([]byte, bitmapBytes(len(wanted))+bitmapBytes(len(spare.hashes)))
	sent, used := bitmap(bitmaps), bitmap(bitmaps[bitmapBytes(len(wanted)):])
	for n, i := range wanted {
		following := s.Hashes[wanted[min(n+1, len(wanted)-1)]]
		if found, ok := spare.take(s.Hashes[i]&shortMask, following&shortMask); ok {
			used.set(found)
		} else {
			sent.set(n)
			lacking = append(lacking, int(i))
		}
	}
	return bitmaps, lacking, nil
}

// nearRows is how many spare rows are searched for a row by its hash alone. More would make false matches more likely.
const nearRows = 12

// shortMask keeps the bits that [shortHash] does.
const shortMask = 1<<(8*rowHashBytes) - 1

// matcher finds rows among a client's spare rows. Both are in key order, so each comes after the last that was found.
type matcher struct {
	hashes []uint32
	next   int
	pairs  []int32 // by a hash of two neighbours, the second one's place; made when it is first needed
}

func newMatcher(spare []byte) *matcher {
	m := &matcher{hashes: make([]uint32, len(spare)/rowHashBytes)}
	for i := range m.hashes {
		short := (*[rowHashBytes]byte)(spare[i*rowHashBytes:])
		m.hashes[i] = uint32(short[0]) | uint32(short[1])<<8 | uint32(short[2])<<16
	}
	return m
}

// take returns the spare row that has a hash. Past the nearest few, the following row has to match too.
func (m *matcher) take(hash, following uint32) (found int, ok bool) {
	for i := m.next; i < min(m.next+nearRows, len(m.hashes)); i++ {
		if m.hashes[i] == hash {
			m.next = i + 1
			return i, true
		}
	}
	if m.pairs == nil {
		m.pairs = make([]int32, 4<<bits.Len(uint(len(m.hashes))))
		for i := 1; i < len(m.hashes); i++ {
			*m.slot(m.hashes[i-1], m.hashes[i]) = int32(i)
		}
	}
	found = int(*m.slot(hash, following)) - 1
	if found < m.next || m.hashes[found] != hash || m.hashes[found+1] != following {
		return 0, false
	}
	m.next = found + 1
	return found, true
}

// slot may be shared by two pairs. The first of them is then not found, which costs one row on the wire.
func (m *matcher) slot(a, b uint32) *int32 {
	const spread = 0x9e3779b97f4a7c15
	pair := uint64(a) | uint64(b)<<(8*rowHashBytes)
	return &m.pairs[pair*spread>>32&uint64(len(m.pairs)-1)]
}
