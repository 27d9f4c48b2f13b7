// Package ends finds where a value ends in a line of CSV or JSON, a word of eight bytes at a time.
// It checks nothing, and returns some length for any bytes.
package ends

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

const ones, highs = 0x0101010101010101, 0x8080808080808080

// zeroBytes has the high bit set in the lowest byte of a word that is zero, and perhaps in later ones.
func zeroBytes(word uint64) uint64 { return (word - ones) &^ word & highs }

// equalBytes has the high bit set in just those bytes of a word that are b.
func equalBytes(word uint64, b byte) uint64 {
	word ^= ones * uint64(b)
	return ^((word&^highs + ^uint64(highs)) | word) & highs
}

// wordAt has zeros for the bytes past the end.
func wordAt(text []byte, at int) uint64 {
	if at+8 <= len(text) {
		return binary.LittleEndian.Uint64(text[at:])
	}
	var last [8]byte
	copy(last[:], text[at:])
	return binary.LittleEndian.Uint64(last[:])
}

// quoteScan follows which bytes are within quotes.
type quoteScan struct {
	open  uint64 // 1 if the last word ended within quotes
	plain int    // words since the last quote
}

// next has the high bit set in each byte of the next word that is within quotes.
func (s quoteScan) next(word uint64) (_ quoteScan, quoted uint64) {
	quotes := equalBytes(word, '"')
	quoted = (quotes>>7 + s.open) * ones << 7 & highs // each byte of the product counts the quotes up to it
	s.open, s.plain = quoted>>63, s.plain+1
	if quotes != 0 {
		s.plain = 0
	}
	return s, quoted
}

// inLongText reports whether a search for the next quote is likely to be quicker than more words.
func (s quoteScan) inLongText() bool { return s.plain >= 4 && s.open == 1 }

// OfCSV returns the length of the field that text begins with.
func OfCSV(text []byte) int {
	if len(text) == 0 || text[0] != '"' {
		return UpTo(text, ',')
	}
	var scan quoteScan
	for at := 0; at < len(text); at += 8 {
		if scan.inLongText() {
			at += UpTo(text[at:], '"')
		}
		word, quoted := wordAt(text, at), uint64(0)
		scan, quoted = scan.next(word)
		if ends := equalBytes(word, ',') &^ quoted; ends != 0 {
			return at + bits.TrailingZeros64(ends)/8
		}
	}
	return len(text)
}

// ofNested is [OfJSON] for an object or array whose quotes are single.
func ofNested(text []byte) int {
	var scan quoteScan
words:
	for at, depth := 0, 0; at < len(text); at += 8 {
		if scan.inLongText() {
			at += restOfString(text[at:], 0, 1)
			scan = quoteScan{}
		}
		word, quoted := wordAt(text, at), uint64(0)
		scan, quoted = scan.next(word)
		// Brackets, braces and the backslash are among the five highest ASCII bytes, or 32 below those.
		for marks := ((word&^highs | ones*0x20) + ones*5) &^ word & highs; marks != 0; marks &= marks - 1 {
			i := at + bits.TrailingZeros64(marks)/8
			switch b := text[i]; {
			case b == '\\':
				at, scan = i+2-8, quoteScan{open: 1}
				continue words
			case marks&-marks&quoted != 0:
			case b|0x20 == '{':
				depth++
			case b|0x20 != '}':
			case depth == 1:
				return i + 1
			default:
				depth--
			}
		}
	}
	return len(text)
}

// UpTo returns how many bytes come before the first that is end. It looks at the first few words itself, since most values are so short that a call would cost more.
func UpTo(text []byte, end byte) int {
	const short = 24
	at := 0
	for ; at < short && at+8 <= len(text); at += 8 {
		if found := zeroBytes(binary.LittleEndian.Uint64(text[at:]) ^ ones*uint64(end)); found != 0 {
			return at + bits.TrailingZeros64(found)/8
		}
	}
	if n := bytes.IndexByte(text[at:], end); n >= 0 {
		return at + n
	}
	return len(text)
}

// OfName returns where the first mention of a member's name ends, or -1. It seeks the name's colon and its
// first letter together, eight places at a time. Either by itself is so common in JSON that [bytes.Index] takes thrice as long.
func OfName(text []byte, name string, quoteBytes int) int {
	letter, last, at := min(quoteBytes, len(name)-1), len(name)-1, 0
	letters, colons := ones*uint64(name[letter]), ones*uint64(name[last])
	for ; at+last+8 <= len(text); at += 8 {
		found := zeroBytes(binary.LittleEndian.Uint64(text[at+letter:]) ^ letters | (binary.LittleEndian.Uint64(text[at+last:]) ^ colons))
		for ; found != 0; found &= found - 1 {
			if start := at + bits.TrailingZeros64(found)/8; string(text[start:start+len(name)]) == name {
				return start + len(name)
			}
		}
	}
	for ; at+last < len(text); at++ {
		if text[at+last] == name[last] && string(text[at:at+len(name)]) == name {
			return at + len(name)
		}
	}
	return -1
}

// OfJSON returns the length of the value that text begins with, in which each quote takes quoteBytes.
func OfJSON(text []byte, quoteBytes int) int {
	if quoteBytes == 1 && len(text) > 0 && text[0]|0x20 == '{' {
		return ofNested(text)
	}
	for at, depth := 0, 0; at < len(text); at++ {
		switch text[at] {
		case '"':
			at += OfString(text[at:], quoteBytes) - 1
			if depth == 0 {
				return at + 1
			}
		case '{', '[':
			depth++
		case '}', ']':
			if depth == 0 {
				return at
			}
			depth--
		case ',':
			if depth == 0 {
				return at
			}
		}
	}
	return len(text)
}

// OfString is [OfJSON] for a string.
func OfString(text []byte, quoteBytes int) int { return restOfString(text, quoteBytes, quoteBytes) }

// restOfString returns where a string ends, given a place in it that is not within an escape.
func restOfString(text []byte, from, quoteBytes int) int {
	for at := from; at < len(text); at += quoteBytes {
		at += UpTo(text[at:], '"')
		escapes := 0
		for at-escapes > from && text[at-1-escapes] == '\\' {
			escapes++
		}
		if escapes%2 == 0 {
			return min(at+quoteBytes, len(text))
		}
	}
	return len(text)
}
