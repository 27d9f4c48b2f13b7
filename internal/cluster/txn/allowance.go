package txn

import (
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// Every replica holds the stored rows that a transaction replaces, and a short operation may name a long row. So each attempt has
// an allowance for those rows, which it divides among its ranges. One that needs more lets go of its locks, and asks its node for room.
const (
	// MaxRowBytes bounds the stored rows that one transaction replaces, adds to or deletes, and likewise those that it puts.
	MaxRowBytes = 32 << 20
	// A transaction starts with freeBytes, and with twice its weight.
	freeBytes = 64 << 10
)

var (
	errHeavy       = errors.New("its rows are larger than it had room for")
	errRowsTooLong = base.Errorf(base.TooLarge,
		"the stored rows that the transaction changes or deletes come to over %d MiB: send it as several smaller transactions", MaxRowBytes>>20)
)

func firstAllowance(ops []Op) int64 { return min(freeBytes+2*Weigh(ops), MaxRowBytes) }

// widen raises the allowance after an attempt has passed it.
func (t *transaction) widen() error {
	t.allowance = min(max(2*t.allowance, 2*t.needed), MaxRowBytes)
	if t.makeRoom == nil {
		return nil
	}
	return t.refuse(t.makeRoom(t.allowance))
}

// shareOf returns a batch's part of what is left of the allowance. The parts are rounded up, so
// if every batch passes its part, the attempt has passed its allowance.
func (a *attempt) shareOf(batch []ranges.Write, pendingWrites int) int64 {
	return max(a.allowance-a.rowBytes, 0)*int64(len(batch))/int64(pendingWrites) + 1
}

// outgrown returns the obstacle of an attempt that needs at least so many bytes, which is more than its allowance.
func (a *attempt) outgrown(needed int64) error {
	a.needed = needed
	if needed > MaxRowBytes {
		a.failure = errRowsTooLong
		return a.failure
	}
	return errHeavy
}
