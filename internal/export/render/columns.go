package render

import (
	"context"
	"errors"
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
	// BlockBytes of a block's text are compressed, in samples of this length, to see whether columns are clearly shorter.
	sampleBytes = BlockBytes / 2
)

var spareEncoders = sync.Pool{New: func() any { return new(columns.Encoder) }}

// renderColumns is [job.render] for a piece that is wanted as columns. Each row's text is still made, for the totals and the index.
// Only samples of it are kept, since megabytes of text would push the columns out of the processor's cache.
func (r *job) renderColumns(ctx context.Context, span base.Span) error {
	b := openBlock{job: r, encoder: spareEncoders.Get().(*columns.Encoder)}
	defer spareEncoders.Put(b.encoder)
	b.begin()
	err := r.scan(ctx, span, r.done.Rows, func(_ base.Timestamp, row schema.Row) error {
		b.encoder.Add(row)
		b.keys = append(b.keys, r.keyOf(row)...)
		b.keyEnds, b.storedBytes = append(b.keyEnds, len(b.keys)), b.storedBytes+len(row)
		if len(b.keyEnds) < b.batchRows && b.storedBytes < giveWayBytes {
			return nil
		}
		if err := b.noteBatch(ctx); err != nil || b.textBytes < columnBlockBytes {
			return err
		}
		return b.end(ctx)
	})
	if err == nil {
		err = b.noteBatch(ctx)
	}
	if err != nil || b.textBytes == 0 {
		return err
	}
	return b.end(ctx)
}

// openBlock is a block of columns that still takes rows.
type openBlock struct {
	*job
	encoder          *columns.Encoder
	printer          *columns.Printer
	textBytes, paced int

	// These are of the batch, which is the rows that have no text yet.
	keys                   []byte
	keyEnds                []int
	storedBytes, batchRows int
}

func (b *openBlock) begin() {
	b.encoder.Reset(b.table)
	b.printer, b.text, b.textBytes, b.paced = b.encoder.Printer(b.req.Format), b.text[:0], 0, 0
}

// noteBatch adds the batch to the index and the totals.
func (b *openBlock) noteBatch(ctx context.Context) error {
	sampled := len(b.text)
	text, ends := b.printer.AppendText(b.text)
	start, keyStart := sampled, 0
	for i, end := range ends {
		b.noteRow(b.keys[keyStart:b.keyEnds[i]], text[start:end])
		start, keyStart = end, b.keyEnds[i]
	}
	b.hasher.Add(text[sampled:])
	b.text, b.textBytes = text, b.textBytes+len(text)-sampled
	if sampled >= BlockBytes || sampled >= sampleBytes && int64(b.textBytes) < min(b.req.Want.Size.Bytes, columnBlockBytes)/2 {
		b.text = text[:sampled]
	}
	b.keys, b.keyEnds, b.storedBytes, b.batchRows = b.keys[:0], b.keyEnds[:0], 0, columns.BatchRows(len(ends), len(text)-sampled)
	if b.textBytes-b.paced < piece.SliceBytes {
		return nil
	}
	return b.pace(ctx)
}

func (b *openBlock) pace(ctx context.Context) error {
	bytes := b.textBytes - b.paced
	if b.paced = b.textBytes; b.done.Size.Bytes > b.req.Want.Size.Bytes {
		return errSurplus
	}
	return b.pacer.Wait(ctx, pace.Formatting, bytes)
}

// end packs the block, and begins another.
func (b *openBlock) end(ctx context.Context) error {
	if err := b.pace(ctx); err != nil {
		return err
	}
	defer b.begin()
	return b.endColumns(ctx, b.textBytes, b.text, b.encoder.AppendBlock)
}

// appendBlock appends one block of columns, as [columns.Encoder.AppendBlock] does.
type appendBlock func(dst []byte, worked func(bytes int)) []byte

// endColumns adds the block of the rows that were noted last.
func (r *job) endColumns(ctx context.Context, textBytes int, sample []byte, block appendBlock) error {
	start := len(r.out.Frames)
	err := r.packBlock(ctx, textBytes, sample, block)
	r.out.Index, r.compressed = markBlockEnd(r.out.Index, len(r.out.Frames)-start), r.compressed+int64(textBytes)
	return err
}

// PackLines returns frames that hold a preamble, and then some lines of an export as columns.
func (n *Renderer) PackLines(ctx context.Context, table *schema.Table, format base.Format, preamble []byte, lines [][]byte) (piece.Frames, error) {
	encoder := spareEncoders.Get().(*columns.Encoder)
	defer spareEncoders.Put(encoder)
	encoder.Reset(table)
	r, text, paced := job{codec: n.codec, pacer: n.pacer, table: table, req: piece.Request{Format: format}, out: new(piece.Buffer)}, piece.SpareFrames.Grow(nil, 0), 0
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
			err = r.packBlock(ctx, len(text), text, encoder.AppendBlock)
			encoder.Reset(table)
			text, paced = text[:0], 0
		case len(text)-paced >= piece.SliceBytes:
			err, paced = n.pacer.Charge(ctx, pace.Rendering, int64(len(text)-paced)), len(text)
		}
	}
	return r.out.Frames, err
}

// IsOneBlock reports whether some frames are a single block of columns.
func IsOneBlock(frames piece.Frames) bool {
	if len(frames) == 0 {
		return false
	}
	block, _, rest := frames.Cut()
	return len(rest) == 0 && block[0] == columns.Mark
}

// PackRows is [Renderer.PackLines] for some rows of frames that are one block. They are given by their numbers, and have textBytes.
func (n *Renderer) PackRows(
	ctx context.Context, table *schema.Table, format base.Format, preamble []byte, from piece.Frames, rows []int, textBytes int,
) (piece.Frames, error) {
	encoder := spareEncoders.Get().(*columns.Encoder)
	defer spareEncoders.Put(encoder)
	encoder.Reset(table)
	r := job{codec: n.codec, pacer: n.pacer, table: table, req: piece.Request{Format: format}, out: new(piece.Buffer)}
	if err := r.compress(ctx, preamble); err != nil || len(rows) == 0 {
		return r.out.Frames, err
	}
	block, blockText, _ := from.Cut()
	r.out.Frames = slices.Grow(r.out.Frames, int(3*int64(len(block))*int64(textBytes)/(2*blockText))) // fewer rows compress less well
	var malformed error
	err := r.packBlock(ctx, textBytes, nil, func(dst []byte, worked func(int)) []byte {
		dst, malformed = encoder.AppendPicked(dst, block, int(blockText), rows, worked)
		return dst
	})
	return r.out.Frames, errors.Join(err, malformed)
}

// packBlock adds some rows to the frames as columns, or as compressed text if that is shorter.
// Text is shorter for a few rows of many columns, and where one column repeats another. sample is some of that text, or nil if columns are known to suit such rows.
func (r *job) packBlock(ctx context.Context, textBytes int, sample []byte, block appendBlock) (err error) {
	unpaced := 0
	worked := func(bytes int) {
		if unpaced += bytes; unpaced >= BlockBytes && err == nil {
			err, unpaced = r.pacer.Charge(ctx, pace.Rendering, int64(unpaced)), 0
		} else {
			r.pacer.GiveWay()
		}
	}
	start := len(r.out.Frames)
	frames := r.out.Frames.Append(textBytes, func(dst []byte) []byte { return block(dst, worked) })
	end, sample := len(frames), sample[:min(len(sample), BlockBytes)]
	// compress puts text after the block, and returns how long that is.
	compress := func(text []byte) int {
		frames = frames[:end]
		for slice := range slices.Chunk(text, piece.SliceBytes) {
			frames = r.codec.AppendFrame(frames, slice)
			worked(len(slice))
		}
		return len(frames) - end
	}
	if sample == nil && textBytes <= piece.SliceBytes || 4*(end-start)*len(sample) > 3*compress(sample)*textBytes {
		packed, _, _ := frames[start:].Cut()
		text, failure := columns.NewDecoder(r.table, r.req.Format).AppendText(piece.SpareFrames.Grow(nil, 0), packed, textBytes)
		defer piece.SpareFrames.Put(text)
		if worked(len(text) / 4); failure == nil && compress(text) < end-start {
			frames = slices.Delete(frames, start, end)
			end = len(frames)
		}
	}
	r.out.Frames = frames[:end]
	return err
}
