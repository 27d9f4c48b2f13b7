package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/format/pgcopy"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/inorder"
)

// scratchTable holds changed rows until they are applied.
const scratchTable = "pg_temp.tidemark_changes"

// write gives a table its export's rows.
func (t *Target) write(ctx context.Context, w *work) error {
	all := w.def.Columns
	switch {
	case w.found == nil: // a snapshot from before the table was made sees frozen rows, and would see no others
		return t.copyIn(ctx, w, w.fetched, all, w.relation, ", FREEZE")
	case w.changes == nil && w.own != nil:
		return t.apply(ctx, w, lines{w.fetched, w.want.Rows}, all, w.insertWithOwn())
	case w.changes == nil:
		return t.copyIn(ctx, w, w.fetched, all, w.relation, "")
	}
	key := w.keyColumns()
	sameKey := w.list(key, "t.%[1]s = c.%[1]s", " AND ")
	var changed []schema.Column
	for i, differs := range w.changes.differs {
		if differs {
			changed = append(changed, all[i])
		}
	}
	err := t.apply(ctx, w, w.changes.deleted, key, fmt.Sprintf("DELETE FROM %s t USING %s c WHERE %s", w.relation, scratchTable, sameKey))
	if err == nil {
		set := w.list(changed, "%[1]s = c.%[1]s", ", ")
		err = t.apply(ctx, w, w.changes.updated, slices.Concat(key, changed), fmt.Sprintf("UPDATE %s t SET %s FROM %s c WHERE %s", w.relation, set, scratchTable, sameKey))
	}
	if err == nil && w.changes.inserted.rows > 0 {
		err = t.copyIn(ctx, w, w.changes.inserted.path, all, w.relation, "")
	}
	return err
}

// ownTable holds the values of the partner's columns while all rows are replaced.
func (w *work) ownTable() string { return fmt.Sprint("pg_temp.tidemark_own_", w.found.oid) }

// insertWithOwn returns the statements that add the scratch table's rows: with the partner's values where they had any, and otherwise with the defaults.
func (w *work) insertWithOwn() string {
	return fmt.Sprintf(`INSERT INTO %[1]s (%[2]s, %[3]s) OVERRIDING SYSTEM VALUE SELECT %[2]s, %[3]s FROM %[4]s JOIN %[5]s USING (%[6]s);
		INSERT INTO %[1]s (%[2]s) SELECT %[2]s FROM %[4]s c WHERE NOT EXISTS (SELECT FROM %[5]s t WHERE %[7]s)`,
		w.relation, w.list(w.def.Columns, "%s", ", "), strings.Join(w.own, ", "), scratchTable, w.ownTable(),
		w.list(w.keyColumns(), "%s", ", "), w.list(w.keyColumns(), "t.%[1]s = c.%[1]s", " AND "))
}

// apply runs a statement that reads some columns of some rows from the scratch table.
func (t *Target) apply(ctx context.Context, w *work, rows lines, columns []schema.Column, statement string) error {
	if rows.rows == 0 {
		return nil
	}
	err := t.exec(ctx, fmt.Sprintf("CREATE TABLE %s AS SELECT %s FROM %s WITH NO DATA", scratchTable, w.list(columns, "%s", ", "), w.relation))
	if err == nil {
		err = t.copyIn(ctx, w, rows.path, columns, scratchTable, "")
	}
	if err != nil {
		return err
	}
	return t.exec(ctx, fmt.Sprintf("ANALYZE %s (%s); %s; DROP TABLE %[1]s", scratchTable, w.list(w.keyColumns(), "%s", ", "), statement))
}

// copyIn adds some columns of a file's rows to a relation.
func (t *Target) copyIn(ctx context.Context, w *work, path string, columns []schema.Column, relation, options string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	from, to := io.Pipe()
	encoded := make(chan error, 1)
	go func() {
		err := encode(to, file, w.table, columns)
		to.CloseWithError(err)
		encoded <- err
	}()
	_, err = t.conn.PgConn().CopyFrom(ctx, from, fmt.Sprintf("COPY %s (%s) FROM STDIN (FORMAT binary%s)", relation, w.list(columns, "%s", ", "), options))
	_ = from.Close() // it never fails
	if own := <-encoded; own != nil && !errors.Is(own, io.ErrClosedPipe) {
		return own
	}
	return err
}

// encode converts NDJSON to a binary COPY of some of its columns.
func encode(to io.Writer, from io.Reader, table *schema.Table, columns []schema.Column) error {
	queue := inorder.New[batch](runtime.GOMAXPROCS(0) + 1)
	_, err := io.WriteString(to, pgcopy.Header)
	var rest []byte // of a line
	for end := false; err == nil && !end; {
		b := queue.Reserve()
		b.in = slices.Grow(append(b.in[:0], rest...), batchBytes)
		n, failure := io.ReadFull(from, b.in[len(rest):][:batchBytes])
		end = errors.Is(failure, io.EOF) || errors.Is(failure, io.ErrUnexpectedEOF)
		text := b.in[:len(rest)+n]
		whole := bytes.LastIndexByte(text, '\n') + 1
		b.in, rest = text[:whole], append(rest[:0], text[whole:]...)
		err = queue.Start(b, func() error { return b.encode(table, columns) }, func() error {
			_, err := to.Write(b.out)
			return err
		})
		if !end {
			err = cmp.Or(err, failure)
		}
	}
	if err := cmp.Or(queue.Wait(), err); err != nil {
		return err
	}
	_, err = io.WriteString(to, pgcopy.Trailer)
	return err
}

func (b *batch) encode(table *schema.Table, columns []schema.Column) error {
	places, picked := make([]int, len(columns)), make([]schema.Value, len(columns))
	for i, c := range columns {
		places[i], _ = table.Column(c.Name)
	}
	b.out = b.out[:0]
	for scanner := table.NewScanner(b.in); scanner.Offset() < len(b.in); {
		start := scanner.Offset()
		values, err := scanner.Next()
		if err != nil {
			return err
		}
		for i, place := range places {
			picked[i] = values[place]
		}
		if b.out, err = pgcopy.AppendRow(b.out, columns, picked); err != nil {
			key, _ := table.RoutingKey(b.in[start:scanner.Offset()]) // the line is an export's
			keyText, _ := table.AppendKeyJSON(nil, key)
			return unfit("in the row %s, %v", keyText, err)
		}
	}
	return nil
}
