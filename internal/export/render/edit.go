package render

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/patch"
)

// Instants share renderings. The rows that have changed since a nearby instant become edits, of one of two kinds:
//
//   - Rows, for a client that takes patches. They edit the text, so it is the client that applies them.
//   - Blocks, for any other. They edit the frames, so the home can apply them without opening any.
//
// Making edits takes the changes, which a replica has, and the old index, which the piece's home has. If the home wants edits of rows,
// and a replica on another node knows the few keys that were written, the replica lists the changes for the home. Otherwise the home sends it the index.
// Either way the home only appends the edits to the piece's file. It never reads the old rendering.

// indexDiscount is how many bytes of an index can be read for the cost of comparing one.
const indexDiscount = 2

// edit answers a request with edits to its offer, or fails with errAfresh.
func (r *job) edit(ctx context.Context, find func(context.Context, *indexCursor) ([]piece.Change, error)) (res piece.Result, err error) {
	offer := r.req.Offer
	old, err := openIndex(offer.IndexData, offer.Index)
	if err != nil {
		return res, errAfresh
	}
	defer old.close()
	if err := r.scanned(ctx, len(offer.IndexData)/indexDiscount); err != nil {
		return res, err
	}
	changes, err := find(ctx, old)
	if err != nil {
		return res, err
	}
	e := editor{job: r}
	switch {
	case offer.Room > 0:
		err = e.editRows(ctx, old, changes)
	case r.req.Columns && len(changes) > 0:
		return res, errAfresh // a piece of columns is a single block, so editing it by blocks would reuse nothing
	default:
		err = e.editBlocks(ctx, old, changes)
		res.Edits = e.content.Edits
	}
	if err == nil && old.err != nil {
		err = errAfresh
	}
	r.out.Index = append(r.out.Index[:0], e.index.Encode(r.out.Index)...)
	res.Edited = true
	return res, err
}

// editor edits a rendering and its index in step. Its job totals the rows that are kept too.
type editor struct {
	*job
	content, index patch.Builder
}

// editRows leaves a patch of the text in the frames.
func (e *editor) editRows(ctx context.Context, old *indexCursor, changes []piece.Change) error {
	for _, c := range changes {
		kept := old.pass(untilKey, c.Key)
		dropped, indexLen := old.passKey(c.Key), len(e.out.Index)
		if len(c.Text) > 0 {
			e.text = append(e.text, c.Text...)
			e.noteRow(c.Key, c.Text)
		}
		e.keep(kept)
		e.content.Keep(kept.Size.Bytes)
		e.content.Replace(dropped.Size.Bytes, int64(len(c.Text)))
		e.index.Replace(dropped.entriesLen, int64(len(e.out.Index)-indexLen))
	}
	e.keep(old.pass(untilEnd, nil))
	encoded := e.content.Encode(e.text)
	if int64(len(encoded)) > e.req.Offer.Room {
		return errAfresh
	}
	return e.compress(ctx, encoded)
}

// editBlocks renders the blocks that hold a change. Each stands for the keys from its first up to the next one's.
func (e *editor) editBlocks(ctx context.Context, old *indexCursor, changes []piece.Change) error {
	span := base.Span{End: e.req.Span.Start}
	for block := old.pass(untilBlock, nil); block.Rows > 0; block = old.pass(untilBlock, nil) {
		span = base.Span{Start: span.End, End: e.req.Span.End}
		if next, ok := old.key(); ok {
			span.End = e.prefix + base.Key(next)
		}
		before := len(changes)
		for len(changes) > 0 && e.prefix+base.Key(changes[0].Key) < span.End {
			changes = changes[1:]
		}
		if len(changes) == before {
			e.keep(block)
			e.content.Keep(block.blocksLen)
			continue
		}
		framesLen, indexLen := len(e.out.Frames), len(e.out.Index)
		// A block may grow somewhat before it is cut again. Otherwise every insert would leave a tiny block behind.
		if err := e.render(ctx, span, 2*BlockBytes); err != nil {
			return err
		}
		e.content.Replace(block.blocksLen, int64(len(e.out.Frames)-framesLen))
		e.index.Replace(block.entriesLen, int64(len(e.out.Index)-indexLen))
	}
	return nil
}

// keep leaves some rows in the index.
func (e *editor) keep(rows indexRun) {
	e.done.Add(rows.Tally)
	e.index.Keep(rows.entriesLen)
}
