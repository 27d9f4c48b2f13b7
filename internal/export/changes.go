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

// changes returns what differs from the offer, whose rows are old, in key order.
func (r *renderer) changes(ctx context.Context, old []indexRow) ([]change, error) {
	keys, known := r.rows.Replaced(r.req.Offer.TS)
	if !known && r.req.Offer.TS > r.req.TS {
		return nil, errAfresh // a version says when it began, but not whether it lasted until the offer's instant
	}
	if tooMany(len(keys), old) {
		return nil, errAfresh
	}
	slices.Sort(keys)
	replaced, gained, err := r.lookUp(keys, old)
	// History names updates and deletes, but no insert. Inserts all move the number of rows the same way,
	// so there were none if the rest accounts for it.
	if err != nil || known && int64(len(old)+gained) == r.req.Want.Rows {
		return replaced, err
	}
	return r.survey(ctx, old, replaced)
}

// tooMany reports whether so many changes would cost about as much as the piece.
func tooMany(changes int, old []indexRow) bool { return changes > len(old)/2 }

// lookUp returns the changes to some keys, and how many rows they add on balance.
func (r *renderer) lookUp(keys []base.Key, old []indexRow) (changes []change, gained int, err error) {
	for _, key := range keys {
		c := change{key: []byte(key[len(r.prefix):])}
		c.at, c.drops = slices.BinarySearchFunc(old, c.key, func(row indexRow, key []byte) int { return bytes.Compare(row.key, key) })
		err := r.rows.Scan(base.Span{Start: key, End: key + "\x00"}, func(_ base.Timestamp, row schema.Row) error {
			c.row, gained = slices.Clone(row), gained+1
			return nil
		})
		if err != nil {
			return nil, 0, err
		}
		if changes = append(changes, c); c.drops {
			gained--
		}
	}
	return changes, gained, nil
}

// survey finds all the changes by reading every row's key and version, which costs an eighth of rendering it.
// If the offer is of a later instant, replaced must have the rows that were overwritten in between.
func (r *renderer) survey(ctx context.Context, old []indexRow, replaced []change) (changes []change, err error) {
	next, unpaced := 0, 0 // the first of old that the scan has not passed
	dropNext := func() {
		changes, next = append(changes, change{key: old[next].key, at: next, drops: true}), next+1
	}
	err = r.rows.Scan(r.req.Span, func(written base.Timestamp, row schema.Row) error {
		key := r.keyOf(row)
		for next < len(old) && bytes.Compare(old[next].key, key) < 0 {
			dropNext()
		}
		for len(replaced) > 0 && bytes.Compare(replaced[0].key, key) < 0 {
			replaced = replaced[1:]
		}
		had := next < len(old) && bytes.Equal(old[next].key, key)
		if !had || written > r.req.Offer.TS || len(replaced) > 0 && bytes.Equal(replaced[0].key, key) {
			changes = append(changes, change{slices.Clone(key), next, had, slices.Clone(row)})
		}
		if had {
			next++
		}
		if tooMany(len(changes), old) {
			return errAfresh
		}
		if unpaced += len(row); unpaced < blockBytes {
			return nil
		}
		defer func() { unpaced = 0 }()
		return r.pace(ctx, surveying, unpaced)
	})
	if err != nil {
		return nil, err
	}
	for next < len(old) {
		dropNext()
	}
	return changes, r.pace(ctx, surveying, unpaced)
}
