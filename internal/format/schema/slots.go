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

// Slots is a run of slots, one at every Stride bytes of Data.
type Slots struct {
	Data   []byte
	Stride int
}

func (s Slots) at(i int) *Slot { return (*Slot)(s.Data[i*s.Stride : i*s.Stride+SlotBytes]) }

// SlotBytesUsed returns how much of a slot the column's values may overwrite, with one byte to spare. Slots may overlap beyond that.
func (p *Printer) SlotBytesUsed() int {
	const overrun = 8
	switch p.kind {
	case kindInt64:
		return len("-") + wordDigits + overrun
	case kindTimestamp, kindDate, kindBool:
		return timestampBytes + 1
	default:
		return maxScalarBytes + overrun
	}
}

// PutNumbers writes values, as a [Vector] has them, into slots. It replaces each of low with the length of its text.
// It reports false if the type has no such value.
func (p *Printer) PutNumbers(slots Slots, low, high []int64) bool {
	switch p.kind {
	case kindInt64:
		for i, v := range low {
			low[i] = int64(slots.at(i).putInt(v))
		}
	case kindTimestamp:
		for i, v := range low {
			if v < minMicros || v > maxMicros {
				return false
			}
			putTimestamp((*[timestampBytes]byte)(slots.at(i)[:]), v)
			low[i] = int64(timestampBytes)
		}
	case kindUUID:
		for i, v := range low {
			putUUID((*[len(uuidShape)]byte)(slots.at(i)[:]), Number{Hi: high[i] + v>>63, Lo: uint64(v)})
			low[i] = int64(len(uuidShape))
		}
	default:
		return p.putEach(slots, low, high)
	}
	return true
}

func (p *Printer) putEach(slots Slots, low, high []int64) bool {
	for i, v := range low {
		n := numberOf(v)
		if high != nil {
			n.Hi += high[i]
		}
		if low[i] = int64(len(p.AppendNumber(slots.at(i)[:0], n))); low[i] == 0 {
			return false
		}
	}
	return true
}

// PutFloats is [Printer.PutNumbers] for floats that are given as integers, which are to be divided by 10^places. That must be exact as a float.
func PutFloats(slots Slots, scaled []int64, places int) {
	power := math.Pow10(places)
	for i, v := range scaled {
		slot, size := slots.at(i), math.Abs(float64(v))
		// No two decimals of up to 15 digits are the same float. So such a decimal is its float's shortest text, unless that has an exponent.
		if size >= 1e15 || size*1e6 < power {
			scaled[i] = int64(len(appendFloat(slot[:0], float64(v)/power)))
			continue
		}
		n := len(appendDecimal(slot[:0], numberOf(v), places))
		for point := n - places - 1; places > 0 && n > point && slot[n-1] <= '0'; { // a zero, or the point after all of them
			n--
		}
		scaled[i] = int64(n)
	}
}

// putInt returns the length of the text.
func (s *Slot) putInt(v int64) int {
	sign := uint64(v) >> 63
	n := uint64(v^v>>63) + sign
	s[0] = '-'
	switch {
	case n < 1e8:
		return int(s.putShort(sign, n))
	case n < 1e16:
		end := s.putShort(sign, n/1e8) & 15
		binary.LittleEndian.PutUint64(s[end:], eightDigits(n%1e8)+asciiZeros)
		return int(end) + 8
	}
	return len(appendInt(s[:0], v))
}

// putShort puts a number below 10^8 at offset 0 or 1, and returns where it ends.
func (s *Slot) putShort(at, n uint64) uint64 {
	digits := eightDigits(n)
	zeroBits := uint64(bits.TrailingZeros64(digits|1<<56)) & 56
	binary.LittleEndian.PutUint64(s[at&1:], (digits+asciiZeros)>>zeroBits)
	return at + 8 - zeroBits/8
}
