package follow

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

// tableSum adds up the lines that a table of PostgreSQL would have in an export.
type tableSum struct {
	source *upstream.Table
	table  *changes.Table
	// exported has the columns in the cluster's order, and places where each is in table.
	exported    *schema.Table
	places      []int
	sameColumns bool

	truncated bool
	changed   map[string]*changes.Write
	needing   map[string][]*changes.Write // by the key of the row that has their kept values

	mu  sync.Mutex
	sum lineSum
}

// lineSum is one goroutine's share.
type lineSum struct {
	rows, bytes int64
	checksum    uint64
	hashes      digest.Sum
	cells       [][]byte
	row, line   []byte
}

func newTableSum(t *upstream.Table, exported client.Table) *tableSum {
	_, differs := columnChange(exported, t.Definition)
	s := &tableSum{source: t, table: t.Compile(changes.History{}), sameColumns: !differs, changed: map[string]*changes.Write{}, needing: map[string][]*changes.Write{}}
	ordered := t.Definition
	if !differs {
		ordered.Columns = nil
		for _, c := range exported.Columns {
			place, _ := s.table.Schema.Column(c.Name)
			ordered.Columns, s.places = append(ordered.Columns, s.table.Columns[place]), append(s.places, place)
		}
	}
	s.exported, _ = schema.Compile(ordered) // it has compiled in another order
	return s
}

func (s *tableSum) correct(w *changes.Write) {
	s.changed[w.Key] = w
	if w.Kind == changes.Patch || w.Kind == changes.Move {
		s.needing[w.Base] = append(s.needing[w.Base], w)
	}
}

func (s *tableSum) add(sum *lineSum, row schema.Row) {
	if !slices.IsSorted(s.places) {
		sum.cells, sum.row = sum.cells[:0], sum.row[:0]
		for place := range s.places {
			cell, rest := s.table.Schema.CutCell(place, row)
			sum.cells, row = append(sum.cells, cell), rest
		}
		for _, place := range s.places {
			sum.row = append(sum.row, sum.cells[place]...)
		}
		row = sum.row
	}
	sum.line = s.exported.AppendLine(sum.line[:0], base.NDJSON, row)
	sum.rows, sum.bytes, sum.checksum = sum.rows+1, sum.bytes+int64(len(sum.line)), sum.checksum+schema.Checksum(sum.line)
	sum.hashes.AddRow(sum.line)
}

// borrow lends one of the snapshot's connections.
func borrow(ctx context.Context, pool chan *upstream.Conn, use func(*upstream.Conn) error) error {
	select {
	case conn := <-pool:
		err := use(conn)
		if err == nil { // otherwise it may be broken, and its error ends the others' waits
			pool <- conn
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *tableSum) read(ctx context.Context, pool chan *upstream.Conn) error {
	if s.truncated {
		return nil
	}
	var spans []upstream.Span
	err := borrow(ctx, pool, func(conn *upstream.Conn) (err error) {
		_, spans, err = divide(ctx, conn, s.source)
		return err
	})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, span := range spans {
		group.Go(func() error {
			return borrow(ctx, pool, func(conn *upstream.Conn) error { return s.readSpan(ctx, conn, span) })
		})
	}
	return group.Wait()
}

func (s *tableSum) readSpan(ctx context.Context, conn *upstream.Conn, span upstream.Span) error {
	var sum lineSum
	var key []byte
	err := conn.ReadSpan(ctx, s.source, span, false, func(row schema.Row) error {
		key = s.table.Schema.AppendKey(key[:0], row)
		for _, w := range s.needing[string(key)] { // no other span has the key
			w.Complete(row)
		}
		if s.changed[string(key)] == nil {
			s.add(&sum, row)
		}
		return nil
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sum.rows, s.sum.bytes, s.sum.checksum = s.sum.rows+sum.rows, s.sum.bytes+sum.bytes, s.sum.checksum+sum.checksum
	s.sum.hashes.Add(sum.hashes)
	return err
}

// totals is called once, after read.
func (s *tableSum) totals() Totals {
	for _, w := range s.changed {
		if w.Kind != changes.Delete {
			s.add(&s.sum, w.Row)
		}
	}
	return Totals{s.sum.rows, s.sum.bytes, client.FormatChecksum(s.sum.checksum), s.sum.hashes.String()}
}
