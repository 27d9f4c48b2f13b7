package render

// Columns only save bytes, and text may stand wherever they do. So no fault of the encoder's may keep rows from a partner:
// if it panics, or its block does not give the rows back, they are sent as text.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

var errOtherText = fmt.Errorf("%w: it does not give the text of its rows", columns.ErrMalformed)

var spareEncoders memory.Shelf[columns.Encoder]

// packOr lends pack an encoder. If the encoder fails it, packOr takes back what it has added to the buffer, and calls asText.
func (r *job) packOr(pack func(*columns.Encoder) error, asText func() error) error {
	encoder, rewind := spareEncoders.Get(), r.out.Mark()
	encoder.Reset(r.table)
	err := contain.Call(func() error { return pack(encoder) })
	if _, panicked := errors.AsType[*contain.PanicError](err); !panicked && !errors.Is(err, columns.ErrMalformed) {
		spareEncoders.Put(encoder)
		return err
	}
	r.log.Error("rows could not be packed as columns, and are sent as text", "table", r.table.Definition().Name, "error", err)
	rewind()
	return asText()
}

// IsOneBlock reports whether some frames are a single block of columns.
func IsOneBlock(frames piece.Frames) bool {
	if len(frames) == 0 {
		return false
	}
	block, _, rest := frames.Cut()
	return len(rest) == 0 && block[0] == columns.Mark
}

// appendBlock appends one block of columns, as [columns.Encoder.AppendBlock] does.
type appendBlock func(dst []byte, worked func(bytes int)) []byte

// textCheck is what a block must give: the text that takes a hasher to a sum.
type textCheck struct {
	encoder *columns.Encoder // that made the block
	hasher  digest.TextHasher
	want    digest.Hash
}

func (c *textCheck) verify(d *columns.Decoder, block []byte, textBytes int, giveWay func()) error {
	err := c.encoder.EachBatch(d, block, textBytes, func(lines []byte) {
		c.hasher.Add(lines)
		giveWay()
	})
	if err == nil && c.hasher.Sum(0) != c.want {
		return errOtherText
	}
	return err
}

// packBlock adds some rows to the frames as columns, or as compressed text if that is shorter.
// Text is shorter for a few rows of many columns, and where one column repeats another. sample is some of that text.
// check is nil if the block is checked elsewhere.
func (r *job) packBlock(ctx context.Context, textBytes int, sample []byte, check *textCheck, block appendBlock) (err error) {
	unpaced := 0
	worked := func(bytes int) {
		unpaced += bytes
		if unpaced >= BlockBytes && err == nil {
			err, unpaced = r.pacer.Charge(ctx, pace.Rendering, int64(unpaced)), 0
		} else {
			r.pacer.GiveWay()
		}
	}
	if r.spoil != nil {
		block = r.spoil(block)
	}
	start, decoder := len(r.out.Frames), columns.NewDecoder(r.table, r.req.Format)
	frames := r.out.Frames.Append(textBytes, func(dst []byte) []byte { return block(dst, worked) })
	packed, _, _ := frames[start:].Cut()
	if check != nil && err == nil {
		if err := check.verify(decoder, packed, textBytes, r.pacer.GiveWay); err != nil {
			return err
		}
	}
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
	if 4*(end-start)*len(sample) > 3*compress(sample)*textBytes {
		text, failure := decoder.AppendText(piece.SpareFrames.Grow(nil, 0), packed, textBytes)
		defer piece.SpareFrames.Put(text)
		worked(len(text) / 4)
		if failure == nil && compress(text) < end-start {
			frames = slices.Delete(frames, start, end)
			end = len(frames)
		}
	}
	r.out.Frames = frames[:end]
	return err
}
