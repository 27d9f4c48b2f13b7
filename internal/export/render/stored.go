package render

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// The governor slows a storage node's work, but not an export node's. So where an export node has to ask a voter,
// the voter only scans, and sends the rows as they are stored, each after its length as a varint. The export node renders them.

var errBadRows = errors.New("the rows from a replica are cut short")

// copyRows answers a request with stored rows.
func (r *job) copyRows(ctx context.Context) (piece.Result, error) {
	r.out.Rows = piece.SpareFrames.Grow(r.out.Rows, min(r.req.Want.Size.Bytes, piece.MaxBytes/2))
	paced := 0
	count := func() error {
		bytes := len(r.out.Rows) - paced
		paced += bytes
		if int64(paced) > r.req.MaxRowBytes() {
			return errSurplus
		}
		return r.pacer.Wait(ctx, pace.Scanning, bytes)
	}
	err := r.scan(ctx, r.rows.Span(), 0, func(_ base.Timestamp, row schema.Row) error {
		before := len(r.out.Rows)
		r.out.Rows = append(binary.AppendUvarint(r.out.Rows, uint64(len(row))), row...)
		if before/giveWayBytes < len(r.out.Rows)/giveWayBytes {
			r.pacer.GiveWay()
		}
		if len(r.out.Rows)-paced < piece.SliceBytes {
			return nil
		}
		return count()
	})
	if err == nil {
		err = count()
	}
	return piece.Result{End: r.rows.Span().End, Stored: true, RowSum: piece.IndexSum(0, r.out.Rows)}, err
}

// EachRow is [Renderer.Render] for stored rows, but yields them as it scans, each with its version. The caller holds one of [Renderer.Cores], and paces its own work on each row.
func (n *Renderer) EachRow(ctx context.Context, table *schema.Table, req piece.Request, yield func(base.Timestamp, schema.Row) error) (res piece.Result, err error) {
	scanning, room := n.pacer.NewMeter(pace.Scanning), req.MaxRowBytes()
	take := func(version base.Timestamp, row schema.Row) error {
		room -= int64(len(row))
		if room < 0 {
			return errSurplus
		} else if err := scanning.Add(ctx, len(row)); err != nil {
			return err
		}
		return yield(version, row)
	}
	err = n.source.Scan(req.TS, req.Rest(), func(rows Rows) (err error) {
		res, err = withColumns(table, req, rows, func(rows Rows) (piece.Result, error) {
			r := job{Renderer: n, req: req, rows: rows}
			return piece.Result{End: rows.Span().End}, r.scan(ctx, rows.Span(), 0, take)
		})
		return err
	})
	return res, errors.Join(err, scanning.Finish(ctx))
}

// Current is that of its [Source], for rows as a table shows them.
func (n *Renderer) Current(table *schema.Table, span base.Span, follower Follower, read func(segments []base.Extent, rows Rows) error) error {
	return n.source.Current(span, follower, func(segments []base.Extent, stored Rows) error {
		_, err := withColumns(table, piece.Request{}, stored, func(rows Rows) (none piece.Result, _ error) { return none, read(segments, rows) })
		return err
	})
}

// HasTold reports whether this node's replica has told a follower of every write to a span up to an instant.
func (n *Renderer) HasTold(follower Follower, ts base.Timestamp, span base.Span) (told bool) {
	err := n.source.Scan(ts, span, func(rows Rows) error {
		told = rows.Tells(follower)
		return nil
	})
	return told && err == nil
}

// RenderStored turns an answer of stored rows, which it takes out of b, into the answer that the replica would have rendered.
func (n *Renderer) RenderStored(ctx context.Context, req piece.Request, end base.Key, b *piece.Buffer) (piece.Result, error) {
	rows := b.Rows
	b.Rows = nil
	defer piece.SpareFrames.Put(rows)
	table, err := n.tableOf(ctx, req)
	if err != nil {
		return piece.Result{}, err
	}
	return n.RenderRows(ctx, table, req, end, rows, b)
}

// RenderRows answers a request with some stored rows of a table, which are all that there are from req.From up to end.
func (n *Renderer) RenderRows(ctx context.Context, table *schema.Table, req piece.Request, end base.Key, rows []byte, b *piece.Buffer) (piece.Result, error) {
	req.Offer, req.Stored = piece.Offer{}, false
	return n.inSlot(ctx, n.LineFor(req.Want.Size.Bytes), func() (piece.Result, error) {
		return n.newJob(table, req, b).run(ctx, storedRows{span: base.Span{Start: req.From, End: end}, data: rows})
	})
}

// storedRows is a replica's answer as [Rows] that can be scanned whole, which is all that a job without an offer does.
type storedRows struct {
	Rows
	span base.Span
	data []byte
}

func (s storedRows) Span() base.Span { return s.span }

func (s storedRows) Scan(_ base.Span, _ func(int) error, yield func(base.Timestamp, schema.Row) error) error {
	return EachStored(s.data, func(row schema.Row) error { return yield(0, row) })
}

// EachStored yields the stored rows of an answer, and stops at the first error.
func EachStored(data []byte, yield func(schema.Row) error) (err error) {
	for at := 0; at < len(data) && err == nil; {
		length, start := varint(data, at)
		if start > len(data) || length > uint64(len(data)-start) {
			return errBadRows
		}
		at = start + int(length)
		err = yield(data[start:at])
	}
	return err
}
