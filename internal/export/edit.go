package export

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/patch"
)

// Instants share renderings. A piece's home offers a replica the index of a nearby instant. The replica finds the
// rows that have changed, and answers with edits, of one of two grains:
//
//   - Rows, for a client that takes patches. They edit the text, so it is the client that applies them.
//   - Blocks, for any other. They edit the frames, so the home can apply them without opening any.
//
// Either way the home only appends the answer to the piece's file. It never reads the old rendering.

// edit answers a request with edits to its offer, or fails with errAfresh.
func (r *renderer) edit(ctx context.Context) (res result, err error) {
	offer := r.req.Offer
	if offer.TS == 0 || r.rows.Span() != r.req.Span {
		return res, errAfresh
	}
	memory := spareDecodedIndexes.Get().(*decodedIndex)
	defer spareDecodedIndexes.Put(memory)
	old, err := memory.decode(offer.index, offer.Index)
	if err != nil {
		return res, errAfresh
	}
	if err := r.scanned(ctx, len(offer.index)); err != nil {
		return res, err
	}
	changes, err := r.changes(ctx, old)
	if err != nil {
		return res, err
	}
	e := editor{renderer: r}
	if offer.Room > 0 {
		err = e.editRows(ctx, old, changes)
	} else {
		err = e.editBlocks(ctx, old, changes)
		res.Edits = e.content.Edits
	}
	r.out.index = append(r.out.index[:0], e.index.Encode(r.out.index)...)
	res.Edited = true
	return res, err
}

// editor edits a rendering and its index in step. Its renderer totals the rows that are kept too.
type editor struct {
	*renderer
	content, index patch.Builder
}

// editRows leaves a patch of the text in the frames.
func (e *editor) editRows(ctx context.Context, old []indexRow, changes []change) error {
	next := 0
	for _, c := range changes {
		e.content.Keep(e.keep(old[next:c.at]))
		var dropped indexRow
		if next = c.at; c.drops {
			dropped, next = old[next], next+1
		}
		textLen, indexLen := len(e.text), len(e.out.index)
		if c.row != nil {
			e.addRow(c.row)
		}
		e.content.Replace(dropped.size.Bytes, int64(len(e.text)-textLen))
		e.index.Replace(dropped.entryLen, int64(len(e.out.index)-indexLen))
	}
	e.keep(old[next:])
	encoded := e.content.Encode(e.text)
	if int64(len(encoded)) > e.req.Offer.Room {
		return errAfresh
	}
	return e.compress(ctx, encoded)
}

// editBlocks renders the blocks that hold a change. Each stands for the keys from its first up to the next one's.
func (e *editor) editBlocks(ctx context.Context, old []indexRow, changes []change) error {
	span, first := base.Span{End: e.req.Span.Start}, 0
	for last, row := range old {
		if row.blockLen == 0 {
			continue
		}
		block := old[first : last+1]
		if span, first = (base.Span{Start: span.End, End: e.req.Span.End}), last+1; first < len(old) {
			span.End = e.prefix + base.Key(old[first].key)
		}
		before := len(changes)
		for len(changes) > 0 && e.prefix+base.Key(changes[0].key) < span.End {
			changes = changes[1:]
		}
		if len(changes) == before {
			e.keep(block)
			e.content.Keep(row.blockLen)
			continue
		}
		framesLen, indexLen := len(e.out.frames), len(e.out.index)
		// A block may grow before it is cut again, or every insert would leave a splinter.
		if err := e.render(ctx, span, 2*blockBytes); err != nil {
			return err
		}
		_, entriesLen := total(block)
		e.content.Replace(row.blockLen, int64(len(e.out.frames)-framesLen))
		e.index.Replace(entriesLen, int64(len(e.out.index)-indexLen))
	}
	return nil
}

// keep passes over some rows in the index, and returns the length of their text.
func (e *editor) keep(rows []indexRow) (textLen int64) {
	kept, entriesLen := total(rows)
	e.done.add(kept)
	e.index.Keep(entriesLen)
	return kept.Size.Bytes
}

func total(rows []indexRow) (sum tally, entriesLen int64) {
	for i := range rows {
		sum.add(tally{1, rows[i].size})
		entriesLen += rows[i].entryLen
	}
	return sum, entriesLen
}
