package cache

import (
	"context"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/patch"
)

// Select puts some frames of a sorted batch into b: those that pick chooses by its index. It reports false if the batch is not cached, or is not sound.
// pick may keep the index. It is not read again if it is passed as known.
func (c *Cache) Select(ctx context.Context, req piece.Request, known []byte, b *piece.Buffer, pick func(index []byte) (patch.Layout, error)) (found bool, err error) {
	e := c.exact(req)
	if e == nil {
		return false, nil
	}
	isIndex := func() bool {
		return int64(len(known)) == e.indexLayout.Len() && piece.IndexSum(0, known) == e.index.Sum
	}
	if !isIndex() {
		if known, err = e.file.read(ctx, nil, e.indexLayout, c.disk); err == nil && !isIndex() {
			err = piece.ErrDamaged
		}
	}
	if b.Frames = b.Frames[:0]; err == nil {
		var chosen patch.Layout
		if chosen, err = pick(known); err != nil || len(chosen) == 0 {
			return true, err
		}
		// A sorted batch is never edited, so its frames begin its file.
		b.Frames, err = e.file.readFrames(ctx, piece.SpareFrames.Grow(b.Frames, chosen.Len()), chosen, c.disk)
	}
	if err == nil {
		err = b.Frames.Check(b.Frames.PlainLen())
	}
	if err != nil {
		c.dropUnreadable(ctx, e, err)
	}
	return err == nil, context.Cause(ctx)
}
