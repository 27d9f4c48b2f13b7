package base

import (
	"strconv"
	"time"
)

// A request may be held for any time on its way, in a proxy or a node that is paused. So nodes
// give the cluster's time in TimeHeader, and a client dates each copy of a change with it, in SentHeader.
const (
	TimeHeader = "Tidemark-Time"
	SentHeader = "Tidemark-Sent"
)

// SettledHeader is "true" on a 413 that is recorded as its transaction's outcome. Any other 413 says nothing of an earlier copy.
const SettledHeader = "Tidemark-Settled"

// RequestLifetime is how long after it was sent a copy of a change may be carried out.
// It allows for the minute that a body may take to arrive.
const RequestLifetime = 90 * time.Second

// Header writes the time as the HTTP interface does, in microseconds.
func (t Time) Header() string { return strconv.FormatInt(time.Duration(t).Microseconds(), 10) }

// ParseTime is the inverse of [Time.Header].
func ParseTime(header string) (Time, bool) {
	micros, err := strconv.ParseUint(header, 10, 53) // more would not fit as nanoseconds
	return Time(time.Duration(micros) * time.Microsecond), err == nil
}
