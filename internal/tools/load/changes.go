package load

// A file of changes has the table's columns, but its deletes are not rows. So without [Options.Changes] it is refused by the name of its first column.
// With it, the file is read as rows of [schema.Table.Changes], and each of those becomes a put or a delete.

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/parquetfile"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

var errChanges = fmt.Errorf("column %q marks a file of changes, whose deletes would be stored as rows: "+
	"pass --changes to apply them, or, if that column is data, load a table that is defined with it", schema.OpColumn)

// How [schema.Table.AppendObject] begins a change. The key follows, so there is always a comma.
const (
	upsertStart = `{"` + schema.OpColumn + `":"` + schema.Upsert + `",`
	deleteStart = `{"` + schema.OpColumn + `":"` + schema.Delete + `",`
)

func isOpColumn(name []byte) bool {
	return bytes.EqualFold(bytes.TrimSpace(name), []byte(schema.OpColumn))
}

// marksChanges reports whether a name is that of [schema.OpColumn], and not of a column of the table. One that only resembles it, such as op, does not count.
func (n *names) marksChanges(name []byte) bool {
	if !isOpColumn(name) {
		return false
	}
	i := n.find(name)
	return i == noColumn || !isOpColumn([]byte(n.list[i]))
}

// readChanges has the reading take the changes to its table.
func (r *reading) readChanges() (err error) {
	if _, taken := r.table.Column(schema.OpColumn); taken {
		return fmt.Errorf("the table has a column %q of its own, so a file cannot have its changes", schema.OpColumn)
	}
	r.changed = r.table
	r.table, err = r.table.Changes()
	return err
}

// checkChange makes c.change the row to put, or the key to delete, as JSON.
func (c *converter) checkChange() (err error) {
	c.change = c.table.AppendObject(c.change[:0], c.row)
	c.deletes = bytes.HasPrefix(c.change, []byte(deleteStart))
	if c.deletes {
		c.scratch = c.table.AppendKey(c.scratch[:0], c.row)
		c.change, err = c.table.AppendKeyJSON(c.change[:0], c.scratch)
		return err
	} else if !bytes.HasPrefix(c.change, []byte(upsertStart)) {
		return fmt.Errorf("column %q must be %s or %s", schema.OpColumn, schema.Upsert, schema.Delete)
	}
	if missing, _ := c.builder.Unset(); c.sparse && !c.opts.NullMissing {
		return wouldErase("row", missing)
	}
	c.change = append(c.change[:1], c.change[len(upsertStart):]...)
	c.scratch, err = c.changed.ParseRow(c.scratch[:0], c.change) // a change may have a null where the table may not
	return err
}

// opOf returns the operation for a [row].
func opOf(table string, json []byte, deletes bool) client.Op {
	if deletes {
		return client.Delete(table, json)
	}
	return client.Put(table, json)
}

// fromParquet returns a file of the text of r if that is Parquet, and otherwise r itself, which must be a regular file.
func fromParquet(ctx context.Context, r io.Reader) (_ io.Reader, done func(), _ error) {
	stored, start := regularFile(r), make([]byte, 4)
	if n, _ := stored.ReadAt(start, 0); string(start[:n]) != "PAR1" {
		return r, func() {}, nil
	}
	file, err := temporaryFile()
	if err != nil {
		return nil, nil, err
	}
	text := bufio.NewWriterSize(file, chunkBytes)
	err = parquetfile.UnpackFileOrPart(ctx, text, stored, stored.Size())
	if err = cmp.Or(err, text.Flush()); err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("unpacking the Parquet file, which must be as Tidemark wrote it, into TMPDIR: %w", err), file.Close())
	}
	return file, func() { file.Close() }, nil
}
