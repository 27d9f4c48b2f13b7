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

// mostFoldedBytes bounds the rows of an instant that a file may lack, unless half of its own are more, and so the memory in which they are sorted.
const mostFoldedBytes = 2 * sorted.BatchBytes

var (
	errFoldMismatch = errors.New("with the replica's changes, its rows do not match their totals")
	errOutdated     = errors.New("too many of its rows have changed")
)

// fileWith returns the one of some files that has all of a piece's keys, if the piece's totals can check it.
// A file that is newer than the instant has no log for that, and would have the batches that are cached for it sorted again.
func fileWith(files []*standing.File, ts base.Timestamp, p base.Extent) *standing.File {
	for _, f := range files {
		if overlap(f.Span, p.Span) == p.Span && f.Kind.Revision == p.Revision && f.Newest <= ts {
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
	onto     *standing.File // nil if there is none
	table    *schema.Table
	builder  *sorted.Builder
	add      func(schema.Row) error // to that
	scan     versionScan
	takeCore func() error

	ledger  standing.Ledger
	writes  *standing.Log // nil unless it has given the changes
	changes standing.Changes
	added   int // bytes
}

// versionScan is a [rangeScan] of this node's replica, which tells each row's version.
type versionScan func(ctx context.Context, req piece.Request, yield func(base.Timestamp, schema.Row) error) (piece.Result, error)

// open reads the file's ledger into room, and its log if that has all writes to a span up to an instant.
func (f *folder) open(ts base.Timestamp, span base.Span, room *standing.Room) (err error) {
	if f.onto == nil {
		return nil
	}
	log := f.onto.Log()
	logged := log != nil && f.renderer.HasTold(log, ts, span)
	if err := f.takeCore(); err != nil {
		return err
	}
	if logged {
		f.changes, logged = log.Changes(ts, room)
	}
	if logged {
		f.writes = log
	}
	f.ledger, err = f.standing.Ledger(f.onto, room)
	return err
}

// fold adds the batch's next piece. It reports false, and adds nothing, unless there is a file and this node has the instant.
// If the rows do not match their totals, it cannot tell what is wrong. It does without the log, and then without the file, so that the replica is checked alone.
func (f *folder) fold(ctx context.Context, req piece.Request) (folded bool, _ error) {
	if f.onto == nil {
		return false, nil
	}
	had, ledger, added := f.builder.Len(), f.ledger, f.added
	inherited, err := f.merge(ctx, req)
	if f.writes != nil && errors.Is(err, errFoldMismatch) {
		f.log.Warn("a log of the standing copy is of no use, and will be made again", "ts", req.TS, "error", err)
		f.writes.End()
		f.builder.Truncate(had)
		f.writes, f.ledger, f.added = nil, ledger, added
		inherited, err = f.merge(ctx, req)
	}
	switch {
	case errors.Is(err, errFoldMismatch) || errors.Is(err, errOutdated):
		return false, f.standing.Discard(f.onto, err)
	case err != nil:
		f.logPanic(err)
		f.builder.Truncate(had)
		return false, context.Cause(ctx)
	}
	f.metrics.Inherited.Add(float64(inherited))
	return true, f.pacer.Charge(ctx, pace.Inheriting, req.Want.Rows)
}

// merge adds a piece's rows, whose changes it takes from the log or else from a scan. It returns the length of the others as CSV.
func (f *folder) merge(ctx context.Context, req piece.Request) (inherited int64, err error) {
	add := tallying(f.table, req.Format, &req.Done, func(row schema.Row) error {
		f.added += len(row)
		if int64(f.added) > max(mostFoldedBytes, f.onto.RowBytes/2) {
			return errOutdated
		}
		return f.add(row)
	})
	inherit := func(some standing.Inherited) {
		f.builder.Inherit(some.First, some.Rows)
		req.Done.Add(piece.Tally{Rows: int64(some.Rows), Size: some.CSV})
		inherited += some.CSV.Bytes
	}
	key := []byte(base.RowKey(req.From.Table(), nil))
	compare := func(version base.Timestamp, row schema.Row) error {
		key = f.table.AppendKey(key[:piece.TableKeyLen], row)
		same, found := f.ledger.Find(key, version)
		if !found {
			return add(row)
		}
		inherit(same)
		return nil
	}
	if f.writes != nil {
		err = errors.Join(f.takeCore(), f.ledger.Merge(req.Span, f.changes, inherit, add))
	}
	for f.writes == nil && err == nil && req.Unfinished() {
		var part piece.Result
		part, err = f.scan(ctx, req, compare)
		req.From = part.End
	}
	if err == nil && req.Done != req.Want {
		err = errFoldMismatch
	}
	return inherited, err
}
