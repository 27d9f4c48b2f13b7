package schema

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// flags say which formats cannot take a string as it is.
type flags uint8

const (
	needsEscape flags = 1 << iota // in JSON
	needsQuotes                   // in CSV

	flagBits = 2
	allFlags = needsEscape | needsQuotes
)

var byteFlags = func() (table [256]flags) {
	for b := range ' ' {
		table[b] = needsEscape
	}
	table['\\'] = needsEscape
	table[','] = needsQuotes
	table['"'], table['\r'], table['\n'] = allFlags, allFlags, allFlags
	return table
}()

func textFlags(text []byte) (f flags) {
	// Unquoted, the first would read as null and the second as PostgreSQL's end of data.
	if len(text) == 0 || string(text) == `\.` {
		f = needsQuotes
	}
	for ; len(text) >= 8; text = text[8:] {
		if hasSpecial(binary.LittleEndian.Uint64(text)) {
			f |= flagsOfBytes(text[:8])
		}
	}
	return f | flagsOfBytes(text)
}

func flagsOfBytes(text []byte) (f flags) {
	for _, b := range text {
		f |= byteFlags[b]
	}
	return f
}

// hasSpecial reports whether any of the eight bytes in w has an entry in byteFlags.
func hasSpecial(w uint64) bool {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	// A subtraction sets the high bit of an ASCII byte only if that byte, or a lower one, matches.
	matches := (w - ones*' ') | ((w ^ ones*'"') - ones) | ((w ^ ones*'\\') - ones) | ((w ^ ones*',') - ones)
	return matches&^w&highs != 0
}

func appendJSONString(dst, text []byte, f flags) []byte {
	dst = append(dst, '"')
	if f&needsEscape != 0 {
		return append(AppendEscaped(dst, text), '"')
	}
	return append(append(dst, text...), '"')
}

// escapes has the letter that follows the backslash in each byte's escape.
var escapes = [256]byte{'"': '"', '\\': '\\', '\n': 'n', '\r': 'r', '\t': 't'}

// toEscape has a high bit for each of eight bytes that needs an escape in JSON. It may have wrong ones, but only above a true one.
func toEscape(w uint64) uint64 {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	return ((w - ones*' ') | ((w ^ ones*'"') - ones) | ((w ^ ones*'\\') - ones)) &^ w & highs
}

// NeedsEscapes reports whether any of the first n of sixteen bytes needs an escape in JSON.
func NeedsEscapes(text *[16]byte, n byte) bool {
	low, high := bits.TrailingZeros64(toEscape(binary.LittleEndian.Uint64(text[:]))), bits.TrailingZeros64(toEscape(binary.LittleEndian.Uint64(text[8:])))
	return (low+low/64*high)/8 < int(n)
}

// plainLen returns how many bytes at the start of text need no escape in JSON.
func plainLen(text []byte) (n int) {
	for ; n+8 <= len(text); n += 8 {
		if matches := toEscape(binary.LittleEndian.Uint64(text[n : n+8])); matches != 0 {
			return n + bits.TrailingZeros64(matches)/8
		}
	}
	for n < len(text) && byteFlags[text[n]]&needsEscape == 0 {
		n++
	}
	return n
}

// AppendEscaped appends text as it stands between the quotes of a JSON string.
func AppendEscaped(dst, text []byte) []byte {
	const hex = "0123456789abcdef"
	for {
		n := plainLen(text)
		dst = appendShort(dst, text[:n])
		if n == len(text) {
			return dst
		}
		if b := text[n]; escapes[b] != 0 {
			dst = append(dst, '\\', escapes[b])
		} else {
			dst = append(dst, '\\', 'u', '0', '0', hex[b>>4], hex[b&0xf])
		}
		text = text[n+1:]
	}
}

func appendCSVString(dst, text []byte, f flags) []byte {
	if f&needsQuotes == 0 {
		return append(dst, text...)
	}
	const searchBytes = 16 // can be copied singly in the time that a search for a quote takes
	dst = append(dst, '"')
	quotes := bytes.Count(text, []byte{'"'})
	if quotes*searchBytes > len(text) {
		return appendDoubled(dst, text, quotes)
	}
	for range quotes {
		end := bytes.IndexByte(text, '"') + 1
		dst, text = append(append(dst, text[:end]...), '"'), text[end:]
	}
	return append(append(dst, text...), '"')
}

// csvWidths has how many bytes each takes within quotes.
var csvWidths = func() (widths [256]uint8) {
	for b := range widths {
		widths[b] = 1
	}
	widths['"'] = 2
	return widths
}()

// appendDoubled appends a text with each of its quotes doubled, and a closing one. It never branches on a byte, which suits JSON.
func appendDoubled(dst, text []byte, quotes int) []byte {
	at := len(dst)
	dst = slices.Grow(dst, len(text)+quotes+1)[:at+len(text)+quotes+1]
	for _, b := range text {
		binary.LittleEndian.PutUint16(dst[at:at+2:at+2], '"'<<8|uint16(b))
		at += int(csvWidths[b])
	}
	dst[at] = '"'
	return dst
}
