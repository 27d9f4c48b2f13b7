package schema

import (
	"encoding/binary"
	"errors"
	"slices"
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
// and they must still be read, exported, verified, restored and deleted.
func (t *Table) CheckWritable(row Row) error {
	at := 0
	for _, i := range t.times {
		for ; at < i; at++ {
			row = t.columns[at].skip(row)
		}
		c := &t.columns[i]
		if value, ok := c.present(row); ok {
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
	days, ofDay := uint64(micros-minMicros)/microsPerDay, uint64(micros-minMicros)%microsPerDay
	year, month, day := dateOf(days)
	seconds := ofDay / 1e6
	minutes := seconds / 60
	hours := minutes / 60
	date, clock := eightDigits(year*1e4+month*100+day), eightDigits(hours*1e4+(minutes-60*hours)*100+seconds-60*minutes)

	dst = slices.Grow(dst, len(shape))[:len(dst)+len(shape)]
	out, order := (*[len(shape)]byte)(dst[len(dst)-len(shape):]), binary.LittleEndian
	order.PutUint64(out[0:], order.Uint64([]byte(shape[0:8]))|date&0xffffffff|date>>32&0xffff<<40)
	order.PutUint64(out[8:], order.Uint64([]byte(shape[8:16]))|date>>48|clock>>16&0xffff<<24|clock>>32&0xffff<<48)
	order.PutUint64(out[19:], order.Uint64([]byte(shape[19:27]))|eightDigits(ofDay%1e6)>>8)
	order.PutUint32(out[16:], order.Uint32([]byte(shape[16:20]))|uint32(clock>>48<<8))
	return dst
}

// dateOf is [time.Time.Date] for the days since 0000-01-01, in a third of the time. It follows Neri and Schneider's
// "Euclidean affine functions", and counts years from March, 400 years earlier, so that a leap day comes last.
func dateOf(days uint64) (year, month, day uint64) {
	const daysIn400Years, daysToMarch = 146_097, 60
	quarters := 4*(days+daysIn400Years-daysToMarch) + 3
	century, ofCentury := quarters/daysIn400Years, quarters%daysIn400Years|3
	ofYear := ofCentury % 1461 / 4
	scaled := 2141*ofYear + 197_913
	year, month, day = 100*century+ofCentury/1461-400, scaled>>16, scaled&0xffff/2141+1
	if month > 12 {
		year, month = year+1, month-12
	}
	return year, month, day
}
