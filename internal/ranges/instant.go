package ranges

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/machine"
	"github.com/quarrytide/tidemark/internal/schema"
)

// Instant reads a range as it stood at a pin. The scanner that its methods are given must be a
// fixed view of the store, opened before the range applies another command. After that,
// reading needs nothing of the range, and can run beside it.
type Instant struct {
	Span    base.Span
	ts      base.Timestamp
	buckets []Bucket
}

// At returns the range at ts, if that pin is ready here.
func (r *Range) At(ts base.Timestamp) (Instant, bool) {
	if p := r.pin(ts); p == nil || !p.Ready {
		return Instant{}, false
	}
	return Instant{r.span(), ts, filter(r.state.Buckets, func(b Bucket) bool { return b.seenAt(ts) })}, true
}

// Pieces returns the pieces that start in span, which must lie within the instant's.
func (in Instant) Pieces(view machine.Scanner, span base.Span) []base.Extent {
	var pieces []base.Extent
	records := within(piecePrefix(in.ts), span)
	view.Scan(records.Start, records.End, func(_, value []byte) bool {
		var piece base.Extent
		if _, err := piece.UnmarshalMsg(value); err != nil {
			panic(fmt.Sprintf("undecodable piece: %v", err))
		}
		pieces = append(pieces, piece)
		return true
	})
	return pieces
}

// Scan yields the rows of span, which must lie within the instant's, in key order.
// It holds the span's history in memory, so a span should be no more than a piece.
func (in Instant) Scan(view machine.Scanner, span base.Span, yield func(schema.Row) error) (err error) {
	old := in.history(view, span)
	rows := within(machine.RowSpace, span)
	view.Scan(rows.Start, rows.End, func(key, value []byte) bool {
		for key = key[len(machine.RowSpace):]; len(old) > 0 && bytes.Compare(old[0].key, key) < 0; old = old[1:] {
			if err = yield(old[0].row); err != nil {
				return false
			}
		}
		if v := decodeVersion(value); v.TS <= in.ts {
			err = yield(v.Row)
		}
		return err == nil
	})
	for ; err == nil && len(old) > 0; old = old[1:] {
		err = yield(old[0].row)
	}
	return err
}

type oldRow struct {
	key []byte
	row schema.Row
}

// history returns the replaced versions that the instant sees in span: at most one for each key.
// Collecting and sorting them needs one iterator, where a merge would need one for each bucket.
func (in Instant) history(view machine.Scanner, span base.Span) []oldRow {
	const arenaBytes = 64 << 10
	var rows []oldRow
	var arena []byte
	for _, b := range in.buckets {
		prefix := b.prefix()
		records := within(prefix, span)
		view.Scan(records.Start, records.End, func(key, value []byte) bool {
			key = key[len(prefix):]
			if need := len(key) + len(value); cap(arena) < need {
				arena = make([]byte, 0, max(need, arenaBytes))
			}
			both := append(append(arena, key...), value...)
			rows, arena = append(rows, oldRow{both[:len(key)], decodeVersion(both[len(key):]).Row}), both[len(both):]
			return true
		})
	}
	if len(in.buckets) > 1 {
		slices.SortFunc(rows, func(a, b oldRow) int { return bytes.Compare(a.key, b.key) })
	}
	return rows
}
