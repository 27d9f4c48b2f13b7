package export

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/schema"
)

// A row is unchanged between two instants if both see the same version of it.
// No checksum is trusted for that: totals only check the outcome.

// errAfresh means that an offer is of no use, and the piece is to be rendered from nothing.
var errAfresh = errors.New("the offered rendering cannot be built on")

// change is a difference between the offered rendering and the instant that is asked for.
type change struct {
	key   []byte     // as the index has it
	at    int        // how many of the index's rows come before it
	drops bool       // the index has the key
	row   schema.Row // nil if the instant does not
}

// lookUpCost is about how many rows can be surveyed for the cost of looking one up.
const lookUpCost = 32

// changes returns what differs from the offer, whose rows are old, in key order.
func (r *renderer) changes(ctx context.Context, old []indexRow) ([]change, error) {
	switch offer := r.req.Offer; {
	case offer.TS < r.req.TS && (!offer.Known || len(offer.Written) > 1+len(old)/lookUpCost):
		return r.survey(ctx, old)
	case offer.Known && len(offer.Written) <= 1+len(old)/stackSurplus:
		return r.lookUp(ctx, offer.Written, old)
	}
	return nil, errAfresh // a version says when it began, but not whether it lasted until a later offer's instant
}

// lookUp returns the changes, given their keys.
func (r *renderer) lookUp(ctx context.Context, keys []base.Key, old []indexRow) (changes []change, err error) {
	for _, key := range keys {
		c := change{key: []byte(key[len(r.prefix):])}
		c.at, c.drops = slices.BinarySearchFunc(old, c.key, func(row indexRow, key []byte) int { return bytes.Compare(row.key, key) })
		err := r.rows.Scan(base.Span{Start: key, End: key + "\x00"}, func(_ base.Timestamp, row schema.Row) error {
			c.row = slices.Clone(row)
			return r.scanned(ctx, lookUpCost*len(row))
		})
		if err != nil {
			return nil, err
		}
		changes = append(changes, c)
	}
	return changes, nil
}

// survey finds the changes since an earlier instant by reading every row's key and version.
func (r *renderer) survey(ctx context.Context, old []indexRow) (changes []change, err error) {
	next := 0 // the first of old that the scan has not passed
	dropNext := func() {
		changes, next = append(changes, change{key: old[next].key, at: next, drops: true}), next+1
	}
	err = r.rows.Scan(r.req.Span, func(written base.Timestamp, row schema.Row) error {
		key := r.keyOf(row)
		for next < len(old) && bytes.Compare(old[next].key, key) < 0 {
			dropNext()
		}
		had := next < len(old) && bytes.Equal(old[next].key, key)
		if !had || written > r.req.Offer.TS {
			changes = append(changes, change{slices.Clone(key), next, had, slices.Clone(row)})
		}
		if had {
			next++
		}
		if len(changes) > len(old)/2 {
			return errAfresh
		}
		return r.scanned(ctx, len(row))
	})
	if err != nil {
		return nil, err
	}
	for next < len(old) {
		dropNext()
	}
	return changes, nil
}

// scanned paces the search for changes, a slice at a time.
func (r *renderer) scanned(ctx context.Context, bytes int) error {
	if r.unpaced += bytes; r.unpaced < sliceBytes {
		return nil
	}
	bytes, r.unpaced = r.unpaced, 0
	return r.pace(ctx, surveying, bytes)
}
