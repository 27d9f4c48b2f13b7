package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/export/supply"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/delta"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

var errNotAPiece = base.Errorf(base.BadRequest, "offset and length must be those of one listed piece")

// SendDelta helps a client that has an earlier copy, as package delta describes. It writes the reply
// to a question about the piece from start up to end. It writes nothing if the piece is better fetched whole.
// If has shows that the client has the start of this same reply, that start is left out. announce is told the reply's tag, and how much it is about to write.
//
// It works from the rendering that an [Accept] with the same key would get as columns, but sends rows of no other instant.
// It tells what has changed since another only to a key that could export that one.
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
	if p.isHeader() || len(question) == 0 { // which is how a client of release 0.5 begins, and it then fetches the whole piece
		announce(piece.Tag{}, 0)
		return nil
	}
	var old *File
	if instant, named := delta.InstantIn(question); named {
		old = f.earlier(instant, key)
		if old == nil { // so that no reply is shared with a key that may have it
			question = delta.OutlineQuestion()
		}
	}
	produce := func() (supply.Reply, error) { return f.reply(ctx, p, as, question, old) }
	var reply supply.Reply
	err = abandonable(ctx, func() (err error) {
		reply, err = s.supplier.Reply(ctx, f.request(p, as), question, produce)
		return err
	})
	if err != nil {
		return err
	}
	d.reader.digest = &reply.Digest
	tag, rest := piece.Tag{Bytes: int64(len(reply.Body)), Sum: uint32(xxh3.Hash(reply.Body))}, reply.Body
	if has.Of == tag {
		rest = rest[has.Bytes:]
	}
	announce(tag, len(rest))
	if err := d.write(ctx, rest); err != nil {
		return err
	}
	if delta.HasCells(question, reply.Body) {
		d.countSent(end - start)
	}
	if end < f.Size() {
		f.renderAhead(ctx, end, as)
	}
	return nil
}

// reply answers a question. old is the instant that it names, if any.
func (f *File) reply(ctx context.Context, p filePiece, as form, question []byte, old *File) (r supply.Reply, err error) {
	answer := func(p *delta.Piece) ([]byte, error) { return p.Reply(question) }
	if old != nil {
		if err := f.service.histories.Acquire(ctx, 1); err != nil {
			return r, err
		}
		defer f.service.histories.Release(1)
		earlier, err := old.appendAround(ctx, piece.SpareFrames.Grow(nil, 0), p, as)
		defer piece.SpareFrames.Put(earlier)
		question = delta.OutlineQuestion() // which is all that a client needs
		if err == nil {
			answer = func(p *delta.Piece) ([]byte, error) { return p.ReplyFrom(bytes.NewReader(earlier)) }
		}
	}
	var refusal error // an error that a retry would only repeat
	err = f.retry(ctx, func(round int) error {
		return f.withText(ctx, p, as, round, func(open *openPiece) (more bool) {
			r.Digest = open.holds.Digest
			r.Body, refusal = f.compare(ctx, open, answer)
			return len(r.Body) > 0 && !delta.HasCells(question, r.Body)
		})
	})
	return r, errors.Join(err, refusal)
}

// withText gathers a piece's text, and calls use, which says whether that will soon be needed again. Only a few calls work on it at once.
func (f *File) withText(ctx context.Context, p filePiece, as form, round int, use func(*openPiece) (more bool)) (err error) {
	s, id, more := f.service, openID{f.id, p.Span.Start, p.Span.End, as}, false
	open := cmp.Or(s.opened.take(id), new(openPiece))
	defer func() { s.opened.put(id, open, more) }()
	var b *piece.Buffer
	if open.text == nil {
		if b, err = s.reading.Get(ctx); err != nil {
			return err
		}
		defer b.Release()
		got, err := f.load(ctx, p, as, round, b, false)
		if err != nil {
			return err
		}
		open.holds = got.Holds
	}
	if err := s.comparisons.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.comparisons.Release(1)
	if open.text == nil {
		if open.text, err = f.decode(ctx, b.Frames, open.holds.Shape); err != nil {
			return err
		}
	}
	more = use(open)
	return nil
}

func (f *File) decode(ctx context.Context, frames piece.Frames, shape patch.Shape) ([]byte, error) {
	s := f.service
	if err := s.pacer.Wait(ctx, pace.Unpacking, int(shape.Total)); err != nil {
		return nil, err
	}
	blocks := columns.NewDecoder(f.table, f.id.format).WithWatcher(func([]byte, int, []int) { s.pacer.GiveWay() })
	text, err := s.codec.AppendText(piece.SpareFrames.Grow(nil, shape.Total), frames, shape.Total, blocks)
	if err != nil || !shape.Patched() {
		return text, err
	}
	defer piece.SpareFrames.Put(text)
	return patch.Resolve(piece.SpareFrames.Grow(nil, 0), text, shape.Base)
}

var spareEncoders memory.Shelf[columns.Encoder]

// compare answers a question about a piece's text. It returns nothing if the whole piece is the better answer or the only one.
func (f *File) compare(ctx context.Context, open *openPiece, answer func(*delta.Piece) ([]byte, error)) (body []byte, ended error) {
	const giveWayBytes = 8 << 10
	pacer, unpaced, encoder := f.service.pacer, 0, spareEncoders.Get()
	wholeBytes := int(open.holds.Tag.Bytes)
	worked := func(bytes int) {
		unpaced += bytes
		if unpaced >= render.BlockBytes && ended == nil {
			ended, unpaced = pacer.Charge(ctx, pace.Rendering, int64(unpaced)), 0
		} else if unpaced%giveWayBytes < bytes {
			pacer.GiveWay()
		}
	}
	err := contain.Call(func() (err error) {
		if open.rows == nil {
			open.rows = delta.NewLayout(f.table, f.id.format).NewPiece(open.text, wholeBytes)
		}
		body, err = answer(open.rows.WorkWith(encoder, worked))
		spareEncoders.Put(encoder)
		return err
	})
	switch {
	case errors.Is(err, delta.ErrMalformed):
		return nil, base.Errorf(base.BadRequest, "%v", err)
	case err != nil:
		f.service.log.Warn("a piece could not be compared with an earlier copy, and is sent whole", "table", f.table.Definition().Name, "error", err)
		return nil, ended
	case len(body) > min(wholeBytes, delta.MaxReplyBytes):
		return nil, ended
	}
	return body, ended
}
