package statemachine

import (
	"iter"

	"github.com/quarrytide/tidemark/internal/base"
)

// Lookup returns a record, or nil if there is none. It may not know, since the record may be in a bad block.
type Lookup func(key string) (value []byte, known bool)

// Tracer is a [Machine] that can follow its log although its Store lacks some records, and takes them for absent.
type Tracer interface {
	// Trace takes over a machine that has just been opened. At a split it goes on with the part that holds a key.
	// It never scans, and stored tells it which records of the Store are known.
	Trace(follow base.Key, stored Lookup) Trace
}

// Trace leaves in its Store the records that the commands lead to, but for those that were unknown already, and those that it taints.
type Trace interface {
	// Range returns the range from whose log the next command comes.
	Range() base.RangeID
	// Apply reports false if nothing is known from this command on.
	Apply(term uint64, command []byte) bool
	// End settles the taints that it can, given a replica that has applied the same commands.
	End(goal Machine, atGoal Lookup)
	// IsTainted reports whether a record may not be what the Store has.
	IsTainted(key string) bool
	// TaintedIn returns the keys of such records within one of the goal's intervals, or false if they could be any.
	TaintedIn(in Interval) (keys []string, known bool)
}

// Auditor is a [Machine] whose state has sums of some of its records.
type Auditor interface {
	// Audits divides one of its intervals into the parts that have a sum each. It may return none.
	Audits(in Interval) []Audit
}

// Audit can tell whether some records are just those of an interval.
type Audit struct {
	Interval
	// Passes reports whether some records that are certain are all of them. It may pass wrong ones.
	Passes func(values iter.Seq[[]byte]) bool
	// Proves, unless it is nil, does the same with some guesses beside those. Each guess must be a version that its key has had, now or earlier.
	Proves func(certain, guessed iter.Seq[[]byte]) bool
	// Splice comes with Proves. It guesses the row that a patch's script makes from any earlier record, and may panic if that does not suit.
	Splice func(earlier, script []byte) (row []byte)
	// Bound says that only the most that there can be is known, so that the right records may not pass.
	Bound bool
}

// Contains reports whether a key lies in the interval.
func (in Interval) Contains(key string) bool { return in.Start <= key && key < in.End }

// Only returns the interval that has one key.
func Only(key string) Interval { return Interval{Start: key, End: key + "\x00"} }
