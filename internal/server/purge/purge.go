// Package purge deletes the rows that meet some conditions, a step at a time, in ordinary transactions.
//
// Invariants:
//   - A row is deleted only if it meets the conditions when its transaction commits.
//   - A step keeps nothing but a key, so any node can take the next, and any step can be taken again.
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
	// mostTries is how often the deletion of one row may lose a race with other writes.
	mostTries = 8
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
	// Allowance bounds the NDJSON of the rows that it deletes, among those that are no later than Pinned.
	Allowance int64
	Pinned    base.Timestamp

	// Rest is the keys that have yet to be looked at.
	Rest base.Span
	// Matched counts the rows that met the conditions. Busy counts those that are left since they changed at every try.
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
	if !s.DryRun {
		if affordable := s.afford(rows); affordable < len(rows) {
			next, rows, s.Blocked = rows[affordable].Key, rows[:affordable], true
		}
		for some := range slices.Chunk(rows, txnRows) {
			if err := s.delete(ctx, some, mostTries); err != nil {
				return 0, err
			}
			s.Table.Pace(ctx, time.Duration(len(some))*deleteCost) // the step ends only between pages
		}
	}
	s.Matched, s.Rest.Start = s.Matched+int64(len(rows)), next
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
		if found.TS > s.Pinned {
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

// delete deletes rows at the versions that it was given. If one has changed, it reads them again, and goes on by halves with those that still match.
func (s *Step) delete(ctx context.Context, rows []ranges.Found, tries int) error {
	if len(rows) == 0 {
		return nil
	}
	ops, keys := make([]txn.Op, len(rows)), make([]base.Key, len(rows))
	for i := range rows {
		ops[i], keys[i] = txn.Op{Kind: txn.Delete, Table: s.Selection.Source(), Key: rows[i].Key}, rows[i].Key
		if !s.Selection.TestsOnly(nil) { // no write changes a key
			ops[i].IfVersion = &rows[i].TS
		}
	}
	switch err := s.Table.Commit(ctx, ops); {
	case err == nil:
		s.Deleted += int64(len(rows))
		return nil
	case base.CodeOf(err) != base.ConditionFailed:
		return err
	case len(rows) == 1 && tries == 1:
		s.Busy++
		return nil
	case len(rows) == 1:
		tries--
	}
	for half := range slices.Chunk(keys, (len(keys)+1)/2) {
		rows, err := s.reread(ctx, half)
		if err == nil {
			err = s.delete(ctx, rows, tries)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
