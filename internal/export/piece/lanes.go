package piece

import (
	"context"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Lanes are slots whose holders may wait for other work. A slice's piece waits for minutes if a lost node's share of the table
// must be sorted again, and slices go first. So some slots are kept for whole copies, and some for small slices.
//
// Work is for a whole copy if it is assured, as by [wait.WithAssurance].
type Lanes struct{ shared, whole, small *wait.Line }

// NewLanes returns some slots for any work, and some more for each of those two kinds.
func NewLanes(shared, whole, small int64) Lanes {
	line := wait.NewLine(shared)
	return Lanes{line, line.Widened(whole), line.Widened(small)}
}

// For returns the line for the work under a context.
func (l Lanes) For(ctx context.Context) *wait.Line {
	switch {
	case wait.IsAssured(ctx):
		return l.whole
	case wait.RankIn(ctx) < wait.RankOf(MaxBytes):
		return l.small
	}
	return l.shared
}

// keptPart of some slots is kept for one kind of work.
const keptPart = 5

// LanesOf returns so many slots, or two if that is more, of which some are kept for whole copies.
func LanesOf(slots int64) Lanes {
	kept := max(1, slots/keptPart)
	return NewLanes(max(1, slots-kept), kept, 0)
}

// NewSharedPool returns a pool of so many buffers, of which some are kept for whole copies, and as many for small slices.
func NewSharedPool(buffers int64) *Pool {
	kept := buffers / keptPart
	return &Pool{slots: NewLanes(buffers-2*kept, kept, kept)}
}
