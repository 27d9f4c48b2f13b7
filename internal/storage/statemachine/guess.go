package statemachine

import (
	"iter"

	"github.com/quarrytide/tidemark/internal/base"
)

// DamagedStore is a store in which some records cannot be read. Its Get and its scans pass over those.
type DamagedStore interface {
	Store
	TryGet(key string) ([]byte, error)
	// Saved yields the values in an interval that TryGet would have returned before the first command.
	Saved(in Interval) iter.Seq[[]byte]
}

// Commands yields some, each with the range whose log has it.
type Commands iter.Seq2[base.RangeID, []byte]

// Guessing is what a kind of machine offers for applying its log to a [DamagedStore].
type Guessing interface {
	// Rows returns the records of the rows that a command asks to write.
	Rows(command []byte) []string
	// SplitsOff returns the range that a command asks to split off, or zero.
	SplitsOff(command []byte) base.RangeID
	// Open restores a machine. It takes all the commands that this will be given, and then those of the ranges that it may split off.
	Open(state []byte, store DamagedStore, commands Commands) (Guesser, error)
}

// Guesser is a machine that goes on without the records that it cannot read. Each of its rows is either that of a sound replica,
// once the writes that are under way have been settled, or is among the Unsure.
type Guesser interface {
	Machine
	// Skip takes the place of Apply from a command on at which that has panicked.
	Skip(command []byte)
	// End returns the state that a recovery may go on from. No command may follow.
	End() []byte
	// Child is [Guessing.Open] for a machine that this one has split off. This one must have had its last command.
	Child(state []byte, commands Commands) (Guesser, error)
	// Unsure has some versions that each such row may have, in the order of the log. It includes the children's rows.
	Unsure() map[string][][]byte
}
