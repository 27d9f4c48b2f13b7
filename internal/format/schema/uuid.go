package schema

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
)

const (
	uuidBytes = 16
	uuidShape = "00000000-0000-0000-0000-000000000000"
)

// uuidGroups says how many bytes stand between the hyphens.
var uuidGroups = [...]int{4, 2, 2, 2, 6}

var errNotUUID = errors.New("is not a UUID such as 0198c5a2-7b1e-7c3d-9f00-5a6b7c8d9e0f")

// parseUUID reads the form of RFC 9562, in either case. It takes any version.
func parseUUID(text []byte) (id [uuidBytes]byte, _ error) {
	if len(text) != len(uuidShape) {
		return id, errNotUUID
	}
	rest := id[:]
	for _, n := range uuidGroups {
		if _, err := hex.Decode(rest, text[:2*n]); err != nil || len(text) > 2*n && text[2*n] != '-' {
			return id, errNotUUID
		}
		rest, text = rest[n:], text[min(2*n+1, len(text)):]
	}
	return id, nil
}

// AppendUUID appends the text of a UUID's sixteen bytes.
func AppendUUID(dst, id []byte) []byte { return appendUUIDNumber(dst, uuidNumber(id)) }

func uuidNumber(id []byte) Number {
	return Number{Hi: int64(binary.BigEndian.Uint64(id)), Lo: binary.BigEndian.Uint64(id[8:])}
}

func appendUUIDNumber(dst []byte, n Number) []byte {
	dst = slices.Grow(dst, len(uuidShape))[:len(dst)+len(uuidShape)]
	putUUID((*[len(uuidShape)]byte)(dst[len(dst)-len(uuidShape):]), n)
	return dst
}

func putUUID(out *[len(uuidShape)]byte, n Number) {
	second, third, order := eightHexDigits(uint32(n.Hi)), eightHexDigits(uint32(n.Lo>>32)), binary.LittleEndian
	order.PutUint64(out[0:], eightHexDigits(uint32(n.Hi>>32)))
	order.PutUint32(out[9:], uint32(second))
	order.PutUint32(out[14:], uint32(second>>32))
	order.PutUint32(out[19:], uint32(third))
	order.PutUint32(out[24:], uint32(third>>32))
	order.PutUint64(out[28:], eightHexDigits(uint32(n.Lo)))
	out[8], out[13], out[18], out[23] = '-', '-', '-', '-'
}

func eightHexDigits(n uint32) uint64 { return lowerHex.EightDigits(n) }

// HexPairs gives the two digits of each byte, in the order in which a little-endian store writes them.
type HexPairs [256]uint16

var lowerHex = NewHexPairs("0123456789abcdef")

// NewHexPairs takes the sixteen digits.
func NewHexPairs(digits string) (pairs HexPairs) {
	for b := range pairs {
		pairs[b] = uint16(digits[b>>4]) | uint16(digits[b&15])<<8
	}
	return pairs
}

// EightDigits returns a number's digits, with the first in the lowest byte.
func (p *HexPairs) EightDigits(n uint32) uint64 {
	return uint64(p[n>>24]) | uint64(p[byte(n>>16)])<<16 | uint64(p[byte(n>>8)])<<32 | uint64(p[byte(n)])<<48
}
