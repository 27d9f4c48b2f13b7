package render

import (
	"context"
	"errors"

	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A block of columns says nothing of the format. So where a piece is cached as one block, for the same instant in the
// other format, that block serves again. Only the index is made anew, from the block's text and the other index's keys.

var errNotOneBlock = errors.New("the other format's rendering is not one block of columns with its index")

// Convert answers a request for columns from the other format's frames and index, and needs no replica.
// It decodes the block in one step of some milliseconds, so it is not for a node with live traffic.
func (n *Renderer) Convert(ctx context.Context, req piece.Request, frames piece.Frames, index []byte, shape patch.Shape, b *piece.Buffer) (piece.Result, error) {
	if !IsOneBlock(frames) || req.Want.Size.Bytes > columnBlockBytes {
		return piece.Result{}, errNotOneBlock
	}
	block, _, _ := frames.Cut()
	table, err := n.tableOf(ctx, req)
	if err != nil {
		return piece.Result{}, err
	}
	keys, err := openIndex(index, shape)
	if err != nil {
		return piece.Result{}, err
	}
	defer keys.close()
	return n.inSlot(ctx, n.cores, func() (piece.Result, error) {
		r := n.newJob(table, req, b)
		err := r.convert(ctx, block, keys)
		return r.finish(piece.Result{}, req.Span.End), err
	})
}

func (r *job) convert(ctx context.Context, block []byte, keys *indexCursor) error {
	text, err := columns.NewDecoder(r.table, r.req.Format).AppendText(piece.SpareFrames.Grow(nil, 0), block, int(r.req.Want.Size.Bytes))
	defer piece.SpareFrames.Put(text)
	if err == nil {
		err = r.pacer.Wait(ctx, pace.Unpacking, len(text))
	}
	if err != nil {
		return err
	}
	r.takeSpares()
	for rest := text; len(rest) > 0; keys.pass(untilRow, nil) {
		key, ok := keys.key()
		n := schema.RowLen(r.req.Format, rest)
		if !ok || n == 0 {
			return errNotOneBlock
		}
		r.noteRow(key, rest[:n])
		rest = rest[n:]
	}
	r.hasher.Add(text)
	return r.endColumns(ctx, len(text), text, nil, func(dst []byte, _ func(int)) []byte { return append(dst, block...) })
}
