package render

import (
	"context"
	"errors"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A row is unchanged between two instants if both see the same version of it.
// Checksums are never used to decide that. The totals only check the result afterwards.

// errAfresh means that an offer is of no use, and the piece must be rendered from scratch.
var errAfresh = errors.New("the offered rendering cannot be built on")

const (
	// lookUpCost is about how many rows can be compared for the cost of looking one up.
	lookUpCost = 32
	// maxListBytes lets a list of changes fit in a message.
	maxListBytes = piece.MaxMessageBytes / 2
)

// quickToLookUp reports whether the keys that were written are known, and too few for a scan to be quicker.
func quickToLookUp(o *piece.Offer) bool {
	return o.Known && int64(len(o.Written)) <= 1+o.Tally.Rows/lookUpCost
}

// list answers a request for changes. It leaves the result unlisted if they are too long.
func (r *job) list(ctx context.Context) (piece.Result, error) {
	if r.rows.Span() != r.req.Span {
		return piece.Result{}, nil
	}
	changes, err := r.lookUp(ctx, maxListBytes)
	if errors.Is(err, errAfresh) {
		return piece.Result{}, nil
	}
	return piece.Result{Listed: true, Changes: changes}, err
}

// changes returns what differs from the offer, whose rows are old, in key order.
func (r *job) changes(ctx context.Context, old *indexCursor) ([]piece.Change, error) {
	switch offer := &r.req.Offer; {
	case offer.TS < r.req.TS && !quickToLookUp(offer):
		defer old.rewind()
		return r.compare(ctx, old)
	case offer.Known && int64(len(offer.Written)) <= 1+offer.Tally.Rows/r.req.Piece().StackSurplus():
		return r.lookUp(ctx, 2*r.req.Want.Size.Bytes+maxListBytes)
	}
	return nil, errAfresh // a version says when it began, but not whether it lasted until a later offer's instant
}

// lookUp returns the changes to the keys that were written, or errAfresh if they take more than room bytes.
func (r *job) lookUp(ctx context.Context, room int64) (changes []piece.Change, err error) {
	err = r.rows.LookUp(r.req.Offer.Written, r.req.Offer.TS, func(key base.Key, row schema.Row) error {
		c := r.changeTo([]byte(key[len(r.prefix):]), row)
		changes, room = append(changes, c), room-c.Size()
		if room < 0 {
			return errAfresh
		}
		return r.scanned(ctx, lookUpCost*len(row))
	})
	return changes, err
}

// changeTo returns the change to a key, and keeps a reference to key. row is nil if the instant has no such row.
func (r *job) changeTo(key []byte, row schema.Row) piece.Change {
	if row == nil {
		return piece.Change{Key: key}
	}
	return piece.Change{Key: key, Text: slices.Clone(r.table.AppendLine(r.text[:0], r.req.Format, row))}
}

// compare finds the changes since an earlier instant by reading every row's key and version.
func (r *job) compare(ctx context.Context, old *indexCursor) (changes []piece.Change, err error) {
	drop := func(next []byte) {
		changes = append(changes, piece.Change{Key: next})
		old.pass(untilRow, nil)
	}
	err = r.scan(ctx, r.req.Span, 0, func(written base.Timestamp, row schema.Row) error {
		key := r.keyOf(row)
		for gone, ok := old.key(); ok && string(gone) < string(key); gone, ok = old.key() {
			drop(gone)
		}
		if old.passKey(key).Rows == 0 || written > r.req.Offer.TS {
			changes = append(changes, r.changeTo(slices.Clone(key), row))
		}
		if int64(len(changes)) > r.req.Offer.Tally.Rows/2 {
			return errAfresh
		}
		return r.scanned(ctx, len(row))
	})
	if err != nil {
		return nil, err
	}
	for gone, ok := old.key(); ok; gone, ok = old.key() {
		drop(gone)
	}
	return changes, nil
}

// scanned paces the search for changes, a slice at a time.
func (r *job) scanned(ctx context.Context, bytes int) error {
	r.unpaced += bytes
	if r.unpaced < piece.SliceBytes {
		return nil
	}
	bytes, r.unpaced = r.unpaced, 0
	return r.pacer.Wait(ctx, pace.Comparing, bytes)
}
