package columns

import (
	"encoding/binary"
	"slices"
)

// digitValues gives each case's value of a byte, or 0xff if that is no digit.
var digitValues = func() (values [2][256]byte) {
	for letterCase, digits := range hexDigits {
		for b := range 256 {
			values[letterCase][b] = byte(slices.Index([]byte(digits), byte(b)))
		}
	}
	return values
}()

// templateOf returns the first string with a zero in each place where another differs, or nil unless all have one short length.
func (p *packer) templateOf(t texts) []byte {
	length := t.ends[0]
	if length == 0 || length > maxPatternBytes {
		return nil
	}
	for i, end := range t.ends {
		if end != int64(i+1)*length {
			return nil
		}
	}
	template, data := slices.Clone(t.at(0)), t.padded()
	for at := 0; at < len(template); at += 8 {
		first, varies := binary.LittleEndian.Uint64(data[at:]), uint64(0)
		for i := at; i < len(t.data); i += len(template) {
			varies |= binary.LittleEndian.Uint64(data[i:]) ^ first
		}
		for j := at; j < min(at+8, len(template)); j, varies = j+1, varies>>8 {
			if byte(varies) != 0 {
				template[j] = 0
			}
		}
		p.worked(t.len() / 8)
	}
	return template
}

// appendPattern appends nothing unless all of the strings have one pattern.
func (p *packer) appendPattern(dst []byte, t texts) []byte {
	pattern := pattern{template: p.templateOf(t)}
	if pattern.template == nil {
		return dst
	}
	for pattern.letterCase = range hexDigits {
		if groups, ok := p.digitGroups(t, pattern.holes(), &digitValues[pattern.letterCase]); ok {
			dst = pattern.appendTo(dst)
			for _, numbers := range groups {
				dst = p.appendIntegers(dst, numbers)
			}
			break
		}
	}
	return dst
}

func (p pattern) appendTo(dst []byte) []byte {
	return append(append(appendCount(append(dst, patternStrings), len(p.template)), p.template...), byte(p.letterCase))
}

// digitGroups returns the numbers that the strings have in some places, unless a byte there is no digit.
func (p *packer) digitGroups(t texts, holes []int, values *[256]byte) (groups [][]int64, ok bool) {
	length := int(t.ends[0])
	for group := range slices.Chunk(holes, numberDigits) {
		numbers, data := p.scratch.take(t.len()), t.data
		for step := range steps(p, numbers, 1) {
			if !readNumbers(step, data, length, group, values) {
				return nil, false
			}
			data = data[len(step)*length:]
		}
		groups = append(groups, numbers)
	}
	return groups, true
}

// readNumbers is given padded strings. It always reads sixteen digits, so that it needs no loop over them, and drops those that are too many.
func readNumbers(numbers []int64, data []byte, length int, holes []int, values *[256]byte) (ok bool) {
	var places [numberDigits]byte
	for i := range places {
		places[i] = byte(holes[min(i, len(holes)-1)])
	}
	seen, surplus := uint64(0), 4*(numberDigits-len(holes))
	for i := range numbers {
		text := (*[textPadding]byte)(data[i*length : i*length+textPadding])
		four := func(at int) uint64 {
			a, b, c, d := uint64(values[text[places[at]]]), uint64(values[text[places[at+1]]]), uint64(values[text[places[at+2]]]), uint64(values[text[places[at+3]]])
			seen |= a | b | c | d
			return a<<12 | b<<8 | c<<4 | d
		}
		numbers[i] = int64((four(0)<<48 | four(4)<<32 | four(8)<<16 | four(12)) >> (surplus & 63))
	}
	return seen < 16
}
