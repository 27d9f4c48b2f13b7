package parquetfile

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/inorder"
	"github.com/quarrytide/tidemark/internal/system/threads"
)

// textPerPageByte is about how much longer a row group's text is than its pages are before they are compressed.
const textPerPageByte = 3

// Unpack writes the NDJSON export that a Parquet file was made from, and returns the file's labels.
// It goes by the names, types and values that any reader of the file would see. Other readers also
// trust the footer's counts and statistics, so it fails unless the footer and the pages' headers are those that a [Writer] gives those rows.
func Unpack(ctx context.Context, w io.Writer, file io.ReaderAt, size int64) (labels map[string]string, err error) {
	defer blameFile(&err)
	opened, err := Open(file, size)
	if err != nil {
		return nil, err
	}
	lines, err := newRenderer(opened, base.NDJSON)
	if err != nil {
		return nil, err
	}
	// This comes before any page is read. One wrong bit can name LZ4, whose decoder answers bad input by taking ever more memory.
	if labels, err = checkFooter(opened, lines.columns); err != nil {
		return nil, err
	}
	return labels, writeGroups(ctx, w, opened, lines)
}

// UnpackFileOrPart is like [Unpack], but takes a part too. That has no trailers, so only its pages' CRCs and its count of rows are checked.
func UnpackFileOrPart(ctx context.Context, w io.Writer, file io.ReaderAt, size int64) (err error) {
	defer blameFile(&err)
	opened, err := Open(file, size)
	if err != nil {
		return err
	} else if opened.Metadata().CreatedBy != createdBy {
		_, err = Unpack(ctx, w, file, size)
		return err
	}
	lines, err := newRenderer(opened, base.NDJSON)
	if err = cmp.Or(err, checkCodec(opened)); err != nil {
		return err
	}
	var text []byte
	left := opened.NumRows()
	for _, group := range opened.RowGroups() {
		if text, err = lines.appendGroup(ctx, text[:0], group); err != nil {
			return err
		}
		left -= int64(bytes.Count(text, []byte("\n")))
		if _, err := w.Write(text); err != nil {
			return err
		}
	}
	if left != 0 {
		return errFooter
	}
	return nil
}

// blameFile must be deferred. The library panics on some damaged files.
func blameFile(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the Parquet file is damaged: %v", cause)
	}
}

// writeGroups checks and renders several row groups at once.
func writeGroups(ctx context.Context, w io.Writer, file *parquet.File, lines *renderer) error {
	entries, largest := file.Metadata().RowGroups, int64(groupBytes)
	for _, entry := range entries {
		largest = max(largest, textPerPageByte*entry.TotalByteSize)
	}
	queue := inorder.New[[]byte](1 + min(threads.Cores(), int(convertingBytes/largest)))
	for i, group := range file.RowGroups() {
		text := queue.Reserve()
		err := queue.Start(text, func() (err error) {
			defer blameFile(&err)
			if err = checkPages(file, &entries[i]); err == nil {
				*text, err = lines.appendGroup(ctx, (*text)[:0], group)
			}
			return err
		}, func() error {
			_, err := w.Write(*text)
			return err
		})
		if err != nil {
			break
		}
	}
	return queue.Wait()
}

// renderer turns Parquet rows into an export's lines, with the code that the cluster uses.
type renderer struct {
	columns  []schema.Column
	printers []schema.Printer
	lineEnd  string
	header   []byte
}

func newRenderer(file *parquet.File, as base.Format) (_ *renderer, err error) {
	r := new(renderer)
	for _, field := range file.Schema().Fields() {
		column, ok := columnOf(field)
		if !ok {
			return nil, fmt.Errorf("column %q has a type that pull does not write", field.Name())
		}
		r.columns = append(r.columns, column)
	}
	documents, _ := file.Lookup(documentsLabel)
	r.columns = retyped(r.columns, documents, schema.String, schema.JSON)
	// A table needs a primary key, which the file does not name and the lines do not depend on. Any column will do that could be one.
	for _, key := range r.columns {
		var table *schema.Table
		if table, err = schema.Compile(schema.Definition{Name: "copy", Columns: r.columns, PrimaryKey: []string{key.Name}}); err == nil {
			r.printers, r.lineEnd = table.Printers(as)
			r.header = table.Header(as)
			return r, nil
		}
	}
	return nil, errors.Join(errors.New("no table could hold these rows"), err)
}

// columnOf is the inverse of [parquetType].
func columnOf(field parquet.Field) (schema.Column, bool) {
	if !field.Leaf() || field.Repeated() {
		return schema.Column{}, false
	}
	column := schema.Column{Name: field.Name(), Nullable: field.Optional()}
	if logical := field.Type().LogicalType(); logical != nil {
		if decimal, ok := logical.Value.(*format.DecimalType); ok {
			column.Scale = new(int(decimal.Scale))
		}
	}
	for _, column.Type = range slices.Sorted(maps.Keys(physicalTypes)) {
		if node, err := parquetType(column); err == nil && parquet.EqualTypes(node.Type(), field.Type()) {
			return column, true
		}
	}
	return schema.Column{}, false
}

func (r *renderer) appendGroup(ctx context.Context, text []byte, group parquet.RowGroup) ([]byte, error) {
	reader := group.Rows()
	defer reader.Close()
	for rows, first := make([]parquet.Row, 64), true; ctx.Err() == nil; first = false {
		n, err := reader.ReadRows(rows)
		for _, row := range rows[:n] {
			for _, v := range row {
				text = r.appendCell(text, v)
				if text == nil {
					return nil, fmt.Errorf("column %q has a value that no table could hold", r.columns[v.Column()].Name)
				}
			}
			text = append(text, r.lineEnd...)
		}
		if errors.Is(err, io.EOF) {
			return text, nil
		} else if err != nil {
			return nil, err
		}
		if likely := min(int64(len(text)/len(rows))*group.NumRows(), convertingBytes); first && likely > int64(cap(text)) {
			text = slices.Grow(text, int(likely+likely/4))
		}
	}
	return nil, context.Cause(ctx)
}

// appendCell returns nil if the column's type has no such value.
func (r *renderer) appendCell(dst []byte, v parquet.Value) []byte {
	p := &r.printers[v.Column()]
	dst = append(dst, p.Before...)
	switch {
	case v.IsNull():
		return append(dst, p.Null...)
	case v.Kind() != parquet.ByteArray:
		dst = p.AppendNumber(append(dst, p.Quote...), numberOf(v))
		if dst == nil {
			return nil
		}
	default:
		if special := p.AppendSpecial(dst, v.ByteArray()); len(special) > len(dst) {
			return special
		}
		dst = append(append(dst, p.Quote...), v.ByteArray()...)
	}
	return append(dst, p.Quote...)
}

// numberOf returns a value of a fixed size as [schema.Value.Number] has it.
func numberOf(v parquet.Value) schema.Number {
	n := v.Int64() // which is 0 or 1 for a boolean
	switch v.Kind() {
	case parquet.FixedLenByteArray:
		return schema.Number{Hi: int64(binary.BigEndian.Uint64(v.ByteArray())), Lo: binary.BigEndian.Uint64(v.ByteArray()[fixedBytes/2:])}
	case parquet.Double:
		n = int64(math.Float64bits(v.Double()))
	case parquet.Int32:
		n = int64(v.Int32())
	default:
	}
	return schema.Number{Hi: n >> 63, Lo: uint64(n)}
}
