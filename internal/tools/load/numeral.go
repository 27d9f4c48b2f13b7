package load

import (
	"bytes"
	"errors"
	"net/netip"
	"strconv"
	"strings"
	"unicode"
)

const (
	// spreadsheetDigits is the length from which spreadsheets save a number rounded, as 1.23457E+11.
	spreadsheetDigits = 12
	maxExponent       = 400
)

var (
	errNotNumber = errors.New("is not a number")
	errOtherMark = errors.New("does not have the decimal mark of the other numbers")
	errWhichMark = errors.New("could have a decimal mark or a thousands separator: pass --decimal-mark '.' or --decimal-mark ','")
	errLateMark  = errors.New("has another decimal mark than the start of the file was read with: pass --decimal-mark '.' or --decimal-mark ','")
	errRounded   = errors.New("may have lost digits, as a long number does in a spreadsheet: write it in full")

	// groupSpaces replaces all the thousands separators that cannot be decimal marks with a single one.
	groupSpaces = strings.NewReplacer("\u00a0", " ", "\u202f", " ", "\u2009", " ", "'", " ", "’", " ")
)

// numeral is a number as it was written, less its decoration.
type numeral struct {
	negative        bool
	whole, fraction string
	exponent        int
	scientific      bool
	forDisplay      bool // see [writtenForDisplay]
}

// readNumeral reads text in which mark is the decimal mark. The other of '.' and ',' may group thousands.
func readNumeral(text string, mark byte) (n numeral, ok bool) {
	text, n.negative = cutSign(strings.TrimSpace(text))
	if i := strings.IndexAny(text, "eE"); i >= 0 {
		exponent, err := strconv.Atoi(text[i+1:])
		if err != nil || exponent < -maxExponent || exponent > maxExponent {
			return n, false
		}
		n.forDisplay = writtenForDisplay(text, exponent)
		text, n.exponent, n.scientific = text[:i], exponent, true
	}
	n.whole, n.fraction, _ = strings.Cut(text, string(rune(mark)))
	if !allDigits(n.whole) {
		separator := string(rune('.' + ',' - mark))
		if !strings.Contains(n.whole, separator) {
			n.whole, separator = groupSpaces.Replace(n.whole), " "
		}
		if n.whole, ok = ungroup(n.whole, separator); !ok || n.scientific {
			return n, false
		}
	}
	return n, allDigits(n.fraction) && len(n.whole)+len(n.fraction) > 0
}

// writtenForDisplay reports whether a number has an exponent in the way of programs that round to fit a width. A spreadsheet writes 1.23E+08 in a narrow column,
// and C's %g writes 1.23457e+06. Programs that keep every digit write no plus sign, as in 1.25E7, or use an exponent only to be shorter, as in 1e+05.
func writtenForDisplay(text string, exponent int) bool {
	return exponent >= len("1E+05") && (strings.Contains(text, "E+") || strings.Contains(text, "e+") && len(text) > exponent)
}

func cutSign(text string) (rest string, negative bool) {
	for _, sign := range [...][2]string{{"-", ""}, {"−", ""}, {"(", ")"}, {"", "-"}} {
		if rest, ok := strings.CutPrefix(text, sign[0]); ok {
			if rest, ok := strings.CutSuffix(rest, sign[1]); ok {
				return rest, true
			}
		}
	}
	return strings.TrimPrefix(text, "+"), false
}

// ungroup returns the digits of 1,234,567 or of the Indian 12,34,567.
func ungroup(text, separator string) (digits string, ok bool) {
	groups := strings.Split(text, separator)
	first, last := groups[0], groups[len(groups)-1]
	if len(groups) < 2 || first == "" || first[0] == '0' || len(last) != 3 {
		return "", false
	}
	width := len(groups[1])
	for _, group := range groups[1 : len(groups)-1] {
		if len(group) != width {
			return "", false
		}
	}
	digits = strings.Join(groups, "")
	return digits, (width == 2 || width == 3) && len(first) <= width && allDigits(digits)
}

func allDigits(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r < '0' || r > '9' })
}

// provenMark returns the one decimal mark with which text is a number, or 0.
func provenMark(text string) byte {
	_, point := readNumeral(text, '.')
	_, comma := readNumeral(text, ',')
	switch {
	case point == comma:
		return 0
	case point:
		return '.'
	default:
		return ','
	}
}

// needsDecimalComma reports whether text is an amount only by that mark, and no network address. Anything may stand around it, such as a currency or a unit.
func needsDecimalComma(text []byte) bool {
	if bytes.IndexByte(text, ',') < 0 && bytes.Count(text, []byte(".")) < 2 {
		return false
	}
	amount := strings.TrimFunc(string(text), func(r rune) bool { return r < '0' || r > '9' })
	if strings.ContainsFunc(amount, unicode.IsLetter) || provenMark(amount) != ',' {
		return false
	}
	_, notAddress := netip.ParseAddr(amount)
	return notAddress != nil
}

// numeral reads text by its column's conventions. In an integer column, 1.000 is always ambiguous. The other columns
// may confirm a decimal mark, but they can make a mark a thousands separator only in an integer column.
func (h conventions) numeral(text string, integer bool) (numeral, error) {
	if h.mark != 0 {
		if n, ok := readNumeral(text, h.mark); ok {
			return n, nil
		} else if provenMark(text) != 0 {
			return n, errOtherMark
		}
		return numeral{}, errNotNumber
	}
	point, pointOK := readNumeral(text, '.')
	comma, commaOK := readNumeral(text, ',')
	switch {
	case !pointOK && !commaOK:
		return point, errNotNumber
	// A value with one reading must not contradict the mark that the column's values with two are given.
	case !pointOK && (h.markElsewhere == '.' && integer || !integer && !h.doubtPoint), !commaOK && h.markElsewhere == ',':
		return point, errLateMark
	case !pointOK:
		return comma, nil
	case !commaOK || point == comma:
		return point, nil
	case h.markElsewhere == ',' && (integer || strings.Contains(text, ",")):
		return comma, nil
	case h.markElsewhere == '.' && integer:
		return point, nil
	case integer || h.doubtPoint || strings.Contains(text, ","):
		return point, errWhichMark
	default:
		return point, nil
	}
}

// appendFloat writes n for a float64 column.
func (n numeral) appendFloat(dst []byte) []byte {
	return strconv.AppendInt(append(n.appendDigits(dst), 'e'), int64(n.exponent), 10)
}

// appendExact writes n for an int64 or decimal column: without an exponent or needless places.
func (n numeral) appendExact(dst []byte) ([]byte, error) {
	if n.exponent != 0 {
		digits, point := n.whole+n.fraction, len(n.whole)+n.exponent
		switch {
		case point > len(digits) && (point >= spreadsheetDigits || n.forDisplay):
			return dst, errRounded
		case point > len(digits):
			digits += strings.Repeat("0", point-len(digits))
		case point < 0:
			digits, point = strings.Repeat("0", -point)+digits, 0
		}
		n.whole, n.fraction = digits[:point], digits[point:]
	}
	n.fraction = strings.TrimRight(n.fraction, "0")
	return n.appendDigits(dst), nil
}

func (n numeral) appendDigits(dst []byte) []byte {
	if n.negative {
		dst = append(dst, '-')
	}
	dst = append(dst, n.whole...)
	if n.whole == "" {
		dst = append(dst, '0')
	}
	if n.fraction != "" {
		dst = append(append(dst, '.'), n.fraction...)
	}
	return dst
}
