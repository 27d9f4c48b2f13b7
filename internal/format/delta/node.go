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
	var wanted []int
	for i := range len(s.Hashes) {
		if bitmap(q.Wanted).has(i / q.GroupRows) {
			wanted = append(wanted, i)
		}
	}
	spare := matcher{hashes: q.Spare}
	bitmaps = make([]byte, bitmapBytes(len(wanted))+bitmapBytes(spare.len()))
	sent, used := bitmap(bitmaps), bitmap(bitmaps[bitmapBytes(len(wanted)):])
	for n, i := range wanted {
		following := s.Hashes[wanted[min(n+1, len(wanted)-1)]]
		if found, ok := spare.take(shortHash(s.Hashes[i]), shortHash(following)); ok {
			used.set(found)
		} else {
			sent.set(n)
			lacking = append(lacking, i)
		}
	}
	return bitmaps, lacking, nil
}

// nearRows is how many spare rows are searched for a row by its hash alone. More would make false matches more likely.
const nearRows = 12

// matcher finds rows among a client's spare rows. Both are in key order, so each comes after the last that was found.
type matcher struct {
	hashes []byte
	next   int
	pairs  []int32 // by a hash of two neighbours, the second one's place; made when it is first needed
}

func (m *matcher) len() int { return len(m.hashes) / rowHashBytes }

func (m *matcher) at(i int) [rowHashBytes]byte { return [rowHashBytes]byte(m.hashes[i*rowHashBytes:]) }

// take returns the spare row that has a hash. Past the nearest few, the following row has to match too.
func (m *matcher) take(hash, following [rowHashBytes]byte) (found int, ok bool) {
	for i := m.next; i < min(m.next+nearRows, m.len()); i++ {
		if m.at(i) == hash {
			m.next = i + 1
			return i, true
		}
	}
	if m.pairs == nil {
		m.pairs = make([]int32, 4<<bits.Len(uint(m.len())))
		for i := 1; i < m.len(); i++ {
			*m.slot(m.at(i-1), m.at(i)) = int32(i)
		}
	}
	if found = int(*m.slot(hash, following)) - 1; found < m.next || m.at(found) != hash || m.at(found+1) != following {
		return 0, false
	}
	m.next = found + 1
	return found, true
}

// slot may be shared by two pairs. The first of them is then not found, which costs one row on the wire.
func (m *matcher) slot(a, b [rowHashBytes]byte) *int32 {
	const spread = 0x9e3779b97f4a7c15
	pair := uint64(a[0]) | uint64(a[1])<<8 | uint64(a[2])<<16 | uint64(b[0])<<24 | uint64(b[1])<<32 | uint64(b[2])<<40
	return &m.pairs[pair*spread>>32&uint64(len(m.pairs)-1)]
}
