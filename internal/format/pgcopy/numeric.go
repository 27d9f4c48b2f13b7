package pgcopy

// A numeric is a series of 16-bit numbers: how many digits it has, the power of its first, its sign, how many places it shows,
// and then its digits, in base 10,000.

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	digitPlaces        = 4
	positive, negative = 0, 0x4000
	numericHeadBytes   = 8
)

var (
	powersOfTen = [digitPlaces + 1]uint64{1, 10, 100, 1000, 10000}

	errNotFinite = errors.New("is not a finite number")
	errPlaces    = errors.New("has too many decimal places")
	errDigits    = errors.New("has too many digits")
)

func appendNumeric(dst []byte, n schema.Number, scale int) []byte {
	sign := uint16(positive)
	if n.Negative() {
		n, sign = n.Negate(), negative
	}
	afterPoint := (scale + digitPlaces - 1) / digitPlaces
	padding := afterPoint*digitPlaces - scale // of the last digit
	digits := make([]uint16, 0, schema.MaxDigits/digitPlaces+2)
	for hi, lo := uint64(n.Hi), n.Lo; hi|lo != 0; padding = 0 {
		divisor := powersOfTen[digitPlaces-padding]
		var digit uint64
		lo, digit = bits.Div64(hi%divisor, lo, divisor)
		hi /= divisor
		digits = append(digits, uint16(digit*powersOfTen[padding]))
	}
	for _, field := range [...]uint16{uint16(len(digits)), uint16(len(digits) - afterPoint - 1), sign, uint16(scale)} {
		dst = be.AppendUint16(dst, field)
	}
	for _, digit := range slices.Backward(digits) {
		dst = be.AppendUint16(dst, digit)
	}
	return dst
}

func readNumeric(field []byte, scale int) (n schema.Number, _ error) {
	if len(field) < numericHeadBytes || len(field) != numericHeadBytes+2*int(be.Uint16(field)) {
		return n, errLength
	}
	sign, digits := be.Uint16(field[4:]), field[numericHeadBytes:]
	if sign != positive && sign != negative {
		return n, errNotFinite
	}
	// places counts those that n has yet to take. Final zeros are not sent.
	for places := digitPlaces*(int(int16(be.Uint16(field[2:])))+1) + scale; len(digits) > 0 || places > 0; places -= digitPlaces {
		var digit uint64
		if len(digits) > 0 {
			digit, digits = uint64(be.Uint16(digits)), digits[2:]
		}
		taken := min(max(places, 0), digitPlaces)
		dropped := powersOfTen[digitPlaces-taken]
		if digit%dropped != 0 {
			return n, errPlaces
		}
		over, hi := bits.Mul64(uint64(n.Hi), powersOfTen[taken])
		middle, lo := bits.Mul64(n.Lo, powersOfTen[taken])
		lo, carry := bits.Add64(lo, digit/dropped, 0)
		hi, carry = bits.Add64(hi, middle, carry)
		n = schema.Number{Hi: int64(hi), Lo: lo}
		if over|carry != 0 || n.Negative() {
			return n, errDigits
		}
	}
	if sign == negative {
		n = n.Negate()
	}
	return n, nil
}
