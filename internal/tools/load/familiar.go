package load

import (
	"bytes"
	"time"
)

// familiar tells the values that cannot change a [profile], because it has taken one with the same outline.
// Nearly all of a column's values are such, and reading each in every way that it may be meant would be most of a load's work.
type familiar struct {
	numbers map[numberOutline]struct{}
	time    []byte // the outline of the last
	scratch []byte
}

// has reports whether a value is like an earlier one, and remembers it otherwise. Times without a zone are in UTC, or else in one whose clocks may change.
func (k *familiar) has(f field, utc bool) bool {
	if outline, ok := outlineNumber(f); ok {
		_, known := k.numbers[outline]
		if !known {
			k.numbers[outline] = struct{}{}
		}
		return known
	}
	outline, ok := outlineTime(append(k.scratch[:0], byte(f.form)), f.text)
	k.scratch = outline
	if !ok || !utc {
		return false
	}
	k.time, k.scratch = outline, k.time
	return bytes.Equal(k.time, k.scratch)
}

// numberOutline has a number's form, its sign, its length, and the places of its point and of its first and last digits that are not zero.
// Eight digits may also be a date, but none that a column is made for.
type numberOutline uint32

// outlineNumber takes digits with a sign and a point, if they are so few that every type of number holds them exactly.
func outlineNumber(f field) (_ numberOutline, ok bool) {
	const safeDigits = 15
	digits := bytes.TrimPrefix(f.text, []byte("-"))
	if len(digits) > safeDigits {
		return 0, false
	}
	var point, first, last int // from 1
	for i, b := range digits {
		switch {
		case b == '.' && point == 0:
			point = i + 1
		case !isDigit(b):
			return 0, false
		case b != '0':
			last = i + 1
			if first == 0 {
				first = last
			}
		}
	}
	return numberOutline(int(f.form)<<24 | len(f.text)<<16 | len(digits)<<12 | point<<8 | first<<4 | last), true
}

// outlineTime takes a text that begins with a valid date such as 2027-01-31, far from the first and the last year, and perhaps a valid time of day.
// It appends all but their digits.
func outlineTime(dst, text []byte) (_ []byte, ok bool) {
	const date, clock, micros = len("2027-01-31"), len("2027-01-31 09:30:00"), len("2027-01-31 09:30:00.123456")
	if len(text) < date || text[4] != '-' || text[7] != '-' {
		return dst, false
	}
	ok = true
	pair := func(at, least, most int) int {
		n := int(text[at]-'0')*10 + int(text[at+1]-'0')
		ok = ok && isDigit(text[at]) && isDigit(text[at+1]) && least <= n && n <= most
		return n
	}
	year, month, day := 100*pair(0, 1, 98)+pair(2, 0, 99), pair(5, 1, 12), pair(8, 1, 31)
	ok = ok && (day <= 28 || time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC).Day() == day)
	if len(text) < clock || text[13] != ':' || text[16] != ':' || text[date] != 'T' && text[date] != ' ' {
		return dst, ok && len(text) == date
	}
	pair(11, 0, 23)
	pair(14, 0, 59)
	pair(17, 0, 59)
	end := clock
	if len(text) > clock+1 && text[clock] == '.' && isDigit(text[clock+1]) {
		for end++; end < len(text) && isDigit(text[end]); {
			end++
		}
	}
	zone := text[end:]
	return append(append(dst, text[date]), zone...), ok && end <= micros && (len(zone) == 0 || zone[0] == 'Z' || zone[0] == '+' || zone[0] == '-')
}
