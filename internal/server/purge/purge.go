// Package purge deletes the rows that meet some conditions, a step at a time, in ordinary transactions.
//
// Invariants:
//   - A row is deleted only if it meets the conditions when its transaction commits.
//   - No version is deleted that is later than the purge's cutoff, so a step that comes late or again spares every later write.
//   - A step keeps nothing but a [Cursor], so any node can take the next, and any step can be taken again.
//   - A step adds no more to history than its allowance.
package purge

import (
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

const (
	// A page and a transaction are small enough for a live request to wait behind them.
	pageRows, pageBytes, txnRows = 256, 256 << 10, 32
	// These are about a core's time, on all replicas together.
	readCost, deleteCost = 3 * time.Microsecond, 60 * time.Microsecond
)

// Table is the rows as a step sees them.
type Table interface {
	ReadPage(ctx context.Context, q ranges.Query) (txn.Page, error)
	ReadKeys(ctx context.Context, keys []base.Key, mostBytes int) (map[base.Key]ranges.Found, base.Timestamp, error)
	Commit(ctx context.Context, ops []txn.Op) error
	// Pace waits until so much work may be done. It reports false if the step should end.
	Pace(ctx context.Context, cost time.Duration) bool
}

// Step is one stretch of a purge.
type Step struct {
	Table     Table
	Selection *schema.Selection
	DryRun    bool
	// Cutoff is the latest version that it may delete.
	Cutoff base.Timestamp
	// Allowance bounds the NDJSON of the rows that it deletes, among those that are no later than Pinned.
	Allowance int64
	Pinned    base.Timestamp

	// Rest is the keys that have yet to be looked at.
	Rest base.Span
	// Matched counts the rows that met the conditions. Busy counts those that are left since they were written after the cutoff.
	Matched, Deleted, Busy int64
	// Spent is how much of the allowance it has used, and Blocked says that the next row needs more than is left.
	Spent   int64
	Blocked bool

	filter *schema.Filter
	buffer []byte
}

// Run goes on until no key is left, or its pace or its allowance ends it.
func (s *Step) Run(ctx context.Context) error {
	s.filter = s.Selection.NewFilter()
	for _, span := range s.Selection.KeySpans(s.Rest.Start.Table()) {
		for s.Rest.Start = max(s.Rest.Start, span.Start); s.Rest.Start < span.End; {
			cost, err := s.takePage(ctx, base.Span{Start: s.Rest.Start, End: span.End})
			if err != nil || s.Blocked || !s.Table.Pace(ctx, cost) {
				return err
			}
		}
	}
	s.Rest.Start = s.Rest.End
	return nil
}

func (s *Step) takePage(ctx context.Context, span base.Span) (cost time.Duration, _ error) {
	page, err := s.Table.ReadPage(ctx, ranges.Query{Span: span, Rows: pageRows, Bytes: pageBytes})
	if err != nil {
		return 0, err
	}
	next := span.End
	if !page.Rest.Empty() {
		next = page.Rest.Start
	}
	cost = time.Duration(len(page.Rows)) * readCost
	rows, err := s.matching(page.Rows)
	if err != nil {
		return 0, err
	}
	if s.DryRun {
		s.Matched, s.Rest.Start = s.Matched+int64(len(rows)), next
		return cost, nil
	}
	if affordable := s.afford(rows); affordable < len(rows) {
		next, rows, s.Blocked = rows[affordable].Key, rows[:affordable], true
	}
	for some := range slices.Chunk(rows, txnRows) {
		if err := s.delete(ctx, some); err != nil {
			return 0, err
		}
		s.Matched, s.Rest.Start = s.Matched+int64(len(some)), some[len(some)-1].Key.Next()
		s.Table.Pace(ctx, time.Duration(len(some))*deleteCost) // the step ends only between pages
	}
	s.Rest.Start = next
	return cost, nil
}

func (s *Step) matching(rows []ranges.Found) (matching []ranges.Found, _ error) {
	for _, found := range rows {
		row, ok := s.Selection.Source().FromStored(&s.buffer, found.Row)
		if !ok {
			return nil, base.ErrColumnsChanged
		}
		if s.filter.Passes(row) {
			matching = append(matching, found)
		}
	}
	return matching, nil
}

// afford spends the allowance on the first of some rows, and returns on how many.
func (s *Step) afford(rows []ranges.Found) int {
	for i, found := range rows {
		if found.TS > min(s.Pinned, s.Cutoff) {
			continue
		}
		bytes := s.Selection.Source().MeasureStored(found.Row).In[base.NDJSON].Bytes
		if s.Spent+bytes > s.Allowance {
			return i
		}
		s.Spent += bytes
	}
	return len(rows)
}

// delete deletes rows at the versions that it was given, but for those after the cutoff. If one has changed, it goes on with the others.
// It counts nothing if it fails, since the next step meets the same rows.
func (s *Step) delete(ctx context.Context, rows []ranges.Found) error {
	for busy := int64(0); ; {
		var ops []txn.Op
		var keys []base.Key
		for _, found := range rows {
			if found.TS > s.Cutoff {
				busy++
				continue
			}
			ops = append(ops, txn.Op{Kind: txn.Delete, Table: s.Selection.Source(), Key: found.Key, IfVersion: &found.TS})
			keys = append(keys, found.Key)
		}
		var err error
		if len(ops) > 0 {
			err = s.Table.Commit(ctx, ops)
		}
		if err == nil {
			s.Deleted, s.Busy = s.Deleted+int64(len(ops)), s.Busy+busy
		}
		if base.CodeOf(err) != base.ConditionFailed {
			return err
		}
		rows, err = s.reread(ctx, keys)
		if err != nil {
			return err
		}
	}
}

func (s *Step) reread(ctx context.Context, keys []base.Key) (rows []ranges.Found, _ error) {
	const mostBytes = 64 * pageBytes // they may have grown
	now, _, err := s.Table.ReadKeys(ctx, keys, mostBytes)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if found, exists := now[key]; exists {
			rows = append(rows, found)
		}
	}
	return s.matching(rows)
}
