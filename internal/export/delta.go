package export

import (
	"context"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/delta"
	"github.com/quarrytide/tidemark/internal/format/patch"
)

var errNotAPiece = base.Errorf(base.BadRequest, "offset and length must be those of one listed piece")

// SendDelta helps a client that has an earlier copy, as package delta describes. If question is empty it writes the outline of
// the piece from start up to end, and otherwise the frames of the answer. It writes nothing if the piece is better fetched whole.
// If has shows that the client has the start of this same reply, that start is left out. announce is told the reply's tag, and how much it is about to write.
//
// It works from the rendering that a [Consent] with the same key would get as columns, but sends rows of no other instant.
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
	var q delta.Question
	if len(question) > 0 {
		if _, err := q.UnmarshalMsg(question); err != nil {
			return r, base.Errorf(base.BadRequest, "%v: %v", delta.ErrMalformed, err)
		}
	}
	var refusal error // an error that a retry would only repeat
	err = f.retry(ctx, func(round int) error {
		return f.withText(ctx, p, as, round, func(text []byte, holds piece.Contents) {
			if r.digest = holds.Digest; len(question) == 0 {
				r.body, refusal = f.outline(text, holds.Tag.Bytes)
			} else {
				r.body, refusal = f.answer(ctx, text, q)
			}
			if int64(len(r.body)) > min(holds.Tag.Bytes, delta.MaxMessageBytes) {
				r.body = nil
			}
		})
	})
	if errors.Is(refusal, delta.ErrMalformed) {
		return r, base.Errorf(base.BadRequest, "%v", refusal)
	}
	return r, errors.Join(err, refusal)
}

// withText makes one attempt to call use with a piece's text. Only a few calls have a text in memory at once.
func (f *File) withText(ctx context.Context, p filePiece, as form, round int, use func(text []byte, holds piece.Contents)) error {
	s := f.service
	b, err := f.pool().Get(ctx)
	if err != nil {
		return err
	}
	defer b.Release()
	got, err := f.load(ctx, p, as, round, b, false)
	if err != nil {
		return err
	}
	if err := s.comparisons.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.comparisons.Release(1)
	shape := got.Holds.Shape
	if err := s.pacer.Wait(ctx, pace.Unpacking, int(shape.Total)); err != nil {
		return err
	}
	text, err := s.codec.AppendText(piece.SpareFrames.Grow(nil, shape.Total), b.Frames, shape.Total, columns.NewDecoder(f.table, f.id.format))
	if err == nil && shape.Patched() {
		defer piece.SpareFrames.Put(text)
		text, err = patch.Resolve(piece.SpareFrames.Grow(nil, 0), text, shape.Base)
	}
	if err != nil {
		return err
	}
	defer piece.SpareFrames.Put(text)
	use(text, got.Holds)
	return nil
}

func (f *File) outline(text []byte, wholeBytes int64) ([]byte, error) {
	o, err := delta.NewOutline(f.table, f.id.format, text, wholeBytes)
	if err != nil {
		return nil, err
	}
	return o.MarshalMsg(nil)
}

// answer returns frames: the bitmaps as text, and then the rows as columns.
func (f *File) answer(ctx context.Context, text []byte, q delta.Question) ([]byte, error) {
	bitmaps, lines, err := delta.Answer(f.id.format, text, q)
	if err != nil {
		return nil, err
	}
	return f.service.renderer.PackLines(ctx, f.table, f.id.format, bitmaps, lines)
}
