package schema

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"strconv"
)

// MaxDigits is the most digits that a decimal has, before and after its point together.
const MaxDigits = 38

const (
	wordDigits = 19 // the decimal digits that always fit in 64 bits
	wordBase   = 1e19
)

var errNotDecimal = errors.New("is not a decimal such as -12.50")

func numberOf(v int64) Number { return Number{Hi: v >> 63, Lo: uint64(v)} }

// Negative reports whether n is below zero.
func (n Number) Negative() bool { return n.Hi < 0 }

// Less reports whether n is below o.
func (n Number) Less(o Number) bool { return n.Hi < o.Hi || n.Hi == o.Hi && n.Lo < o.Lo }

// Negate returns -n.
func (n Number) Negate() Number {
	lo, borrow := bits.Sub64(0, n.Lo, 0)
	return Number{Hi: -n.Hi - int64(borrow), Lo: lo}
}

func (n Number) magnitude() (hi, lo uint64) {
	if n.Negative() {
		n = n.Negate()
	}
	return uint64(n.Hi), n.Lo
}

// withDigit returns 10n+d, for n >= 0.
func (n Number) withDigit(d byte) Number {
	hi, lo := bits.Mul64(n.Lo, 10)
	lo, carry := bits.Add64(lo, uint64(d), 0)
	return Number{Hi: n.Hi*10 + int64(hi+carry), Lo: lo}
}

// Sum returns a+b, or false if that does not fit the int64 or decimal column.
func (t *Table) Sum(column int, a, b Number) (Number, bool) {
	lo, carry := bits.Add64(a.Lo, b.Lo, 0)
	sum := Number{Hi: a.Hi + b.Hi + int64(carry), Lo: lo}
	if a.Negative() == b.Negative() && sum.Negative() != a.Negative() {
		return sum, false
	}
	if t.columns[column].kind == kindInt64 {
		return sum, sum == numberOf(int64(lo))
	}
	return sum, sum.fitsDecimal()
}

func (n Number) fitsDecimal() bool {
	limitHi, limitLo := bits.Mul64(wordBase, wordBase)
	hi, lo := n.magnitude()
	return hi < limitHi || hi == limitHi && lo < limitLo
}

// parseDecimal reads a plain decimal numeral and multiplies it by 10^scale.
func parseDecimal(text []byte, scale int) (Number, error) {
	text, negative := bytes.CutPrefix(text, []byte("-"))
	if !negative {
		text = bytes.TrimPrefix(text, []byte("+"))
	}
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	if len(whole)+len(fraction) == 0 || !allDigits(whole) || !allDigits(fraction) {
		return Number{}, errNotDecimal
	}
	if len(fraction) > scale {
		return Number{}, fmt.Errorf("has more than %d decimal places", scale)
	}
	whole = bytes.TrimLeft(whole, "0")
	if len(whole)+scale > MaxDigits {
		return Number{}, fmt.Errorf("has more than %d digits before the point, in a column of %d digits with %d places", MaxDigits-scale, MaxDigits, scale)
	}
	var n Number
	for _, d := range whole {
		n = n.withDigit(d - '0')
	}
	for _, d := range fraction {
		n = n.withDigit(d - '0')
	}
	for range scale - len(fraction) {
		n = n.withDigit(0)
	}
	if negative {
		n = n.Negate()
	}
	return n, nil
}

func allDigits(text []byte) bool {
	for _, b := range text {
		if b-'0' > 9 {
			return false
		}
	}
	return true
}

// appendInt does what [strconv.AppendInt] does, in half the time. It may overwrite seven bytes of dst's spare capacity.
func appendInt(dst []byte, n int64) []byte {
	if n < 0 {
		return appendUint(append(dst, '-'), -uint64(n))
	}
	return appendUint(dst, uint64(n))
}

const asciiZeros = 0x3030303030303030

func appendUint(dst []byte, n uint64) []byte {
	if n >= 1e8 {
		return binary.LittleEndian.AppendUint64(appendUint(dst, n/1e8), eightDigits(n%1e8)+asciiZeros)
	}
	digits := eightDigits(n)
	zeros := bits.TrailingZeros64(digits|1<<56) / 8
	dst = binary.LittleEndian.AppendUint64(dst, (digits+asciiZeros)>>(8*zeros))
	return dst[:len(dst)-zeros]
}

// eightDigits returns the digits of a number below 10^8, one in each byte, with the first in the lowest.
// It splits the number in two, then both halves at once, and then all four quarters. The products stand for divisions.
func eightDigits(n uint64) uint64 {
	halves := n/1e4 | n%1e4<<32
	hundreds := halves * 10486 >> 20 & 0x7f_0000007f
	quarters := hundreds | (halves-100*hundreds)<<16
	tens := quarters * 103 >> 10 & 0x000f_000f_000f_000f
	return tens | (quarters-10*tens)<<8
}

func appendDecimal(dst []byte, n Number, scale int) []byte {
	if n.Negative() {
		dst = append(dst, '-')
	}
	const zeros = "0000000000000000000000000000000000000000"
	var buf, lowBuf [len(zeros)]byte
	var digits []byte
	if hi, lo := n.magnitude(); hi == 0 {
		digits = appendUint(buf[:0], lo)
	} else {
		upper, lower := bits.Div64(hi, lo, wordBase)
		low := strconv.AppendUint(lowBuf[:0], lower, 10)
		digits = strconv.AppendUint(buf[:0], upper, 10)
		digits = append(append(digits, zeros[:wordDigits-len(low)]...), low...)
	}
	switch point := len(digits) - scale; {
	case scale == 0:
		return append(dst, digits...)
	case point > 0:
		return append(append(append(dst, digits[:point]...), '.'), digits[point:]...)
	default:
		return append(append(append(dst, "0."...), zeros[:-point]...), digits...)
	}
}

// appendFloat writes f as encoding/json does.
func appendFloat(dst []byte, f float64) []byte {
	if abs := math.Abs(f); abs == 0 || 1e-6 <= abs && abs < 1e21 {
		return strconv.AppendFloat(dst, f, 'f', -1, 64)
	}
	dst = strconv.AppendFloat(dst, f, 'e', -1, 64)
	if n := len(dst); string(dst[n-4:n-1]) == "e-0" {
		dst = append(dst[:n-2], dst[n-1])
	}
	return dst
}
