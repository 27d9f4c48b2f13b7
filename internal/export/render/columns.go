package render

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	// columnBlockBytes is how much text makes one block of columns. Nearly every piece is shorter, and so is one block.
	columnBlockBytes = 6 << 20
	// BlockBytes of a block's text are compressed, in samples of this length, to see whether columns are clearly shorter.
	sampleBytes = BlockBytes / 2
)

// renderColumns is [job.render] for a piece that is wanted as columns. Each row's text is still made, for the totals and the index.
// Only samples of it are kept, since megabytes of text would push the columns out of the processor's cache.
func (r *job) renderColumns(ctx context.Context, span base.Span, encoder *columns.Encoder) error {
	b := openBlock{job: r, encoder: encoder}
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
	before           digest.TextHasher // has the text of the earlier blocks

	// These are of the batch, which is the rows that have no text yet.
	keys                   []byte
	keyEnds                []int
	storedBytes, batchRows int
}

func (b *openBlock) begin() {
	b.encoder.Reset(b.table)
	b.printer, b.text, b.textBytes, b.paced = b.encoder.Printer(b.req.Format), b.text[:0], 0, 0
	b.before = b.hasher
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
	b.paced = b.textBytes
	if b.done.Size.Bytes > b.req.Want.Size.Bytes {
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
	return b.endColumns(ctx, b.textBytes, b.text, &textCheck{b.encoder, b.before, b.hasher.Sum(0)}, b.encoder.AppendBlock)
}

// endColumns adds the block of the rows that were noted last.
func (r *job) endColumns(ctx context.Context, textBytes int, sample []byte, check *textCheck, block appendBlock) error {
	start := len(r.out.Frames)
	err := r.packBlock(ctx, textBytes, sample, check, block)
	r.out.Index, r.compressed = markBlockEnd(r.out.Index, len(r.out.Frames)-start), r.compressed+int64(textBytes)
	return err
}
