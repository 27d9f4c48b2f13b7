package follow

// This file decides how much of the stream is applied at once. It has no I/O and no clock.

import (
	"time"

	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
)

// size is an amount of changes.
type size struct{ rows, bytes int }

var (
	// atomically is the most that is written in one transaction together with its position, which needs no pin and refuses no scan.
	atomically = size{10_000, 4 << 20}
	// behind is the backlog from which even small transactions are written in parallel.
	behind = size{40_000, 16 << 20}
	// parallel is the most that is written in parallel at once.
	parallel = size{120_000, 32 << 20}
)

func (s size) plus(p *changes.Piece) size { return size{s.rows + p.Rows, s.bytes + p.Bytes} }

func (s size) exceeds(limit size) bool { return s.rows > limit.rows || s.bytes > limit.bytes }

func sizeOf(pieces []changes.Piece) (sum size) {
	for i := range pieces {
		sum = sum.plus(&pieces[i])
	}
	return sum
}

// place is how far the stream has been applied.
type place struct {
	// position is after the last transaction that has been applied whole, and inside says that some of the next has been too.
	position changes.LSN
	inside   bool
	// time is the latest up to which all commits have been applied, or will have been at reach.
	time time.Time
	// split says that the cluster does not count the tables as whole. They cannot be before reach.
	split bool
	reach changes.LSN
	// ahead is the position up to which rows may be ahead of the stream.
	ahead changes.LSN
}

func (p place) isWhole() bool { return p.position != 0 && !p.inside && p.position >= p.reach }

// batch is the first few of the pieces that have come.
type batch struct {
	pieces []changes.Piece
	// split says that they cannot be written in one transaction.
	split bool
	// atDue says that the next piece is of the first transaction after a scheduled time.
	atDue bool
	// gap is the piece at which the stream cannot go on, if nothing whole comes before it.
	gap *changes.Piece
	// after is the place that they lead to.
	after place
}

// next returns a batch that ends between two transactions if it can, and passes neither a scheduled time nor the first whole position after a leap.
// It is empty while a transaction that may still fit in one of the cluster's is incomplete.
func (p place) next(pending []changes.Piece, due cutoff) batch {
	b := batch{split: p.split || sizeOf(pending).exceeds(behind)}
	whole, taken := b.take(p, pending, due)
	if whole == 0 && !b.atDue && !b.split && taken < len(pending) {
		b.split = true
		whole, taken = b.take(p, pending, due)
	}
	switch {
	case whole > 0:
		b.pieces = pending[:whole]
	case !b.atDue && taken < len(pending) && pending[taken].Gap != nil:
		b.gap = &pending[taken]
	case b.split:
		b.pieces = pending[:taken]
	}
	b.after = p
	for i := range b.pieces {
		piece := &b.pieces[i]
		b.after.position, b.after.inside, b.after.time = max(b.after.position, piece.End), piece.End == 0, latest(b.after.time, piece.Time)
		b.split = b.split || piece.Truncated != nil
	}
	if b.atDue && pending[whole].Reach > p.reach { // no commit lies between the two
		b.after.position = max(b.after.position, p.reach)
	}
	return b
}

// take returns how many pieces fit, and how many of those end with a whole transaction.
func (b *batch) take(p place, pending []changes.Piece, due cutoff) (whole, taken int) {
	limit, sum := atomically, size{}
	if b.split {
		limit = parallel
	}
	for ; taken < len(pending); taken++ {
		piece := &pending[taken]
		sum = sum.plus(piece)
		b.atDue = whole == taken && (taken > 0 || !p.inside) && due.precedes(piece)
		if b.atDue || piece.Gap != nil || sum.exceeds(limit) && (taken > 0 || !b.split) {
			break
		}
		if piece.End != 0 {
			whole = taken + 1
		}
		if p.position < p.ahead && p.ahead <= piece.End {
			return whole, whole
		}
	}
	return whole, taken
}

// reach returns the first position that has all of the batch.
func (b *batch) reach() changes.LSN {
	if len(b.pieces) == 0 {
		return 0
	}
	return b.pieces[len(b.pieces)-1].Reach
}
