package base

import (
	"errors"
	"math"
	"strconv"
	"time"
)

// A request may be held for any time on its way, in a proxy or a node that is paused. So nodes
// give the cluster's time in TimeHeader, and a client dates each copy of a change with it, in SentHeader.
const (
	TimeHeader = "Tidemark-Time"
	SentHeader = "Tidemark-Sent"
)

// FirstSentHeader has the date of the first try of a change, and is the same in every retry. It shows whether that try's outcome may have been forgotten.
const FirstSentHeader = "Tidemark-First-Sent"

// SettledHeader is "true" on a 413 that is recorded as its transaction's outcome. Any other 413 says nothing of an earlier copy.
const SettledHeader = "Tidemark-Settled"

// BackupHeader is "true" on a continuous backup's requests for the exports of its rounds.
const BackupHeader = "Tidemark-Backup"

// SlowHeader is "true" on the answers of a node that is far slower than the others.
const SlowHeader = "Tidemark-Slow"

// A transaction is applied at most once because its outcome is kept for longer than all of the other times here together.
// The logs are replayed by RequestLifetime, LongestFlight and OutcomeLifetime, so changing one of those changes the disk format.
const (
	// RepeatWindow is how long after a transaction's first copy a client may send another.
	RepeatWindow = 10 * time.Minute
	// DateTolerance is how far a copy's date may be ahead of a node's clock. The node waits until that date has come.
	DateTolerance = 2 * time.Second
	// RequestLifetime is how long after its date a copy of a change may be carried out. It allows for the minute that a body may take to arrive.
	RequestLifetime = 90 * time.Second
	// LongestFlight is how long after it began an attempt may commit.
	LongestFlight = 20 * time.Second
	// ClockSkew is how far the clock by which outcomes are dropped may be ahead of the one by which they were recorded.
	ClockSkew = 8 * time.Second

	// OutcomeLifetime is the least time for which a range keeps a transaction's outcome.
	OutcomeLifetime = 12 * time.Minute
)

// This does not compile if an outcome could be dropped too soon.
const _ = uint64(OutcomeLifetime - RepeatWindow - DateTolerance - RequestLifetime - LongestFlight - ClockSkew)

// Header writes the time as the HTTP interface does, in microseconds.
func (t Time) Header() string { return strconv.FormatInt(time.Duration(t).Microseconds(), 10) }

// ParseTime is the inverse of [Time.Header]. A number that is too large to be a time gives the end of time.
func ParseTime(header string) (Time, bool) {
	micros, err := strconv.ParseUint(header, 10, 53) // more would not fit as nanoseconds
	if errors.Is(err, strconv.ErrRange) {
		return math.MaxInt64, true
	}
	return Time(time.Duration(micros) * time.Microsecond), err == nil
}
