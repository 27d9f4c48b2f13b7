package schema

import (
	"errors"
	"slices"
	"strconv"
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
		if err := t.columns[i].checkWritable(row); err != nil {
			return err
		}
	}
	return nil
}

// checkWritable is [Table.CheckWritable] for the timestamp at the start of cell.
func (c *column) checkWritable(cell []byte) error {
	if value, ok := c.present(cell); ok {
		if micros, _ := readInt(value); micros < yearOne {
			return badRequest("column %q: the time %s %v", c.name, appendTimestamp(nil, micros), ErrTimeRange)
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
	micros -= offset.Microseconds()
	if micros < minMicros || micros > maxMicros {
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

const timestampBytes = len("0000-00-00T00:00:00.000000Z")

func appendTimestamp(dst []byte, micros int64) []byte {
	dst = slices.Grow(dst, timestampBytes)[:len(dst)+timestampBytes]
	putTimestamp((*[timestampBytes]byte)(dst[len(dst)-timestampBytes:]), micros)
	return dst
}

// A timestamp is put together from these parts, each of which one store writes. The tables' lengths are powers of two, so that a mask bounds an index.
var (
	threeDigits = textTable(func(t *[1024][4]byte, n int) { copy(t[n][:], strconv.Itoa(1000 + n)[1:]+"Z") }, 1000)
	minuteTexts = textTable(func(t *[2048][8]byte, n int) { time.Unix(60*int64(n), 0).UTC().AppendFormat(t[n][:0], "T15:04:") }, 24*60)
	// dayTexts counts days from March.
	dayTexts = textTable(func(t *[512][8]byte, n int) {
		time.Date(3, 3, 1+n, 0, 0, 0, 0, time.UTC).AppendFormat(t[n][:0], "-01-02")
	}, 366)
)

// From 1904 to 2099 every fourth year is a leap year, so those dates take a third of the work of others.
const daysTo1904, usualYears, daysIn4Years = 695_421, 196, 1461

var (
	yearTexts = textTable(func(t *[256][4]byte, n int) { copy(t[n][:], strconv.Itoa(1904+n)) }, usualYears)
	// cycleTexts has the month and day, and in its last byte which of the four years it is.
	cycleTexts = textTable(func(t *[2048][8]byte, n int) {
		var date [dateRoom]byte
		putDate(&date, uint32(daysTo1904+n))
		t[n] = [8]byte(date[4:])
		t[n][7] = date[3] - '4'
	}, daysIn4Years)
)

func textTable[T any](fill func(*T, int), entries int) (table T) {
	for n := range entries {
		fill(&table, n)
	}
	return table
}

func putTimestamp(out *[timestampBytes]byte, micros int64) {
	seconds, fraction := uint64(micros-minMicros)/1e6, uint32(uint64(micros-minMicros)%1e6)
	days, ofDay := uint32(seconds/86400), uint32(seconds%86400)
	if usual := days - daysTo1904; usual < usualYears/4*daysIn4Years {
		day := &cycleTexts[usual%daysIn4Years%2048]
		*(*[4]byte)(out[:]), *(*[8]byte)(out[4:]) = yearTexts[byte(usual/daysIn4Years*4)+day[7]], *day
	} else {
		putDate((*[dateRoom]byte)(out[:]), days)
	}
	*(*[8]byte)(out[10:]) = minuteTexts[ofDay/60%2048]
	*(*[2]byte)(out[17:]), out[19] = twoDigitText(ofDay%60), '.'
	*(*[4]byte)(out[20:]) = threeDigits[fraction/1000%1024]
	*(*[4]byte)(out[23:]) = threeDigits[fraction%1000%1024]
}

func twoDigitText(n uint32) [2]byte { return [2]byte(threeDigits[n%1024][1:]) }

// dateRoom is a date's ten bytes, and two that may be overwritten.
const dateRoom = 12

// putDate writes the date that is some days after 0000-01-01. It follows Neri and Schneider's "Euclidean affine functions",
// and counts years from March, 400 years earlier, so that a leap day comes last.
func putDate(out *[dateRoom]byte, days uint32) {
	const daysIn400Years, daysToMarch, daysToJanuary = 146_097, 60, 306
	quarters := 4*(days+daysIn400Years-daysToMarch) + 3
	century, ofCentury := quarters/daysIn400Years, quarters%daysIn400Years|3
	ofYear := ofCentury % 1461 / 4
	year := 100*century + ofCentury/1461 - 400 + (daysToJanuary-1-ofYear)>>31
	*(*[2]byte)(out[0:]), *(*[2]byte)(out[2:]) = twoDigitText(year/100), twoDigitText(year%100)
	*(*[8]byte)(out[4:]) = dayTexts[ofYear%512]
}
