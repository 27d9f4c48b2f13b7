package schema

import (
	"errors"
	"time"
)

// Timestamps are microseconds since 1970, within the years that RFC 3339 can write.
// New rows must also stay out of the year 0000: see [Table.CheckWritable].
const (
	minMicros = -62167219200_000000 // 0000-01-01T00:00:00Z
	maxMicros = 253402300799_999999 // 9999-12-31T23:59:59.999999Z
	yearOne   = -62135596800_000000 // 0001-01-01T00:00:00Z

	microsPerDay = 86400_000000
)

var (
	errNotTime       = errors.New("is not an RFC 3339 time such as 2027-01-05T09:30:00Z")
	errTimePrecision = errors.New("is finer than a microsecond")

	// ErrTimeRange completes a sentence about a time that no new row may hold.
	ErrTimeRange = errors.New("is outside the years 0001 to 9999 in UTC")
)

// WritableTime reports whether a new row may hold t.
func WritableTime(t time.Time) bool { return yearOne <= t.UnixMicro() && t.UnixMicro() <= maxMicros }

// CheckWritable refuses a new row that has a time in the year 0000, which PostgreSQL and Python cannot read
// from an export. Parsing admits that year, because rows that are already stored may have it,
// and they must still be read, exported, verified and deleted.
func (t *Table) CheckWritable(row Row) error {
	for _, i := range t.times {
		c := &t.columns[i]
		if value, ok := c.present(t.seek(row, i)); ok {
			if micros, _ := readInt(value); micros < yearOne {
				return badRequest("column %q: the time %s %v", c.name, appendTimestamp(nil, micros), ErrTimeRange)
			}
		}
	}
	return nil
}

// parseTimestamp reads RFC 3339. [time.Parse] would not do: it admits other forms,
// and silently drops the digits after the ninth.
func parseTimestamp(text []byte) (int64, error) {
	const shape = "0000-00-00T00:00:00"
	if len(text) <= len(shape) || text[4] != '-' || text[7] != '-' || text[10]|0x20 != 't' || text[13] != ':' || text[16] != ':' {
		return 0, errNotTime
	}
	century, year, month, day := twoDigits(text), twoDigits(text[2:]), twoDigits(text[5:]), twoDigits(text[8:])
	hour, minute, second := twoDigits(text[11:]), twoDigits(text[14:]), twoDigits(text[17:])
	if century > 99 || year > 99 || month < 1 || month > 12 || day > 31 || hour > 23 || minute > 59 || second > 59 {
		return 0, errNotTime
	}
	at := time.Date(century*100+year, time.Month(month), day, hour, minute, second, 0, time.UTC)
	if (day == 0 || day > 28) && at.Day() != day {
		return 0, errNotTime
	}
	micros := at.UnixMicro()

	rest := text[len(shape):]
	if len(rest) > 1 && rest[0] == '.' && rest[1]-'0' <= 9 {
		rest = rest[1:]
		for weight := int64(100000); len(rest) > 0 && rest[0]-'0' <= 9; weight, rest = weight/10, rest[1:] {
			if weight == 0 && rest[0] != '0' {
				return 0, errTimePrecision
			}
			micros += weight * int64(rest[0]-'0')
		}
	}
	offset, ok := parseZone(rest)
	if !ok {
		return 0, errNotTime
	}
	if micros -= offset.Microseconds(); micros < minMicros || micros > maxMicros {
		return 0, ErrTimeRange
	}
	return micros, nil
}

func parseZone(text []byte) (offset time.Duration, ok bool) {
	if len(text) != len("+00:00") {
		return 0, string(text) == "Z" || string(text) == "z"
	}
	hours, minutes := twoDigits(text[1:]), twoDigits(text[4:])
	offset = time.Duration(hours*60+minutes) * time.Minute
	if text[0] == '-' {
		offset = -offset
	}
	return offset, (text[0] == '+' || text[0] == '-') && text[3] == ':' && hours <= 23 && minutes <= 59
}

// twoDigits returns the number at the start of text, or 100 if there is none.
func twoDigits(text []byte) int {
	tens, units := text[0]-'0', text[1]-'0'
	if tens > 9 || units > 9 {
		return 100
	}
	return int(tens)*10 + int(units)
}

func appendTimestamp(dst []byte, micros int64) []byte {
	const shape = "0000-00-00T00:00:00.000000Z"
	year, month, day := time.UnixMicro(micros).UTC().Date()
	ofDay := uint64(micros-minMicros) % microsPerDay
	seconds, fraction := uint32(ofDay/1e6), uint32(ofDay%1e6)

	dst = append(dst, shape...)
	out := (*[len(shape)]byte)(dst[len(dst)-len(shape):])
	putTwoDigits(out[0:], uint32(year)/100)
	putTwoDigits(out[2:], uint32(year)%100)
	putTwoDigits(out[5:], uint32(month))
	putTwoDigits(out[8:], uint32(day))
	putTwoDigits(out[11:], seconds/3600)
	putTwoDigits(out[14:], seconds/60%60)
	putTwoDigits(out[17:], seconds%60)
	putTwoDigits(out[20:], fraction/10000)
	putTwoDigits(out[22:], fraction/100%100)
	putTwoDigits(out[24:], fraction%100)
	return dst
}

var digitPairs = func() (pairs [100][2]byte) {
	for n := range pairs {
		pairs[n] = [2]byte{'0' + byte(n/10), '0' + byte(n%10)}
	}
	return pairs
}()

func putTwoDigits(out []byte, n uint32) { *(*[2]byte)(out) = digitPairs[n] }
