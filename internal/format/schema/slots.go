package schema

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// Slot has room for the text of any value of a fixed size, and for stores that go a little past its end.
// Writing to an array needs no checks of bounds, which are a third of the work of appending so short a text.
type Slot [SlotBytes]byte

// SlotBytes is the length of a [Slot].
const SlotBytes = 64

// Sheet is memory in which some lines are written a column at a time. Each line needs room for all of its cells, and [SheetSlack] more.
type Sheet struct {
	Data []byte
	Ends []uint32 // of each line so far
}

// SheetSlack is how far the writing of a cell may reach past its end.
const SheetSlack = MaxMarginBytes + 1 + SlotBytes

// MaxMarginBytes is the most that [Margins] put before a value.
const MaxMarginBytes = 31

// Margins is what stands before and after each value of a column. What stands after is a quote, or nothing.
type Margins struct {
	left      [2][16]byte
	leftBytes uint32
	bytes     uint32
}

// NewMargins takes up to [MaxMarginBytes], and a quote or nothing.
func NewMargins(left, quote string) (m Margins) {
	copy(m.left[1][:], left[copy(m.left[0][:], left):])
	m.leftBytes, m.bytes = uint32(len(left)), uint32(len(left)+len(quote))
	return m
}

// Len returns the length of both margins.
func (m *Margins) Len() int { return int(m.bytes) }

// LeftLen returns the length of the left one.
func (m *Margins) LeftLen() int { return int(m.leftBytes) }

// Open begins a cell at the end of a line, and returns the place for its value.
func (m *Margins) Open(sheet []byte, end uint32) *Slot {
	cell := (*[SheetSlack]byte)(sheet[end : int(end)+SheetSlack : int(end)+SheetSlack])
	*(*[16]byte)(cell[:]) = m.left[0]
	*(*[16]byte)(cell[16:]) = m.left[1]
	at := int(m.leftBytes & MaxMarginBytes)
	return (*Slot)(cell[at : at+SlotBytes : at+SlotBytes])
}

// Close ends a cell whose value is shorter than its slot, and returns the cell's length.
func (m *Margins) Close(value *Slot, length uint32) uint32 {
	value[length%SlotBytes] = '"' // which counts only if it is a margin
	return length + m.bytes
}

// MostBytes bounds the text of a value of a fixed size.
func (p *Printer) MostBytes() int {
	switch p.kind {
	case kindInt64:
		return len("-") + wordDigits
	case kindTimestamp, kindDate, kindBool:
		return timestampBytes
	default:
		return maxScalarBytes
	}
}

// PutNumbers adds a value, as a [Vector] has it, to each line. It reports false if the type has no such value.
func (p *Printer) PutNumbers(sheet Sheet, m *Margins, low, high []int64) bool {
	switch p.kind {
	case kindInt64:
		putInts(sheet.Data, sheet.Ends, m, low)
		return true
	case kindTimestamp:
		return putTimestamps(sheet.Data, sheet.Ends, m, low)
	default:
	}
	for i, v := range low[:len(sheet.Ends)] {
		n := numberOf(v)
		if high != nil {
			n.Hi += high[i]
		}
		slot := m.Open(sheet.Data, sheet.Ends[i])
		length := p.putNumber(slot, n)
		sheet.Ends[i] += m.Close(slot, uint32(length))
		if length == 0 {
			return false
		}
	}
	return true
}

func putInts(sheet []byte, ends []uint32, m *Margins, values []int64) {
	for i, v := range values[:len(ends)] {
		if slot := m.Open(sheet, ends[i]); uint64(v) < 1e8 {
			ends[i] += m.Close(slot, uint32(slot.putDigits(0, lookUpDigits(uint64(v)))))
		} else {
			ends[i] += m.Close(slot, uint32(slot.putInt(v)))
		}
	}
}

func putTimestamps(sheet []byte, ends []uint32, m *Margins, values []int64) bool {
	for i, v := range values[:len(ends)] {
		if uint64(v-minMicros) > maxMicros-minMicros {
			return false
		}
		slot := m.Open(sheet, ends[i])
		ends[i] += m.Close(slot, uint32(timestampBytes))
		putTimestamp((*[timestampBytes]byte)(slot[:]), v)
	}
	return true
}

// putNumber returns the length of the text, or 0 if the type has no such value.
func (p *Printer) putNumber(s *Slot, n Number) int {
	switch {
	case p.kind == kindUUID:
		putUUID((*[len(uuidShape)]byte)(s[:]), n)
		return len(uuidShape)
	case p.kind == kindDecimal && n == numberOf(int64(n.Lo)):
		return s.putDecimal(int64(n.Lo), p.scale)
	case p.kind == kindFloat64: // most were typed with a few places
		const places, power = 6, 1e6
		if f := math.Float64frombits(n.Lo); math.Abs(f) < 1e8 {
			if v := int64(f*power + math.Copysign(0.5, f)); math.Float64bits(float64(v)/power) == n.Lo {
				return s.putScaled(v, places, power)
			}
		}
	}
	return len(p.AppendNumber(s[:0], n))
}

// PutFloats is [Printer.PutNumbers] for floats that are given as integers, which are to be divided by 10^places. That must be exact as a float.
func PutFloats(sheet Sheet, m *Margins, scaled []int64, places int) {
	power := math.Pow10(places)
	for i, v := range scaled[:len(sheet.Ends)] {
		slot := m.Open(sheet.Data, sheet.Ends[i])
		sheet.Ends[i] += m.Close(slot, uint32(slot.putScaled(v, places, power)))
	}
}

// putScaled puts the float v/power, where power is 10^places, and returns the length of the text.
func (s *Slot) putScaled(v int64, places int, power float64) int {
	// No two decimals of up to 15 digits are the same float. So such a decimal is its float's shortest text, unless that has an exponent.
	if size := math.Abs(float64(v)); size >= 1e15 || size*1e6 < power && v != 0 {
		return len(appendFloat(s[:0], float64(v)/power))
	}
	n := s.putDecimal(v, places)
	for point := n - places - 1; places > 0 && n > point && s[n-1] <= '0'; { // a zero, or the point after all of them
		n--
	}
	return n
}

var powersOfTen = [...]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8}

// putDecimal returns the length of the text.
func (s *Slot) putDecimal(v int64, scale int) int {
	sign, n := s.putSign(v)
	if scale <= 0 || scale >= len(powersOfTen) || n >= 1e8*powersOfTen[scale] {
		return len(appendDecimal(s[:0], numberOf(v), scale))
	}
	whole, fraction := n/powersOfTen[scale], n%powersOfTen[scale]
	point := s.putDigits(sign, lookUpDigits(whole)) & 15
	s[point] = '.'
	binary.LittleEndian.PutUint64(s[point+1:], (lookUpDigits(fraction)+asciiZeros)>>((64-8*scale)&63))
	return int(point) + 1 + scale
}

// putSign returns the length of v's sign, and its magnitude.
func (s *Slot) putSign(v int64) (length, magnitude uint64) {
	s[0], length = '-', uint64(v)>>63
	return length, uint64(v^v>>63) + length
}

// putInt returns the length of the text.
func (s *Slot) putInt(v int64) int {
	switch sign, n := s.putSign(v); {
	case n < 1e8:
		return int(s.putDigits(sign, lookUpDigits(n)))
	case n < 1e16:
		end := s.putDigits(sign, lookUpDigits(n/1e8)) & 15
		binary.LittleEndian.PutUint64(s[end:], lookUpDigits(n%1e8)+asciiZeros)
		return int(end) + 8
	}
	return len(appendInt(s[:0], v))
}

// putDigits puts what [lookUpDigits] has returned at offset 0 or 1, without leading zeros, and returns where that ends.
func (s *Slot) putDigits(at, digits uint64) uint64 {
	zeroBits := uint64(bits.TrailingZeros64(digits|1<<56)) & 56
	binary.LittleEndian.PutUint64(s[at&1:], (digits+asciiZeros)>>zeroBits)
	return at + 8 - zeroBits/8
}

var fourDigits = textTable(func(t *[1e4]uint32, n int) { t[n] = uint32(eightDigits(uint64(n)) >> 32) }, 1e4)

// lookUpDigits is [eightDigits] for a loop over many numbers, which keeps its table in the processor's cache.
func lookUpDigits(n uint64) uint64 {
	first := uint32(n) / 1e4
	return uint64(fourDigits[first]) | uint64(fourDigits[uint32(n)-first*1e4])<<32
}
