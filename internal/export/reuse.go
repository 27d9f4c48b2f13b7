package export

import (
	"context"
	"slices"
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/schema"
)

// Instants share the blocks in which no row differs. A piece's home offers the rendering that it has
// of a nearby instant, a replica renders just the blocks that have changed, and the home splices the two.
//
// A block is unchanged if the rows that one instant has in its span are all at the other too, in the same
// versions, and both have equally many. No checksum is trusted for that: totals only check the outcome.

// offerOf describes a rendering's blocks to a replica.
func offerOf(ts base.Timestamp, span base.Span, blocks []block) offer {
	o := offer{TS: ts, Blocks: make([]mark, len(blocks))}
	var bytes int64
	for i, b := range blocks {
		o.Blocks[i] = mark{b.first, b.tally.Rows}
		bytes += b.tally.Size.Bytes
	}
	// Deletes leave small blocks, which compress badly, and only rendering afresh joins them.
	if len(blocks) == 0 || int64(len(blocks)) > 2*(bytes/blockBytes+1) {
		return offer{}
	}
	o.Blocks[0].Start = span.Start
	return o
}

// blockSpan returns the keys that an offered block stands for. These spans tile the piece.
func (r request) blockSpan(i int) base.Span {
	if i+1 == len(r.Offer.Blocks) {
		return base.Span{Start: r.Offer.Blocks[i].Start, End: r.Span.End}
	}
	return base.Span{Start: r.Offer.Blocks[i].Start, End: r.Offer.Blocks[i+1].Start}
}

// compare says which offered blocks are the same at the request's instant. It returns nil if it cannot tell.
func (r *renderer) compare(ctx context.Context, rows Rows) (unchanged []bool, err error) {
	req := r.req
	marks := req.Offer.Blocks
	if len(marks) == 0 || rows.Span() != req.Span {
		return nil, nil
	}
	replaced, known := rows.Replaced(req.Offer.TS)
	if !known && req.Offer.TS > req.TS {
		return nil, nil // a version says when it began, but not whether it lasted until the offer's instant
	}
	unchanged = slices.Repeat([]bool{true}, len(marks))
	for _, key := range replaced {
		unchanged[sort.Search(len(marks)-1, func(i int) bool { return marks[i+1].Start > key })] = false
	}

	// surplus is the rows gained or lost in the blocks that have not been scanned.
	surplus := req.Want.Rows
	for _, m := range marks {
		surplus -= m.Rows
	}
	scan := func(i int) error {
		count, newest, err := r.survey(ctx, rows, req.blockSpan(i))
		surplus -= count - marks[i].Rows
		unchanged[i] = unchanged[i] && count == marks[i].Rows && newest <= req.Offer.TS
		return err
	}
	for i := 0; i < len(marks) && err == nil; i++ {
		if !unchanged[i] {
			err = scan(i)
		}
	}
	// History names updates and deletes, but no insert. With it, the other blocks can only have
	// gained rows at the later instant, so none needs a scan once all gains are accounted for.
	for i := 0; i < len(marks) && err == nil && (!known || surplus != 0); i++ {
		if unchanged[i] {
			err = scan(i)
		}
	}
	return unchanged, err
}

// survey counts the rows of a block's span, and finds when the newest of them was written.
func (r *renderer) survey(ctx context.Context, rows Rows, span base.Span) (count int64, newest base.Timestamp, err error) {
	var bytes int
	err = rows.Scan(span, func(written base.Timestamp, row schema.Row) error {
		count, newest, bytes = count+1, max(newest, written), bytes+len(row)
		return nil
	})
	if err != nil {
		return 0, 0, err
	}
	return count, newest, r.pace(ctx, surveying, bytes)
}

// part is a stretch of a new rendering. from is where it lay in the old one, if it is reused.
type part struct {
	stretch
	reused bool
	from   int64
}

// splice turns b, which holds an old rendering and from freshAt on its changed blocks, into the new
// rendering. It returns the parts of that, and the totals of those that were reused.
func splice(b *buffer, old []block, unchanged []bool, freshAt int64) (parts []part, reused tally) {
	out := frames(nil).withRoom(freshAt)
	take := func(next block, source frames, isOld bool) {
		at := int64(len(out))
		out = append(out, source[next.Start:next.End]...)
		parts = append(parts, part{stretch{at, int64(len(out))}, isOld, next.Start})
	}
	freshFrames := b.frames[freshAt:]
	fresh := freshFrames.blocks()
	for i, kept := range old {
		if i >= len(unchanged) || !unchanged[i] {
			continue
		}
		for ; len(fresh) > 0 && fresh[0].first < kept.first; fresh = fresh[1:] {
			take(fresh[0], freshFrames, false)
		}
		take(kept, b.frames, true)
		reused.add(kept.tally)
	}
	for _, next := range fresh {
		take(next, freshFrames, false)
	}
	b.frames.recycle()
	b.frames = out
	return parts, reused
}
