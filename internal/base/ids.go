// Package base holds the vocabulary that every other package shares: identifiers,
// timestamps, keys, range descriptors and the errors that users see.
package base

import (
	"strconv"
	"time"
)

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false
//msgp:vartuple Span Replica Expulsion Totals Size

// NodeID names one store. A node that comes back without its data gets a new one.
type NodeID uint32

// RangeID names a range, and so a Raft group.
type RangeID uint64

// MetaRange is the Raft group that holds the oracle and the catalog.
const MetaRange RangeID = 1

// RangeIDOf makes an id for a table's range of some random bits.
func RangeIDOf(random uint64) RangeID { return MetaRange + 1 + RangeID(random>>2) }

// TableID names a table. It is never reused, even when the name is.
type TableID uint32

// Timestamp orders transactions. It comes from the oracle and says nothing of the time of day.
// Zero is the version of an absent row.
type Timestamp uint64

// String writes the timestamp as the HTTP interface does.
func (t Timestamp) String() string { return strconv.FormatUint(uint64(t), 10) }

// Time is the cluster's own clock, in nanoseconds since the cluster was created.
// It times leases and retention; no answer's correctness depends on it.
type Time int64

// IsZero lets an encoding leave a time out.
func (t Time) IsZero() bool { return t == 0 }

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }
