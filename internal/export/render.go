package export

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/digest"
	"github.com/quarrytide/tidemark/internal/schema"
)

// blockBytes is how much text makes a block. Smaller ones compress worse, but a changed row spoils less.
const blockBytes = 32 << 10

// tableKeyLen is how much of a key names its table.
var tableKeyLen = len(base.RowKey(0, nil))

// errSurplus stops a scan that could otherwise fill any amount of memory.
var errSurplus = errors.New("the replica holds more bytes than its totals say")

// render scans this node's replica, and appends to b the rows from req.From up to the piece's end
// or the range's. If it can, it answers with edits to the offer instead, or the list that it asks for.
// It never waits for a client or a peer while it holds a scan slot.
func (s *Service) render(ctx context.Context, req request, b *buffer) (res result, err error) {
	table, err := s.tableOf(ctx, req)
	if err != nil {
		return result{}, err
	}
	if offer := &req.Offer; offer.TS != 0 {
		err := s.source.Scan(req.TS, req.Span, func(rows Rows) error {
			if rows.Span() == req.Span {
				offer.Written, offer.Known = rows.Written(offer.TS)
			}
			return nil
		})
		if err != nil {
			return result{}, err
		}
		switch {
		case offer.Known && len(offer.Written) == 0:
			return result{End: req.Span.End, Tally: offer.Tally, Edited: true}, nil
		case offer.List && !offer.quickToLookUp():
			return result{}, nil
		}
	}
	if err := s.scans.Acquire(ctx, 1); err != nil {
		return result{}, err
	}
	defer s.scans.Release(1)
	r := renderer{codec: s.codec, pace: s.pace, table: table, req: req, out: b}
	err = s.source.Scan(req.TS, req.rest(), func(rows Rows) (err error) {
		res, err = r.run(ctx, rows)
		return err
	})
	if errors.Is(err, errSurplus) {
		s.metrics.mismatches.Inc()
	}
	return res, err
}

// rest returns the keys that a replica is asked for.
func (r request) rest() base.Span { return base.Span{Start: r.From, End: r.Span.End} }

// renderer turns rows into frames and their index, for one request.
type renderer struct {
	codec *codec
	pace  paceFunc
	table *schema.Table
	req   request
	out   *buffer

	rows    Rows
	prefix  base.Key // that the index leaves out of keys
	key     []byte   // the last row's
	unpaced int      // bytes that have been searched for changes

	done       tally  // of the rows so far
	text       []byte // those that have not been compressed
	compressed int64  // bytes
}

func (r *renderer) run(ctx context.Context, rows Rows) (res result, err error) {
	defer r.borrowText()()
	r.rows, r.prefix, r.key = rows, r.req.Span.Prefix(), []byte(base.RowKey(r.req.Span.Start.Table(), nil))
	if r.req.Offer.List {
		return r.list(ctx)
	}
	rewind := r.out.mark()
	if r.req.Offer.TS != 0 && rows.Span() == r.req.Span {
		if res, err = r.edit(ctx, r.changes); !errors.Is(err, errAfresh) {
			return r.finish(res, rows.Span().End), err
		}
	}
	rewind()
	r.done, r.text, r.compressed = tally{}, r.text[:0], 0
	r.out.frames, r.out.index = spareFrames.grow(r.out.frames, 0), spareIndexes.grow(r.out.index, 0)
	err = r.render(ctx, rows.Span(), blockBytes)
	return r.finish(result{}, rows.Span().End), err
}

// patch is run for a home, which has no rows but those that a replica has listed. It may fail with errAfresh.
func (r *renderer) patch(ctx context.Context, changes []change) (result, error) {
	defer r.borrowText()()
	res, err := r.edit(ctx, func(context.Context, *indexCursor) ([]change, error) { return changes, nil })
	return r.finish(res, r.req.Span.End), err
}

func (r *renderer) borrowText() (giveBack func()) {
	scratch := spareSlices.Get().(*sliceBuffers)
	scratch.plain = slices.Grow(scratch.plain[:0], blockBytes)
	r.text = scratch.plain
	return func() {
		if cap(r.text) <= 2*sendBytes {
			scratch.plain = r.text
		}
		spareSlices.Put(scratch)
	}
}

func (r *renderer) finish(res result, end base.Key) result {
	res.End, res.Tally, res.Holds = end, r.done, plainContents(r.req.TS, r.compressed)
	return res
}

// render adds the rows of a span. A block ends with the row that takes it to cutAt bytes.
func (r *renderer) render(ctx context.Context, span base.Span, cutAt int) error {
	err := r.rows.Scan(span, func(_ base.Timestamp, row schema.Row) error {
		if r.addRow(row); len(r.text) < cutAt {
			return nil
		}
		return r.endBlock(ctx)
	})
	if err != nil || len(r.text) == 0 {
		return err
	}
	return r.endBlock(ctx)
}

func (r *renderer) addRow(row schema.Row) {
	start := len(r.text)
	r.text = r.table.AppendLine(r.text, r.req.Format, row)
	r.noteRow(r.keyOf(row), r.text[start:])
}

// noteRow adds a row to the index and the totals.
func (r *renderer) noteRow(key, text []byte) {
	size := base.Size{Bytes: int64(len(text)), Checksum: schema.Checksum(text)}
	r.out.index = appendEntry(r.out.index, key, digest.OfRow(text), size)
	r.done.add(tally{1, size})
}

// keyOf returns a row's key as the index has it. It is valid until the next call.
func (r *renderer) keyOf(row schema.Row) []byte {
	r.key = r.table.AppendKey(r.key[:tableKeyLen], row)
	return r.key[len(r.prefix):]
}

func (r *renderer) endBlock(ctx context.Context) error {
	if r.done.Size.Bytes > r.req.Want.Size.Bytes {
		return errSurplus
	}
	start := len(r.out.frames)
	err := r.compress(ctx, r.text)
	r.out.index, r.text = markBlockEnd(r.out.index, len(r.out.frames)-start), r.text[:0]
	return err
}

func (r *renderer) compress(ctx context.Context, plain []byte) error {
	for slice := range slices.Chunk(plain, sliceBytes) {
		r.out.frames, r.compressed = r.codec.appendFrame(r.out.frames, slice), r.compressed+int64(len(slice))
		if err := r.pace(ctx, rendering, len(slice)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) tableOf(ctx context.Context, req request) (*schema.Table, error) {
	id := req.Span.Start.Table()
	v, err := s.source.View()
	if err != nil || v.TableByID(id) == nil {
		if v, err = s.source.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	if table := v.TableByID(id); table != nil {
		return table.Schema, nil
	}
	return nil, fmt.Errorf("table %d has been deleted", id)
}
