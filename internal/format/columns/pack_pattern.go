package columns

import "slices"

// digitValues gives each case's value of a byte, or 0xff if that is no digit.
var digitValues = func() (values [2][256]byte) {
	for letterCase, digits := range hexDigits {
		for b := range 256 {
			values[letterCase][b] = byte(slices.Index([]byte(digits), byte(b)))
		}
	}
	return values
}()

// patternOf returns the pattern that all of the strings have, if there is one.
func patternOf(t texts) (_ pattern, ok bool) {
	first := t.at(0)
	if len(first) == 0 || len(first) > maxPatternBytes {
		return pattern{}, false
	}
	varies := make([]byte, len(first))
	for i := range t.len() {
		text := t.at(i)
		if len(text) != len(first) {
			return pattern{}, false
		}
		for j, b := range text {
			varies[j] |= b ^ first[j]
		}
	}
	p := pattern{template: slices.Clone(first)}
	for j := range varies {
		if varies[j] != 0 {
			p.template[j] = 0
		}
	}
	holes := p.holes()
	for p.letterCase = range hexDigits {
		var seen byte
		for text := range slices.Chunk(t.data, len(first)) {
			for _, j := range holes {
				seen |= digitValues[p.letterCase][text[j]]
			}
		}
		if seen < 16 {
			return p, true
		}
	}
	return pattern{}, false
}

func (p *packer) appendPattern(dst []byte, pattern pattern, t texts) []byte {
	dst = append(append(appendCount(dst, len(pattern.template)), pattern.template...), byte(pattern.letterCase))
	numbers, values := p.scratch.take(t.len()), &digitValues[pattern.letterCase]
	for holes := range slices.Chunk(pattern.holes(), numberDigits) {
		for i := range numbers {
			text, number := t.at(i), int64(0)
			for _, j := range holes {
				number = number<<4 | int64(values[text[j]])
			}
			numbers[i] = number
		}
		p.worked(t.len() * len(holes) / 4)
		dst = p.appendIntegers(dst, numbers)
	}
	return dst
}
