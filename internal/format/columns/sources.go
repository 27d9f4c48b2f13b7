package columns

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// source writes one column's cells, a batch at a time.
type source interface {
	// load takes a cell for each of some lines. It returns the room that they all need, and adds any more that one needs to its entry in extra.
	load(lines []uint16, extra []int) (room int)
	// put adds those cells to a sheet that has just those lines.
	put(sheet schema.Sheet)
}

// numberRun yields integers a few at a time.
type numberRun interface{ next(n int) []int64 }

// listed is a run of integers that are at hand.
type listed []int64

func (l *listed) next(n int) (values []int64) {
	values, *l = (*l)[:n], (*l)[n:]
	return values
}

// numbers is a source of any type of a fixed size.
type numbers struct {
	*column
	low, high numberRun // high is nil unless they are decimals or UUIDs
	places    int       // of floats; floatBits for other types
}

func (s *numbers) load([]uint16, []int) int { return s.margins.Len() + s.printer.MostBytes() }

func (s *numbers) put(sheet schema.Sheet) {
	values, high := s.low.next(len(sheet.Ends)), []int64(nil)
	if s.high != nil {
		high = s.high.next(len(values))
	}
	if s.places != floatBits {
		schema.PutFloats(sheet, &s.margins, values, s.places)
	} else {
		require(s.printer.PutNumbers(sheet, &s.margins, values, high))
	}
}

// copied is a source of any strings.
type copied struct {
	margins *schema.Margins
	strings stringRun
	batch   *cells
	longest int
}

// evenBytes is the length up to which every line is given room for a batch's longest string.
const evenBytes = 2 * slack

func (c *cells) longest() int {
	var most uint32
	for _, s := range c.spans {
		most = max(most, s.end-s.start)
	}
	return int(most)
}

func (s *copied) load(lines []uint16, extra []int) int {
	s.batch = s.strings.next(len(lines))
	s.longest = s.batch.longest()
	if s.longest <= evenBytes {
		return s.margins.Len() + s.longest
	}
	for i, cell := range s.batch.spans {
		extra[lines[i]] += int(cell.end - cell.start)
	}
	return s.margins.Len()
}

func (s *copied) put(sheet schema.Sheet) {
	m := s.margins
	if s.longest < slack {
		putShort(sheet.Data, sheet.Ends, m, s.batch)
		return
	}
	for i, end := range sheet.Ends {
		m.Open(sheet.Data, end)
		value := sheet.Data[int(end)+m.LeftLen():]
		n := copy(value, s.batch.at(i))
		sheet.Ends[i] += uint32(n) + m.Close(slotAt(value, n), 0)
	}
}

// putShort makes no call, so its variables stay in registers.
func putShort(sheet []byte, ends []uint32, m *schema.Margins, batch *cells) {
	data := batch.data
	for i, cell := range batch.spans[:len(ends)] {
		end := ends[i]
		slot := m.Open(sheet, end)
		moveSlack(slot, slotAt(data, int(cell.start)))
		ends[i] = end + m.Close(slot, cell.end-cell.start)
	}
}

// label is a whole cell, with its length in its last byte.
type label [32]byte

// labels is a source of a few short cells, each of which has been written once.
type labels struct {
	distinct []label
	indexes  *integers
}

// labelUses is how often a label must be used, on average, to be worth making.
const labelUses = 8

// labels returns all of a source's cells, which are count in number, for use in n rows. It returns nil if they are too many or too long.
func (r *reader) labels(s source, count, n int) []label {
	if count == 0 || count > min(n/labelUses, 1<<16) {
		return nil
	}
	r.spend(count * len(label{}))
	all := r.labelArena.take(count)
	for some := range slices.Chunk(all, maxBatchRows) {
		text, ends := r.lines.append(r.labelText[:0], MaxTextBytes, []source{s}, nil, len(some))
		r.labelText = text
		for i, start := 0, 0; i < len(some); i, start = i+1, ends[i] {
			length := copy(some[i][:], text[start:ends[i]])
			some[i][len(label{})-1] = byte(length)
			if length == len(label{}) {
				return nil
			}
		}
	}
	return all
}

func (*labels) load([]uint16, []int) int { return len(label{}) }

func (s *labels) put(sheet schema.Sheet) {
	low, high := s.indexes.nextPlanes(len(sheet.Ends))
	data, ends, distinct := sheet.Data, sheet.Ends, s.distinct
	low, high = low[:len(ends)], high[:len(ends)]
	for i, end := range ends {
		index := uint(low[i]) | uint(high[i])<<8
		require(index < uint(len(distinct)))
		from, to := &distinct[index], slotAt(data, int(end))
		*(*[16]byte)(to[:]) = *(*[16]byte)(from[:])
		*(*[16]byte)(to[16:]) = *(*[16]byte)(from[16:])
		ends[i] = end + uint32(from[len(from)-1])
	}
}

// constant is a source of one padded text.
type constant []byte

func (s constant) load([]uint16, []int) int { return len(s) }

func (s constant) put(sheet schema.Sheet) {
	for ; len(s) > 0; s = s[min(len(s), slack):] {
		putConstant(sheet.Data, sheet.Ends, slotAt(s, 0), uint32(min(len(s), slack)))
	}
}

func putConstant(sheet []byte, ends []uint32, text *schema.Slot, length uint32) {
	if length > 32 {
		for i, end := range ends {
			moveSlack(slotAt(sheet, int(end)), text)
			ends[i] = end + length
		}
		return
	}
	for i, end := range ends {
		to := slotAt(sheet, int(end))
		*(*[16]byte)(to[:]) = *(*[16]byte)(text[:])
		*(*[16]byte)(to[16:]) = *(*[16]byte)(text[16:])
		ends[i] = end + length
	}
}

// nullable is a source of all of a column's cells, some of which are null. It must be given all of a batch's lines.
type nullable struct {
	values source
	nulls  numberRun
	null   constant
	lines  []uint16 // that have a value
	ends   []uint32 // of those
}

func (s *nullable) load(lines []uint16, extra []int) int {
	valued, count, all := resized(s.lines, len(lines)), 0, int64(0)
	for i, null := range s.nulls.next(len(lines)) { // with no branch, since nulls fall at random
		valued[count] = uint16(i)
		count, all = count+int(^null&1), all|null
	}
	require(uint64(all) <= 1)
	s.lines = valued[:count]
	if count == 0 {
		return len(s.null)
	}
	return max(s.values.load(s.lines, extra), len(s.null))
}

// put writes a null into every line, and then the values over some of those.
func (s *nullable) put(sheet schema.Sheet) {
	if len(s.lines) == len(sheet.Ends) {
		s.values.put(sheet)
		return
	}
	lines, ends := s.lines, resized(s.ends, len(s.lines))
	for i, line := range lines[:len(ends)] {
		ends[i] = sheet.Ends[line]
	}
	s.null.put(sheet)
	if len(ends) > 0 {
		s.values.put(schema.Sheet{Data: sheet.Data, Ends: ends})
	}
	for i, line := range lines[:len(ends)] {
		sheet.Ends[line] = ends[i]
	}
	s.ends = ends
}
