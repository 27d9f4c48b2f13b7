package render

import (
	"errors"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

var errLaterColumns = errors.New("the replica holds a row with later columns than its instant's")

// revised is a replica's rows of a table whose columns have changed. It yields them with the columns of their instant.
type revised struct {
	Rows
	table   *schema.Table
	scratch []byte

	// counted, unless it is nil, has the earlier columns by which the piece's totals were counted. The last scan then leaves its tally by those.
	counted *schema.Table
	format  base.Format
	line    []byte
	tally   piece.Tally
}

// withColumns calls run with a replica's rows as a table shows them.
func withColumns(table *schema.Table, req piece.Request, stored Rows, run func(Rows) (piece.Result, error)) (piece.Result, error) {
	if table.Revision() == 0 {
		return run(stored)
	}
	rows := &revised{Rows: stored, table: table, format: req.Format}
	if !req.Unconverted || req.Since != 0 {
		return run(rows)
	}
	rows.counted = table.At(req.Revision)
	res, err := run(rows)
	res.Tally = rows.tally
	return res, err
}

func (r *revised) Scan(part base.Span, passed func(int) error, yield func(base.Timestamp, schema.Row) error) error {
	r.tally = piece.Tally{}
	return r.Rows.Scan(part, passed, func(written base.Timestamp, stored schema.Row) error {
		if r.counted != nil {
			row, _ := r.counted.FromStored(&r.scratch, stored) // the totals have later rows too
			r.line = r.counted.AppendLine(r.line[:0], r.format, row)
			r.tally.Add(piece.Tally{Rows: 1, Size: base.Size{Bytes: int64(len(r.line)), Checksum: schema.Checksum(r.line)}})
		}
		return show(r, written, stored, yield)
	})
}

func (r *revised) LookUp(keys []base.Key, other base.Timestamp, yield func(base.Key, schema.Row) error) error {
	return r.Rows.LookUp(keys, other, func(key base.Key, stored schema.Row) error {
		if stored == nil {
			return yield(key, nil)
		}
		return show(r, key, stored, yield)
	})
}

func show[T any](r *revised, with T, stored schema.Row, yield func(T, schema.Row) error) error {
	row, ok := r.table.FromStored(&r.scratch, stored)
	if !ok {
		return errLaterColumns
	}
	return yield(with, row)
}

func (r *revised) Replaced(earlier base.Timestamp) ([]schema.Row, bool) {
	rows, held := r.Rows.Replaced(earlier)
	for i := 0; held && i < len(rows); i++ {
		rows[i], held = r.table.FromStored(&r.scratch, rows[i])
		rows[i] = slices.Clone(rows[i])
	}
	return rows, held
}
