package load

// Versions, part numbers and phone numbers can be read as numbers or dates, but would not come back as they were written.

import (
	"regexp"
	"strconv"
	"strings"
)

// isCode reports whether text, which reads as n, may well be something else: 007, +4930123, 12E4, (1), 20- or "1.".
func isCode(text string, n numeral) bool {
	return len(n.whole) > 1 && n.whole[0] == '0' || text[0] == '+' || !isDigit(text[len(text)-1]) ||
		n.scientific && !strings.ContainsAny(text[1:], ".,+-")
}

var (
	exportedDate = regexp.MustCompile(`^\d{4}-\d\d-\d\d$`)
	// yearFirstCode matches 2027.1.10, 1234-5-6 and 20270131.
	yearFirstCode = regexp.MustCompile(`^(\d{4}[.-]|\d{8}$)`)
	// threeNumbers captures the year in one of its groups.
	threeNumbers = regexp.MustCompile(`^(\d{4})/\d+/\d+$|^\d+\D\d+\D(\d{4})$`)
)

// dateMayBeCode reports whether what reads as a date, and perhaps a time of day, may well be something else.
// Three bare numbers are a date only with a usual year. Between points they also need two digits each, or the user's word.
func dateMayBeCode(date, clock string, declared DateOrder, verbatim bool) bool {
	if exportedDate.MatchString(date) {
		return false
	}
	numbers := threeNumbers.FindStringSubmatch(date)
	if numbers == nil || clock != "" {
		return yearFirstCode.MatchString(date)
	}
	year, _ := strconv.Atoi(numbers[1] + numbers[2]) // they are four digits
	return !isUsualYear(year) || strings.Contains(date, ".") && declared == "" && (verbatim || len(date) < len("31.01.2027"))
}

// isUsualYear includes the years that programs write for "no date" and "never".
func isUsualYear(year int) bool { return 1899 <= year && year <= 2100 || year == 1 || year == 9999 }
