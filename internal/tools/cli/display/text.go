// Package display shows things to people: sizes, counts and times as text, and the progress of a download on a terminal.
package display

import (
	"time"

	"github.com/dustin/go-humanize"
)

// Size writes a number of bytes, such as "1.2 MB".
func Size(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }

// Count writes a number with commas.
func Count(n int64) string { return humanize.Comma(n) }

// Seconds writes a duration, to the nearest second.
func Seconds(seconds float64) string {
	return time.Duration(max(seconds, 0) * float64(time.Second)).Round(time.Second).String()
}

// WallTime writes a time of day, or a dash for one that is not known.
func WallTime(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.Format(time.RFC3339)
}
