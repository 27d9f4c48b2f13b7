package schema

import (
	"bytes"
	"encoding/binary"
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
		return append(appendEscaped(dst, text), '"')
	}
	return append(append(dst, text...), '"')
}

func appendEscaped(dst, text []byte) []byte {
	const hex = "0123456789abcdef"
	start := 0
	for i, b := range text {
		if byteFlags[b]&needsEscape == 0 {
			continue
		}
		dst = append(dst, text[start:i]...)
		start = i + 1
		switch b {
		case '"', '\\':
			dst = append(dst, '\\', b)
		case '\n':
			dst = append(dst, `\n`...)
		case '\r':
			dst = append(dst, `\r`...)
		case '\t':
			dst = append(dst, `\t`...)
		default:
			dst = append(dst, '\\', 'u', '0', '0', hex[b>>4], hex[b&0xf])
		}
	}
	return append(dst, text[start:]...)
}

func appendCSVString(dst, text []byte, f flags) []byte {
	if f&needsQuotes == 0 {
		return append(dst, text...)
	}
	dst = append(dst, '"')
	for {
		i := bytes.IndexByte(text, '"')
		if i < 0 {
			return append(append(dst, text...), '"')
		}
		dst = append(append(dst, text[:i+1]...), '"')
		text = text[i+1:]
	}
}
