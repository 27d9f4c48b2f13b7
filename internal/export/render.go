package export

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/schema"
)

// blockBytes is how much text makes a block. Smaller ones compress worse, but a changed row spoils less.
const blockBytes = 32 << 10

// errSurplus stops a scan that could otherwise fill any amount of memory.
var errSurplus = errors.New("the replica holds more bytes than its totals say")

// render scans this node's replica, and appends to b the rows from the start of a span up to its end
// or the range's. It leaves out the offered blocks that are unchanged.
// It never waits for a client or a peer while it holds a scan slot.
func (s *Service) render(ctx context.Context, req request, b *buffer) (res result, err error) {
	table, err := s.tableOf(ctx, req)
	if err != nil {
		return result{}, err
	}
	// A retry reads the store itself, in case the worker is what was wrong.
	if req.Round == 0 {
		if res, done := s.renderInWorker(ctx, table, req, b); done {
			return res, nil
		}
	}
	if err := s.scans.Acquire(ctx, 1); err != nil {
		return result{}, err
	}
	defer s.scans.Release(1)
	r := renderer{codec: s.codec, pace: s.paceRendering, table: table, req: req, out: b}
	err = s.source.Scan(req.TS, req.Span, func(rows Rows) (err error) {
		res, err = r.run(ctx, rows)
		return err
	})
	if errors.Is(err, errSurplus) {
		s.metrics.mismatches.Inc()
	}
	return res, err
}

func (s *Service) paceRendering(ctx context.Context, w work, bytes int) error {
	if w == surveying {
		return s.paceLater(ctx, w, bytes)
	}
	return s.pace(ctx, w, bytes)
}

// renderer turns rows into blocks, for one request.
type renderer struct {
	codec *codec
	pace  paceFunc
	table *schema.Table
	req   request
	out   *buffer

	done tally  // of the blocks in out
	open block  // the one being filled
	text []byte // its rows
}

func (r *renderer) run(ctx context.Context, rows Rows) (res result, err error) {
	scratch := spareSlices.Get().(*sliceBuffers)
	defer spareSlices.Put(scratch)
	r.out.frames, r.text = r.out.frames.withRoom(0), scratch.plain[:0]

	res.End = rows.Span().End
	if res.Unchanged, err = r.compare(ctx, rows); err == nil && res.Unchanged == nil {
		err = r.render(ctx, rows, rows.Span(), blockBytes)
	}
	for i, unchanged := range res.Unchanged {
		// A block may grow before it is cut again, or every insert would leave a splinter.
		if !unchanged && err == nil {
			err = r.render(ctx, rows, r.req.blockSpan(i), 2*blockBytes)
		}
	}
	if cap(r.text) <= 2*sendBytes {
		scratch.plain = r.text
	}
	res.Tally = r.done
	return res, err
}

// render adds the rows of a span. A block ends with the row that takes it to cutAt bytes.
func (r *renderer) render(ctx context.Context, rows Rows, span base.Span, cutAt int) error {
	err := rows.Scan(span, func(_ base.Timestamp, row schema.Row) error {
		if r.open.tally.Rows++; r.open.tally.Rows == 1 {
			r.open.first = base.RowKey(span.Start.Table(), r.table.AppendKey(nil, row))
		}
		if r.text = r.table.AppendLine(r.text, r.req.Format, row); len(r.text) < cutAt {
			return nil
		}
		return r.endBlock(ctx)
	})
	if err != nil {
		return err
	}
	return r.endBlock(ctx)
}

func (r *renderer) endBlock(ctx context.Context) error {
	r.open.tally.Size = base.Size{Bytes: int64(len(r.text)), Checksum: schema.Checksum(r.text)}
	if r.done.add(r.open.tally); r.done.Size.Bytes > r.req.Want.Size.Bytes {
		return errSurplus
	}
	for slice := range slices.Chunk(r.text, sliceBytes) {
		r.out.frames, r.open = r.codec.appendFrame(r.out.frames, slice, r.open), block{}
		if err := r.pace(ctx, rendering, len(slice)); err != nil {
			return err
		}
	}
	r.text = r.text[:0]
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
