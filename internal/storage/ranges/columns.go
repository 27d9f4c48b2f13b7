package ranges

import (
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A range hears of a change of columns after the meta group has made it, from its node or from a transaction. Three rules hold:
//   - It takes a write only at its own revision. An attempt that it has prepared goes on at the revision that it had.
//   - Each segment's totals are counted at one revision, until a command converts them to the range's.
//   - A dropped column's values are erased once no pin has totals, and no attempt was prepared, from before the drop.
//
// The reasons are in journal/changing-columns.md.

// useColumns compiles the table of the range's state.
func (r *Range) useColumns() (err error) {
	if r.shared, err = r.tableOf(r.state.Table, r.state.Changes...); err != nil {
		return fmt.Errorf("range %d: %w", r.state.Descriptor.ID, err)
	}
	r.state.Table, r.columns = r.shared.definition, r.shared.compiled
	r.state.Changes, r.table = r.columns.History(), r.columns.Places()
	return nil
}

// takes returns the status of a write that was made at some revision.
func (r *Range) takes(revision base.Revision) Status {
	switch own := r.columns.Revision(); {
	case revision < own:
		return Outdated
	case revision > own:
		return Untold
	}
	return OK
}

func (r *Range) alter(history []schema.Change) {
	if len(history) <= len(r.state.Changes) {
		return
	}
	r.state.Changes, r.followers = history, nil
	if err := r.useColumns(); err != nil {
		panic(err) // the meta group has checked them
	}
}

// converted returns the revisions that every segment can be brought to now.
func (r *Range) converted() (goal Segment) {
	goal.Revision = r.columns.Revision()
	goal.Erased = r.columns.LastDrop(goal.Revision)
	if !slices.ContainsFunc(r.state.Segments, goal.isAheadOf) {
		return goal
	}
	for _, p := range r.state.Pins {
		goal.Erased = min(goal.Erased, p.Revision)
	}
	for _, txn := range r.prepared {
		goal.Erased = min(goal.Erased, txn.Revision)
	}
	goal.Erased = r.columns.LastDrop(goal.Erased)
	return goal
}

func (s Segment) isAheadOf(other Segment) bool {
	return s.Revision > other.Revision || s.Erased > other.Erased
}

// unconverted returns the first segment that a conversion would change, or -1, and what it would make of that.
func (r *Range) unconverted() (int, Segment) {
	goal := r.converted()
	return slices.IndexFunc(r.state.Segments, goal.isAheadOf), goal
}

// convert converts rows until they come to so many bytes of NDJSON.
func (r *Range) convert(bytes int64) (done Result) {
	i, goal := r.unconverted()
	unerased := func(s Segment) bool { return s.Erased < goal.Erased }
	erasing := slices.ContainsFunc(r.state.Segments, unerased)
	for ; i >= 0 && done.RowBytes < bytes; i, goal = r.unconverted() {
		done.RowBytes += r.convertStart(i, goal, min(bytes-done.RowBytes, 1+r.state.SegmentBytes/2))
		if segments := r.state.Segments; i > 0 && segments[i-1].absorb(segments[i], r.state.SegmentBytes*5/8) {
			r.state.Segments = slices.Delete(segments, i, i+1)
		}
	}
	if store, shreds := r.store.(statemachine.Shredder); shreds && erasing && !slices.ContainsFunc(r.state.Segments, unerased) {
		store.Shred(within(statemachine.RowSpace, r.span()))
		r.save = true
	}
	done.Waiting = i >= 0
	return done
}

// convertStart makes a converted segment of the first rows of segment i, and returns their bytes before or after, whichever are more.
// They count twice if it has erased values. No row gets a new version, since no reader can see a difference, even at a pin whose undo records need the row.
func (r *Range) convertStart(i int, goal Segment, bytes int64) (done int64) {
	old, rows := r.state.Segments[i], within(statemachine.RowSpace, extentOf(r.state.Segments, i, r.span().End).Span)
	counted, eraser := r.columns.At(old.Revision), r.columns.At(goal.Erased)
	var before, after base.Totals
	var erased []statemachine.Record
	versions := ofNoRows
	r.store.Scan(rows.Start, rows.End, func(key, value []byte) bool {
		key = key[len(statemachine.RowSpace):]
		if done >= bytes {
			r.state.Segments = cut(r.state.Segments, i, base.Key(key), before, versions)
			return false
		}
		v := decodeVersion(value)
		versions = versions.plus(sumOfVersion(v))
		totals := counted.MeasureStored(v.Row)
		before.Add(totals)
		if counted != r.columns {
			totals = r.columns.MeasureStored(v.Row)
		}
		after.Add(totals)
		done = max(before.In[base.NDJSON].Bytes, after.In[base.NDJSON].Bytes)
		if goal.Erased > old.Erased {
			v.Row = eraser.Erase(v.Row)
			if v.Row != nil {
				erased = append(erased, statemachine.Record{Key: statemachine.RowSpace + string(key), Value: v.encode()})
			}
		}
		return true
	})
	for _, row := range erased {
		r.store.Set(row.Key, row.Value)
		if l := r.locks[base.Key(row.Key[len(statemachine.RowSpace):])]; l != nil {
			l.current = decodeVersion(row.Value)
		}
	}
	s := &r.state.Segments[i]
	s.Totals, s.Revision, s.Erased, s.Growth = after, goal.Revision, max(old.Erased, goal.Erased), 0
	if erased != nil {
		return 2 * done
	}
	return done
}

// countGrowth follows a write to a segment that is not converted. Its totals lack the new columns, so it is converted out of turn before those can make it too large.
func (r *Range) countGrowth(key base.Key, bytes int) {
	i := segmentOf(r.state.Segments, key)
	s := &r.state.Segments[i]
	s.Growth = max(0, s.Growth+int64(bytes))
	if s.Growth <= r.state.SegmentBytes {
		return
	}
	for others := len(r.state.Segments) - i - 1; i < len(r.state.Segments)-others; i++ {
		r.convertStart(i, Segment{Revision: r.columns.Revision()}, 1+r.state.SegmentBytes/2)
	}
}

func lowestRevision(segments []Segment) base.Revision {
	return slices.MinFunc(segments, func(a, b Segment) int { return int(a.Revision) - int(b.Revision) }).Revision
}

// measureChange returns what replacing one stored row by another does to totals of some revision, and the old row's bytes. Either may be nil.
func (r *Range) measureChange(revision base.Revision, old, row schema.Row) (change base.Totals, oldBytes int64) {
	table := r.columns.At(revision)
	if row != nil {
		change = table.MeasureStored(row)
	}
	if old != nil {
		was := table.MeasureStored(old)
		change.Sub(was)
		oldBytes = was.In[base.NDJSON].Bytes
		if table != r.columns { // its later columns are not in that
			oldBytes = max(oldBytes, int64(len(old)))
		}
	}
	return change, oldBytes
}
