package supply

import (
	"context"
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/export/standing"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

var errFoldMismatch = errors.New("with the replica's changes, its rows do not match their totals")

// fileWith returns the one of some files that has all of a piece's keys, if the piece's totals can check it.
func fileWith(files []*standing.File, p base.Extent) *standing.File {
	for _, f := range files {
		if overlap(f.Span, p.Span) == p.Span && f.Kind.Revision == p.Revision {
			return f
		}
	}
	return nil
}

func (s *Supplier) standingBins(ctx context.Context, f *standing.File, q standing.Query) (piece.Frames, error) {
	frames, err := s.standing.Bins(f, q)
	if err != nil {
		return nil, err
	}
	return frames, s.pacer.WaitBatched(ctx, pace.FromCache, len(frames))
}

// folder makes a sorted batch that inherits from a file of the standing copy whatever rows have not changed.
type folder struct {
	*Supplier
	onto    *standing.File // nil if there is none
	ledger  standing.Ledger
	table   *schema.Table
	builder *sorted.Builder
	add     func(schema.Row) error // to that
}

func (s *Supplier) newFolder(onto *standing.File, table *schema.Table, builder *sorted.Builder, add func(schema.Row) error) (_ *folder, err error) {
	f := &folder{Supplier: s, onto: onto, table: table, builder: builder, add: add}
	if onto != nil {
		f.ledger, err = s.standing.Ledger(onto)
	}
	return f, err
}

// versionScan is a [rangeScan] of this node's replica, which tells each row's version.
type versionScan func(ctx context.Context, req piece.Request, yield func(base.Timestamp, schema.Row) error) (piece.Result, error)

// fold adds the batch's next piece. It reports false, and adds nothing, unless there is a file and this node has the instant.
// If the rows do not match their totals, it cannot tell whether the file or the replica is wrong. It discards the file, so that the replica is checked alone.
func (f *folder) fold(ctx context.Context, scan versionScan, req piece.Request) (folded bool, _ error) {
	if f.onto == nil {
		return false, nil
	}
	var key []byte
	had, inherited, add := f.builder.Len(), 0, tallying(f.table, req.Format, &req.Done, f.add)
	take := func(version base.Timestamp, row schema.Row) error {
		key = f.table.AppendKey(key[:0], row)
		number, size, found := f.ledger.Find(key, version)
		if !found {
			return add(row)
		}
		f.builder.Inherit(number)
		req.Done.Add(piece.Tally{Rows: 1, Size: size})
		inherited += len(row)
		return nil
	}
	for req.Unfinished() {
		part, err := scan(ctx, req, take)
		if err != nil {
			f.logPanic(err)
			f.builder.Truncate(had)
			return false, context.Cause(ctx)
		}
		req.From = part.End
	}
	if req.Done != req.Want {
		return false, f.standing.Discard(f.onto, errFoldMismatch)
	}
	f.metrics.Inherited.Add(float64(inherited))
	return true, nil
}
