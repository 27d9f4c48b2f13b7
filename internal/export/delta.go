package export

import (
	"context"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/delta"
	"github.com/quarrytide/tidemark/internal/format/patch"
)

var errNotAPiece = base.Errorf(base.BadRequest, "offset and length must be those of one listed piece")

// SendDelta helps a client that has an earlier copy, as package delta describes. If question is empty it writes the outline of
// the piece from start up to end, and otherwise the frames of the answer. It writes nothing if the piece is better fetched whole.
// If has shows that the client has the start of this same reply, that start is left out. announce is told the reply's tag, and how much it is about to write.
//
// It works from the rendering that an [Accept] with the same key would get as columns, but sends rows of no other instant.
func (f *File) SendDelta(
	ctx context.Context, client Client, start, end int64, key meta.KeyID, question []byte, has piece.Progress, announce func(tag piece.Tag, bytes int),
) error {
	s := f.service
	s.metrics.Downloads.Inc()
	defer s.metrics.Downloads.Dec()
	if start == end {
		return errNotAPiece
	}
	d := f.startDownload(ctx, client, start, end, true)
	defer d.close()
	ctx, as := d.watch.ctx, form{s.entitled.of(key), true}

	p, err := f.awaitPiece(ctx, start)
	if err != nil {
		return err
	} else if p.start != start || p.end != end {
		return errNotAPiece
	}
	produce := func() (reply, error) { return f.reply(ctx, p, as, question) }
	var reply reply
	err = abandonable(ctx, func() (err error) {
		reply, err = s.replies.get(ctx, replyID{f.id, p.start, xxh3.Hash128(question)}, produce)
		return err
	})
	if err != nil {
		return err
	}
	d.reader.digest = &reply.digest
	tag, rest := piece.Tag{Bytes: int64(len(reply.body)), Sum: uint32(xxh3.Hash(reply.body))}, reply.body
	if has.Of == tag {
		rest = rest[has.Bytes:]
	}
	announce(tag, len(rest))
	if err := d.write(ctx, rest); err != nil {
		return err
	}
	if len(question) > 0 && len(reply.body) > 0 {
		d.countSent(end - start)
	}
	if end < f.Size() {
		f.renderAhead(ctx, end, as)
	}
	return nil
}

func (f *File) reply(ctx context.Context, p filePiece, as form, question []byte) (r reply, err error) {
	if p.isHeader() {
		return r, nil
	}
	c := comparison{file: f, piece: p, form: as}
	if len(question) > 0 {
		c.question = new(delta.Question)
		if _, err := c.question.UnmarshalMsg(question); err != nil {
			return r, base.Errorf(base.BadRequest, "%v: %v", delta.ErrMalformed, err)
		}
	}
	var refusal error // an error that a retry would only repeat
	err = f.retry(ctx, func(round int) error {
		return c.attempt(ctx, round, func(c comparison) {
			r.digest = c.holds.Digest
			r.body, refusal = c.reply(ctx)
			if int64(len(r.body)) > min(c.holds.Tag.Bytes, delta.MaxMessageBytes) {
				r.body = nil
			}
		})
	})
	if errors.Is(refusal, delta.ErrMalformed) {
		return r, base.Errorf(base.BadRequest, "%v", refusal)
	}
	return r, errors.Join(err, refusal)
}

// comparison makes one reply. At a piece's home it needs only the index, and the block of columns to take rows from.
// It decodes the text of a piece that is borrowed, or is not one block.
type comparison struct {
	file     *File
	piece    filePiece
	form     form
	question *delta.Question // nil for an outline

	holds   piece.Contents
	summary delta.Summary // zero until it is known
	frames  piece.Frames  // nil if the summary is enough
	text    []byte        // nil unless it is needed
}

// attempt gathers what the reply needs, and then calls use. Only a few calls work on that at once.
func (c comparison) attempt(ctx context.Context, round int, use func(comparison)) error {
	f, s := c.file, c.file.service
	b, err := f.service.reading.Get(ctx)
	if err != nil {
		return err
	}
	defer b.Release()
	got, err := f.load(ctx, c.piece, c.form, round, b, true)
	if err != nil {
		return err
	}
	c.frames = b.Frames
	if got.Left() {
		spare := new(piece.Buffer) // b may share its memory with the cache by now
		defer spare.Recycle()
		if index, ok := got.Index(ctx, spare); ok {
			if summary, err := render.Summarize(c.piece.Span, spare.Index, index, c.piece.Totals.Rows); err == nil {
				c.summary = summary
			}
		}
		if c.question != nil || c.summary.Hashes == nil {
			if got, err = f.load(ctx, c.piece, c.form, round, spare, false); err != nil {
				return err
			}
		}
		c.frames = spare.Frames
	}
	if err := s.comparisons.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.comparisons.Release(1)
	c.holds = got.Holds
	if c.summary.Hashes == nil || c.question != nil && !render.IsOneBlock(c.frames) {
		if c.text, err = c.decode(ctx); err != nil {
			return err
		}
		defer piece.SpareFrames.Put(c.text)
	}
	use(c)
	return nil
}

func (c comparison) decode(ctx context.Context) ([]byte, error) {
	f, s, shape := c.file, c.file.service, c.holds.Shape
	if err := s.pacer.Wait(ctx, pace.Unpacking, int(shape.Total)); err != nil {
		return nil, err
	}
	text, err := s.codec.AppendText(piece.SpareFrames.Grow(nil, shape.Total), c.frames, shape.Total, columns.NewDecoder(f.table, f.id.format))
	if err != nil || !shape.Patched() {
		return text, err
	}
	defer piece.SpareFrames.Put(text)
	return patch.Resolve(piece.SpareFrames.Grow(nil, 0), text, shape.Base)
}

// reply returns the outline, or else frames: the answer's bitmaps as text, and then its rows as columns.
func (c comparison) reply(ctx context.Context) (_ []byte, err error) {
	f, renderer := c.file, c.file.service.renderer
	if c.summary.Hashes == nil {
		if c.summary, err = delta.Summarize(f.table, f.id.format, c.text); err != nil {
			return nil, err
		}
	}
	if c.question == nil {
		outline := c.summary.Outline(c.holds.Tag.Bytes)
		return outline.MarshalMsg(nil)
	}
	bitmaps, rows, err := c.summary.Answer(*c.question)
	switch {
	case err != nil:
		return nil, err
	case c.text != nil:
		return renderer.PackLines(ctx, f.table, f.id.format, bitmaps, c.summary.Lines(c.text, rows))
	}
	return renderer.PackRows(ctx, f.table, f.id.format, bitmaps, c.frames, rows, c.summary.Len(rows))
}
