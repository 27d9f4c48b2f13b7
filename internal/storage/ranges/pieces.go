package ranges

import (
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// An instant's pieces are stored in runs, each under the start of its first piece. A pin writes one run for the
// whole range, and a split divides it. In disk format 1 every run is one piece.

func piecePrefix(ts base.Timestamp) string {
	return string(appendTimestamp([]byte(statemachine.PieceSpace), ts))
}

// storePieces writes a run, which must not be empty.
func (r *Range) storePieces(ts base.Timestamp, pieces []base.Extent) {
	run := runOf(ts, pieces)
	r.store.Set(run.Key, run.Value)
}

func runOf(ts base.Timestamp, pieces []base.Extent) statemachine.Record {
	run := make([]byte, 0, len(pieces)*pieces[0].Msgsize())
	for i := range pieces {
		run = statemachine.Encode(run, &pieces[i])
	}
	return statemachine.Record{Key: piecePrefix(ts) + string(pieces[0].Span.Start), Value: run}
}

// dropPieces deletes a pin's only run by its key, if it has just one. After each range deletion, the store's next read sorts all of those in its memtable
// again, so one from every range would cost the square of their number. See journal/continuous-backups.md.
func (r *Range) dropPieces(p Pin) {
	if p.Ready && p.Cuts && p.Section.Span == r.span() {
		r.store.Delete(piecePrefix(p.TS) + string(r.span().Start))
		r.save = true
		return
	}
	r.drop(piecePrefix(p.TS))
}

// scanRuns yields the runs that start in span.
func scanRuns(view statemachine.Scanner, ts base.Timestamp, span base.Span, yield func(run []base.Extent)) {
	records := within(piecePrefix(ts), span)
	view.Scan(records.Start, records.End, func(_, value []byte) bool {
		var run []base.Extent
		for len(value) > 0 {
			var piece base.Extent
			var err error
			if value, err = piece.UnmarshalMsg(value); err != nil {
				panic(fmt.Sprintf("undecodable piece: %v", err))
			}
			run = append(run, piece)
		}
		yield(run)
		return true
	})
}

// dividePieces leaves no run with pieces that start on both sides of a key.
func (r *Range) dividePieces(at base.Key) {
	for _, p := range r.state.Pins {
		var last []base.Extent
		scanRuns(r.store, p.TS, base.Span{Start: r.span().Start, End: at}, func(run []base.Extent) { last = run })
		if i := slices.IndexFunc(last, func(piece base.Extent) bool { return piece.Span.Start >= at }); i >= 0 {
			r.storePieces(p.TS, last[:i])
			r.storePieces(p.TS, last[i:])
		}
	}
}

// Pieces returns the pieces that start in span, which must lie within the instant's.
func (in Instant) Pieces(view statemachine.Scanner, span base.Span) (pieces []base.Extent) {
	scanRuns(view, in.ts, base.Span{Start: in.Span.Start, End: span.End}, func(run []base.Extent) {
		pieces = append(pieces, slices.DeleteFunc(run, func(piece base.Extent) bool { return !span.Contains(piece.Span.Start) })...)
	})
	return pieces
}
