package load

import (
	"bytes"
	"encoding/hex"
	"errors"
	"strings"
	"time"
	"unicode"
)

// DateOrder says how to read a date such as 01/02/2027. Its zero value leaves that open.
type DateOrder string

// The date orders.
const (
	DayFirst   DateOrder = "dmy"
	MonthFirst DateOrder = "mdy"
)

var (
	errNotTime     = errors.New("is not a date or time such as 2027-01-31 or 2027-01-31 09:30:00+01:00")
	errWhichOrder  = errors.New("could have the day or the month first: pass --date-order dmy or --date-order mdy")
	errOtherOrder  = errors.New("does not have the day and month in the order of the other dates")
	errUnknownZone = errors.New("has a zone that is not Z, UTC, GMT or an offset such as +01:00")
	errClockChange = errors.New("came twice or never in that zone, as the clocks changed: give its offset")
	errHasClock    = errors.New("has a time of day or an offset, which a date would lose")
	errTooFine     = errors.New("is finer than a microsecond")
)

// maxOffset is beyond that of any zone there has been. A larger one is more likely the end of a time slot, as in 09:00-17:00.
const maxOffset = 16 * time.Hour

const lastDay, dayAfterLast = "9999-12-31", "10000-01-01"

// Years have four digits: with two, neither the century nor the order is known.
var (
	plainDates = []string{
		"2006-1-2", "2006/1/2", "2006.1.2", "20060102",
		"2 Jan 2006", "2-Jan-2006", "2/Jan/2006", "2 January 2006", "Jan 2, 2006", "Jan 2 2006",
		"January 2, 2006", "January 2 2006", "Mon, 2 Jan 2006", "Monday, January 2, 2006",
	}
	orderedDates = map[DateOrder][]string{
		DayFirst:   {"2/1/2006", "2.1.2006", "2-1-2006"},
		MonthFirst: {"1/2/2006", "1.2.2006", "1-2-2006"},
	}
	clocks = []string{"15:04:05", "15:04", "3:04:05 PM", "3:04 PM", "3:04:05PM", "3:04PM"}
	zones  = []string{"Z07", "Z07:00", "Z0700", "Z07:00:00"}
)

func parseAny(layouts []string, text string) (time.Time, bool) {
	for _, layout := range layouts {
		if t, err := time.Parse(layout, text); err == nil {
			return t, true
		}
	}
	return time.Time{}, false
}

// plainSpace maps each kind of space to the plain one. Many programs write a narrow no-break space before AM and PM.
func plainSpace(r rune) rune {
	if unicode.Is(unicode.Zs, r) {
		return ' '
	}
	return r
}

// hasLargeOffset reports whether a value, or a string in some JSON, looks like an RFC 3339 time whose offset is [maxOffset] or more.
// The nodes would take that, so it must be left to [conventions.instant].
func hasLargeOffset(text []byte) bool {
	text = unescapeASCII(text)
	for _, sign := range []byte("+-") {
		for at := 0; ; {
			next := bytes.IndexByte(text[at:], sign)
			at += next + 1
			if next < 0 || len(text)-at < len("17:00") {
				break
			}
			if text[at+2] != ':' || time.Duration(10*(text[at]-'0')+text[at+1]-'0')*time.Hour < maxOffset {
				continue
			}
			before := bytes.TrimRight(text[:at-1], "0123456789:.,") // which stops at the last sign, so the search stays linear
			if date := before[max(0, len(before)-len("-01-31T")):]; len(date) == len("-01-31T") && date[0] == '-' && date[3] == '-' {
				return true
			}
		}
	}
	return false
}

// unescapeASCII replaces JSON's escapes of ASCII characters, as some writers give for a plus sign. It does not write to text.
func unescapeASCII(text []byte) []byte {
	const escape = `\u00`
	var plain []byte
	copied := 0
	for at := 0; ; {
		next := bytes.Index(text[at:], []byte(escape))
		at += next + len(escape)
		if next < 0 || len(text)-at < 2 {
			break
		}
		var char [1]byte
		if _, err := hex.Decode(char[:], text[at:at+2]); err == nil && char[0] <= unicode.MaxASCII {
			plain, copied = append(append(plain, text[copied:at-len(escape)]...), char[0]), at+2
		}
	}
	if copied == 0 {
		return text
	}
	return append(plain, text[copied:]...)
}

// cutInstant divides text into its date, time of day and zone. The last two may be empty.
func cutInstant(text string) (date, clock, zone string) {
	text = strings.TrimSpace(strings.Map(plainSpace, text))
	colon := strings.IndexByte(text, ':')
	if colon < 0 {
		return text, "", ""
	}
	date = strings.TrimRight(text[:colon], "0123456789")
	clock = strings.ToUpper(text[len(date):])
	zone = strings.TrimLeft(clock, "0123456789:., ")
	if strings.HasPrefix(zone, "AM") || strings.HasPrefix(zone, "PM") {
		zone = zone[len("AM"):]
	}
	clock = clock[:len(clock)-len(zone)]
	return strings.TrimRight(date, "Tt, "), strings.TrimSpace(clock), strings.TrimSpace(zone)
}

// provenOrder returns the one order in which text is a date, or "".
func provenOrder(text string) DateOrder {
	date, _, _ := cutInstant(text)
	if len(date) < len("1/1/2006") || len(date) > len("01/01/2006") {
		return ""
	}
	_, dayFirst := parseAny(orderedDates[DayFirst], date)
	_, monthFirst := parseAny(orderedDates[MonthFirst], date)
	return onlyOne(map[DateOrder]bool{DayFirst: dayFirst, MonthFirst: monthFirst}, DayFirst, MonthFirst)
}

// instant reads a date or time by the file's conventions.
func (h conventions) instant(text string) (time.Time, error) {
	date, clock, zone := cutInstant(text)
	if date == dayAfterLast && zone != "" { // east of Greenwich, the last instants fall on it
		t, err := h.instant(lastDay + " " + clock + zone)
		t = t.AddDate(0, 0, 1)
		if err == nil && t.Format(time.DateOnly) != lastDay {
			err = errNotTime
		}
		return t, err
	}
	wall, err := h.date(date)
	if err != nil {
		return wall, err
	}
	if clock != "" {
		t, ok := parseAny(clocks, clock)
		if !ok {
			return wall, errNotTime
		}
		// time.Parse drops the digits after the ninth, so look at them here.
		if i := strings.IndexAny(clock, ".,"); i >= 0 && len(strings.TrimRight(clock[i+1:], "0APM ")) > len("999999") {
			return wall, errTooFine
		}
		wall = wall.Add(t.Sub(time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC)))
	}
	if zone == "" {
		return inZone(wall, h.zone)
	}
	zone = strings.TrimPrefix(strings.TrimPrefix(zone, "UTC"), "GMT")
	if zone == "" {
		return wall, nil
	}
	t, ok := parseAny(zones, zone)
	if !ok || offsetOf(t).Abs() >= maxOffset || hasSixty(zone) {
		return wall, errUnknownZone
	}
	return wall.Add(-offsetOf(t)), nil
}

// day reads a date. Spreadsheets and data frames add midnight to it, and a timestamp column has it as midnight in UTC.
func (h conventions) day(text string) (time.Time, error) {
	date, clock, _ := cutInstant(text)
	day, err := h.date(date)
	if err != nil || clock == "" {
		return day, err
	}
	h.zone = time.UTC
	for _, written := range []string{text, date + " " + clock} {
		if t, err := h.instant(written); err != nil || !t.Equal(day) {
			return day, errHasClock
		}
	}
	return day, nil
}

func (h conventions) date(text string) (time.Time, error) {
	if t, ok := parseAny(orderedDates[h.order], text); ok {
		return t, nil
	}
	if t, ok := parseAny(plainDates, text); ok {
		return t, nil
	}
	dayFirst, dayFirstOK := parseAny(orderedDates[DayFirst], text)
	monthFirst, monthFirstOK := parseAny(orderedDates[MonthFirst], text)
	switch {
	case !dayFirstOK && !monthFirstOK:
		return dayFirst, errNotTime
	case h.order != "":
		return dayFirst, errOtherOrder
	case !dayFirstOK:
		return monthFirst, nil
	case monthFirstOK && !dayFirst.Equal(monthFirst):
		return dayFirst, errWhichOrder
	default:
		return dayFirst, nil
	}
}

// inZone returns the one instant at which a zone's clocks showed wall, which is given as UTC.
// [time.Date] would pick one of two, or make one up.
func inZone(wall time.Time, zone *time.Location) (time.Time, error) {
	const day = 24 * time.Hour
	before, after := offsetOf(wall.Add(-day).In(zone)), offsetOf(wall.Add(day).In(zone))
	shows := func(offset time.Duration) bool { return offsetOf(wall.Add(-offset).In(zone)) == offset }
	switch {
	case before != after && shows(before) == shows(after):
		return wall, errClockChange
	case shows(before):
		return wall.Add(-before), nil
	default:
		return wall.Add(-after), nil
	}
}

func offsetOf(t time.Time) time.Duration {
	_, seconds := t.Zone()
	return time.Duration(seconds) * time.Second
}

// hasSixty reports whether an offset has 60 minutes or seconds, which [time.Parse] admits.
func hasSixty(offset string) bool {
	return strings.HasSuffix(offset, "60") || strings.Contains(offset, ":60")
}
