package digest

import (
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// Sum adds up the hashes of some rows, modulo 2^128. It needs no order, as a checksum does not, but regular changes do not cancel in it. Its zero value is that of no rows.
type Sum struct{ high, low uint64 }

// AddRow takes a row's text, which includes its line end.
func (s *Sum) AddRow(text []byte) {
	hash := xxh3.Hash128(text)
	s.Add(Sum{hash.Hi, hash.Lo})
}

// Add takes the sum of some other rows.
func (s *Sum) Add(other Sum) {
	low, carry := bits.Add64(s.low, other.low, 0)
	s.high, s.low = s.high+other.high+carry, low
}

func (s Sum) String() string { return fmt.Sprintf("%016x%016x", s.high, s.low) }
