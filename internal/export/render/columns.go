package render

import (
	"context"
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	// columnBlockBytes is how much text makes one block of columns. Nearly every piece is shorter, and so is one block.
	columnBlockBytes = 6 << 20
	// A block's worth of text is compressed every sampleStride bytes, to see whether columns are clearly shorter.
	sampleStride = 1 << 20
)

var spareEncoders = sync.Pool{New: func() any { return new(columns.Encoder) }}

// renderColumns is [job.render] for a piece that is wanted as columns. The text is still made, for the totals and the index.
func (r *job) renderColumns(ctx context.Context, span base.Span) error {
	encoder := spareEncoders.Get().(*columns.Encoder)
	defer spareEncoders.Put(encoder)
	encoder.Reset(r.table)
	text, paced := piece.SpareFrames.Grow(nil, min(r.req.Want.Size.Bytes, columnBlockBytes)), 0
	defer func() { piece.SpareFrames.Put(text) }()

	count := func() error {
		bytes := len(text) - paced
		if paced = len(text); r.done.Size.Bytes > r.req.Want.Size.Bytes {
			return errSurplus
		}
		return r.pacer.Wait(ctx, pace.Formatting, bytes)
	}
	endBlock := func() error {
		if err := count(); err != nil {
			return err
		}
		err := r.endColumns(ctx, text, encoder.AppendBlock)
		encoder.Reset(r.table)
		text, paced = text[:0], 0
		return err
	}
	err := r.scan(ctx, span, r.done.Rows, func(_ base.Timestamp, row schema.Row) error {
		start := len(text)
		text = r.table.AppendLine(text, r.req.Format, row)
		r.noteRow(r.keyOf(row), text[start:])
		switch encoder.Add(row); {
		case len(text) >= columnBlockBytes:
			return endBlock()
		case len(text)-paced >= piece.SliceBytes:
			return count()
		}
		return nil
	})
	if err != nil || len(text) == 0 {
		return err
	}
	return endBlock()
}

// appendBlock appends one block of columns, as [columns.Encoder.AppendBlock] does.
type appendBlock func(dst []byte, worked func(bytes int)) []byte

// endColumns adds the block of the rows that were noted last, whose text is given.
func (r *job) endColumns(ctx context.Context, text []byte, block appendBlock) error {
	start := len(r.out.Frames)
	err := r.packBlock(ctx, text, block)
	r.out.Index, r.compressed = markBlockEnd(r.out.Index, len(r.out.Frames)-start), r.compressed+int64(len(text))
	return err
}

// PackLines returns frames that hold a preamble, and then some lines of an export as columns.
func (n *Renderer) PackLines(ctx context.Context, table *schema.Table, format base.Format, preamble []byte, lines [][]byte) (piece.Frames, error) {
	encoder := spareEncoders.Get().(*columns.Encoder)
	defer spareEncoders.Put(encoder)
	encoder.Reset(table)
	r, text, paced := job{codec: n.codec, pacer: n.pacer, out: new(piece.Buffer)}, piece.SpareFrames.Grow(nil, 0), 0
	defer func() { piece.SpareFrames.Put(text) }()
	err := r.compress(ctx, preamble)
	for i := 0; i < len(lines) && err == nil; i++ {
		var row schema.Row
		if row, err = table.ParseLine(format, lines[i]); err != nil {
			break
		}
		encoder.Add(row)
		switch text = append(text, lines[i]...); {
		case len(text) >= columnBlockBytes || i == len(lines)-1:
			err = r.packBlock(ctx, text, encoder.AppendBlock)
			encoder.Reset(table)
			text, paced = text[:0], 0
		case len(text)-paced >= piece.SliceBytes:
			err, paced = n.pacer.Charge(ctx, pace.Rendering, int64(len(text)-paced)), len(text)
		}
	}
	return r.out.Frames, err
}

// packBlock adds some rows to the frames as columns, or as compressed text if that is shorter.
// Text is shorter for a few rows of many columns, and where one column repeats another.
func (r *job) packBlock(ctx context.Context, text []byte, block appendBlock) (err error) {
	unpaced := 0
	worked := func(bytes int) {
		if unpaced += bytes; unpaced >= BlockBytes && err == nil {
			err, unpaced = r.pacer.Charge(ctx, pace.Rendering, int64(unpaced)), 0
		} else {
			r.pacer.GiveWay()
		}
	}
	start := len(r.out.Frames)
	frames := r.out.Frames.Append(len(text), func(dst []byte) []byte { return block(dst, worked) })
	end := len(frames)
	// compress puts slices of the text after the block, and returns how much text that is.
	compress := func(length, stride int) (taken int) {
		frames = frames[:end]
		for at := 0; at < len(text); at += stride {
			slice := text[at:min(at+length, len(text))]
			frames, taken = r.codec.AppendFrame(frames, slice), taken+len(slice)
			worked(len(slice))
		}
		return taken
	}
	if taken := compress(BlockBytes, sampleStride); 4*(end-start)*taken > 3*(len(frames)-end)*len(text) {
		if compress(piece.SliceBytes, piece.SliceBytes); len(frames)-end < end-start {
			frames = slices.Delete(frames, start, end)
			end = len(frames)
		}
	}
	r.out.Frames = frames[:end]
	return err
}
