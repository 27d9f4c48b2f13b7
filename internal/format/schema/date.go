package schema

import (
	"errors"
	"time"
)

// Dates are days since 1970, in the years that PostgreSQL and Python can both read.
const (
	minDays = yearOne / microsPerDay
	maxDays = maxMicros / microsPerDay
)

var errNotDate = errors.New("is not a date such as 2027-01-05, in the years 0001 to 9999")

func isDate(days int64) bool { return minDays <= days && days <= maxDays }

func parseDate(text []byte) (days int64, _ error) {
	if len(text) != len(time.DateOnly) {
		return 0, errNotDate
	}
	const clock = "T00:00:00Z"
	var midnight [len(time.DateOnly) + len(clock)]byte
	micros, err := parseTimestamp(append(append(midnight[:0], text...), clock...))
	days = micros / microsPerDay
	if err != nil || !isDate(days) {
		return 0, errNotDate
	}
	return days, nil
}

func appendDate(dst []byte, days int64) []byte {
	var text [dateRoom]byte
	putDate(&text, uint32(days-minMicros/microsPerDay))
	return append(dst, text[:len(time.DateOnly)]...)
}
