package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/pgcopy"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/inorder"
)

// batchBytes is about how much of a COPY one core converts at a time.
const batchBytes = 256 << 10

// errOtherRows says that a table's rows are not those of some export.
var errOtherRows = errors.New("its rows are not the export's")

// totals are those of the NDJSON that some rows make. None needs an order.
type totals struct {
	rows, bytes int64
	checksum    uint64
	hashes      digest.Sum
}

// mustBe fails with errOtherRows if the rows are known to differ from some contents.
func (s totals) mustBe(want contents) error {
	switch checksum := client.FormatChecksum(s.checksum); {
	case s.rows != want.Rows || s.bytes != want.Bytes || checksum != want.Checksum:
		return fmt.Errorf("%w: there are %d with the checksum %s, and not %d with %s", errOtherRows, s.rows, checksum, want.Rows, want.Checksum)
	case want.Hashes != "" && s.hashes.String() != want.Hashes:
		return fmt.Errorf("%w: their hashes add up to %s, and not to %s", errOtherRows, s.hashes, want.Hashes)
	}
	return nil
}

// check reads a table for [totals.mustBe]. That proves its rows only if their hashes are known.
func (t *Target) check(ctx context.Context, l layout, want contents) error {
	sum, err := t.read(ctx, l, "", io.Discard)
	if err != nil {
		return err
	}
	return sum.mustBe(want)
}

// readInOrder writes a table as an export would have it.
func (t *Target) readInOrder(ctx context.Context, l layout, w io.Writer) (totals, error) {
	var order []string
	for _, c := range l.keyColumns() {
		switch name := l.names[c.Name]; {
		case c.Type != schema.String:
			order = append(order, name)
		case t.conn.PgConn().ParameterStatus("server_encoding") == "UTF8":
			order = append(order, name+` COLLATE "C"`)
		default:
			order = append(order, "convert_to("+name+", 'UTF8')")
		}
	}
	return t.read(ctx, l, " ORDER BY "+strings.Join(order, ", "), w)
}

// lenient returns a table that writes the same lines as a definition, but may have a null anywhere outside the key.
func lenient(def schema.Definition) (*schema.Table, error) {
	def.Columns = slices.Clone(def.Columns)
	for i, c := range def.Columns {
		def.Columns[i].Nullable = !slices.Contains(def.PrimaryKey, c.Name)
	}
	return schema.Compile(def)
}

// read writes a table's rows as NDJSON. It fails with errOtherRows if one has a value that no export has.
func (t *Target) read(ctx context.Context, l layout, order string, w io.Writer) (totals, error) {
	table, err := lenient(l.def)
	if err != nil {
		return totals{}, err
	}
	selected := make([]string, len(l.def.Columns))
	for i, c := range l.def.Columns {
		selected[i] = l.names[c.Name]
		if selected[i] == "" {
			selected[i] = "NULL AS " + `"ctid"` // a name that ORDER BY cannot mean
		}
	}
	r := &rowReader{table: table, columns: l.def.Columns, w: w, queue: inorder.New[batch](runtime.GOMAXPROCS(0) + 1)}
	r.begin()
	_, err = t.conn.PgConn().CopyTo(ctx, r, fmt.Sprintf("COPY (SELECT %s FROM %s%s) TO STDOUT (FORMAT binary)", strings.Join(selected, ", "), l.relation, order))
	r.convert()
	if failure := r.queue.Wait(); err == nil {
		err = failure
	}
	return r.sum, err
}

// batch is some whole rows, and what they are converted to.
type batch struct{ in, out []byte }

// rowReader takes the messages of a COPY, of which none has part of a row.
type rowReader struct {
	table   *schema.Table
	columns []schema.Column
	w       io.Writer
	queue   *inorder.Queue[batch]
	batch   *batch
	begun   bool
	sum     totals
}

// Write never fails, since that would break the connection. The queue keeps the error.
func (r *rowReader) Write(message []byte) (int, error) {
	rows := message
	if !r.begun {
		rows, r.begun = bytes.TrimPrefix(rows, []byte(pgcopy.Header)), true
	}
	if string(rows) != pgcopy.Trailer {
		r.batch.in = append(r.batch.in, rows...)
	}
	if len(r.batch.in) >= batchBytes {
		r.convert()
		r.begin()
	}
	return len(message), nil
}

func (r *rowReader) begin() {
	r.batch = r.queue.Reserve()
	r.batch.in, r.batch.out = r.batch.in[:0], r.batch.out[:0]
}

func (r *rowReader) convert() {
	b, sum := r.batch, totals{}
	_ = r.queue.Start(b, func() (err error) { // Wait returns the error too
		values := make([]schema.Value, len(r.columns))
		var row schema.Row
		for rest := b.in; len(rest) > 0; sum.rows++ {
			if rest, err = pgcopy.ReadRow(values, r.columns, rest); err == nil {
				row, err = r.table.AppendValues(row[:0], values)
			}
			if err != nil {
				return fmt.Errorf("%w: %s", errOtherRows, err.Error()) // its code would pass for the cluster's answer
			}
			start := len(b.out)
			b.out = r.table.AppendLine(b.out, base.NDJSON, row)
			sum.hashes.AddRow(b.out[start:])
		}
		sum.checksum = schema.Checksum(b.out)
		return nil
	}, func() error {
		r.sum.rows, r.sum.bytes, r.sum.checksum = r.sum.rows+sum.rows, r.sum.bytes+int64(len(b.out)), r.sum.checksum+sum.checksum
		r.sum.hashes.Add(sum.hashes)
		_, err := r.w.Write(b.out)
		return err
	})
}
