package delta

import (
	"encoding/binary"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// NewOutline describes the text of a piece, which takes wholeBytes on the wire.
func NewOutline(table *schema.Table, format base.Format, text []byte, wholeBytes int64) (o Outline, err error) {
	piece := split(format, text)
	if piece.len() == 0 {
		return o, ErrMalformed
	}
	o = Outline{Rows: piece.len(), WholeBytes: wholeBytes}
	if o.FirstKey, err = keyOf(table, format, piece.at(0)); err != nil {
		return o, err
	}
	if o.LastKey, err = keyOf(table, format, piece.at(o.Rows-1)); err != nil {
		return o, err
	}
	o.GroupRows = min(max(leastGroupRows, int(int64(o.Rows)*groupHashBytes*outlineShare/(wholeBytes+1))), o.Rows)
	for group := range groupCount(o.Rows, o.GroupRows) {
		var sum uint32
		for _, hash := range piece.hashes[groupStart(group, o.Rows, o.GroupRows):][:o.GroupRows] {
			sum += hash
		}
		o.Groups = binary.LittleEndian.AppendUint32(o.Groups, sum)
	}
	// The sample is the rows with the lowest hashes, so that no regular pattern of changes can bias it.
	lowest := make([]uint32, 0, samples+1)
	for _, hash := range piece.hashes {
		if len(lowest) < samples || hash < lowest[samples-1] {
			i, _ := slices.BinarySearch(lowest, hash)
			lowest = slices.Insert(lowest, i, hash)[:min(len(lowest)+1, samples)]
		}
	}
	for _, hash := range lowest {
		o.Samples = binary.LittleEndian.AppendUint32(o.Samples, hash)
	}
	return o, nil
}

// Answer returns the bitmaps that answer a question about the text of a piece, and the lines that follow them.
func Answer(format base.Format, text []byte, q Question) (bitmaps []byte, lines [][]byte, err error) {
	piece := split(format, text)
	if q.GroupRows < 1 || q.GroupRows > piece.len() || len(q.Wanted) != bitmapBytes(groupCount(piece.len(), q.GroupRows)) || len(q.Spare)%rowHashBytes != 0 {
		return nil, nil, ErrMalformed
	}
	var wanted []int
	for i := range piece.len() {
		if bitmap(q.Wanted).has(i / q.GroupRows) {
			wanted = append(wanted, i)
		}
	}
	spare := matcher{hashes: q.Spare}
	bitmaps = make([]byte, bitmapBytes(len(wanted))+bitmapBytes(spare.len()))
	sent, used := bitmap(bitmaps), bitmap(bitmaps[bitmapBytes(len(wanted)):])
	for n, i := range wanted {
		following := piece.hashes[wanted[min(n+1, len(wanted)-1)]]
		if found, ok := spare.take(shortHash(piece.hashes[i]), shortHash(following)); ok {
			used.set(found)
		} else {
			sent.set(n)
			lines = append(lines, piece.at(i))
		}
	}
	return bitmaps, lines, nil
}

// nearRows is how many spare rows are searched for a row by its hash alone. More would make false matches more likely.
const nearRows = 12

// matcher finds rows among a client's spare rows. Both are in key order, so each comes after the last that was found.
type matcher struct {
	hashes []byte
	next   int
	pairs  map[[2][rowHashBytes]byte]int // where each two neighbours are; made when it is first needed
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
		m.pairs = make(map[[2][rowHashBytes]byte]int, m.len())
		for i := 1; i < m.len(); i++ {
			m.pairs[[2][rowHashBytes]byte{m.at(i - 1), m.at(i)}] = i - 1
		}
	}
	if found, ok = m.pairs[[2][rowHashBytes]byte{hash, following}]; !ok || found < m.next {
		return 0, false
	}
	m.next = found + 1
	return found, true
}
