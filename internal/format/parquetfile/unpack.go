package parquetfile

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const textBufferBytes = 128 << 10

var twosComplement = new(big.Int).Lsh(big.NewInt(1), 8*fixedBytes)

// Unpack writes the NDJSON export that a Parquet file was made from, and returns the file's labels.
// It goes by the names, types and values that any reader of the file would see. Other readers also
// trust the footer's counts and statistics, so it fails unless the footer and the pages' headers are those that a [Writer] gives those rows.
func Unpack(ctx context.Context, w io.Writer, file io.ReaderAt, size int64) (labels map[string]string, err error) {
	defer func() {
		if cause := recover(); cause != nil { // the library panics on some damaged footers
			err = fmt.Errorf("the Parquet file is damaged: %v", cause)
		}
	}()
	opened, err := parquet.OpenFile(file, size)
	if err != nil {
		return nil, err
	}
	lines, err := newRenderer(opened.Schema().Fields())
	if err != nil {
		return nil, err
	}
	// This comes before any page is read. One wrong bit can name LZ4, whose decoder answers bad input by taking ever more memory.
	if labels, err = checkFooter(opened, lines.columns); err != nil {
		return nil, err
	}
	if err := checkPages(ctx, opened); err != nil {
		return nil, err
	}
	return labels, writeLines(ctx, w, opened, lines)
}

func writeLines(ctx context.Context, w io.Writer, opened *parquet.File, lines *renderer) error {
	reader := parquet.NewReader(opened)
	defer reader.Close()
	text := bufio.NewWriterSize(w, textBufferBytes)
	for rows := make([]parquet.Row, 64); ctx.Err() == nil; {
		n, readErr := reader.ReadRows(rows)
		for _, row := range rows[:n] {
			line, err := lines.render(row)
			if err != nil {
				return err
			}
			if _, err := text.Write(line); err != nil {
				return err
			}
		}
		if errors.Is(readErr, io.EOF) {
			return text.Flush()
		} else if readErr != nil {
			return readErr
		}
	}
	return context.Cause(ctx)
}

// renderer turns Parquet rows into an export's lines, with the code that the cluster uses.
//
// That code wants a primary key, which the file does not name and the lines do not depend on.
// Any column will do that could be a key in every row, as each column of the real key could.
type renderer struct {
	columns []schema.Column
	key     int // the column that stands in for the key
	table   *schema.Table
	builder *schema.Builder

	text, row, line []byte // kept for their room
}

func newRenderer(fields []parquet.Field) (*renderer, error) {
	r := &renderer{key: -1}
	for _, field := range fields {
		column, ok := columnOf(field)
		if !ok {
			return nil, fmt.Errorf("column %q has a type that pull does not write", field.Name())
		}
		r.columns = append(r.columns, column)
	}
	return r, r.nextKey()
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

func (r *renderer) nextKey() (err error) {
	for r.key++; r.key < len(r.columns); r.key++ {
		r.table, err = schema.Compile(schema.Definition{Name: "copy", Columns: r.columns, PrimaryKey: []string{r.columns[r.key].Name}})
		if err == nil {
			r.builder = r.table.NewBuilder()
			return nil
		}
	}
	return errors.Join(errors.New("no table could hold these rows"), err)
}

// render returns a line that is good until the next call.
func (r *renderer) render(values parquet.Row) ([]byte, error) {
	r.builder.Reset()
	for _, v := range values {
		if v.IsNull() {
			continue
		}
		r.text = appendText(r.text[:0], r.columns[v.Column()], v)
		if err := r.builder.Set(v.Column(), r.text); err != nil {
			return nil, err
		}
	}
	row, err := r.builder.AppendRow(r.row[:0])
	if base.CodeOf(err) == base.TooLarge && r.nextKey() == nil {
		return r.render(values)
	} else if err != nil {
		return nil, err
	}
	r.row, r.line = row, r.table.AppendLine(r.line[:0], base.NDJSON, row)
	return r.line, nil
}

// appendText writes a value as [schema.Builder.Set] takes it.
func appendText(dst []byte, c schema.Column, v parquet.Value) []byte {
	switch c.Type {
	case schema.Int64:
		return strconv.AppendInt(dst, v.Int64(), 10)
	case schema.Float64:
		return strconv.AppendFloat(dst, v.Double(), 'g', -1, 64)
	case schema.Bool:
		return strconv.AppendBool(dst, v.Boolean())
	case schema.Timestamp:
		return time.UnixMicro(v.Int64()).UTC().AppendFormat(dst, time.RFC3339Nano)
	case schema.Date:
		return time.Unix(0, 0).UTC().AddDate(0, 0, int(v.Int32())).AppendFormat(dst, time.DateOnly)
	case schema.UUID:
		return schema.AppendUUID(dst, v.ByteArray())
	case schema.Bytes:
		return schema.AppendCSVBytes(dst, v.ByteArray())
	case schema.Decimal:
		n := new(big.Int).SetBytes(v.ByteArray())
		if n.BitLen() == 8*fixedBytes {
			n.Sub(n, twosComplement)
		}
		unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(*c.Scale)), nil)
		return append(dst, new(big.Rat).SetFrac(n, unit).FloatString(*c.Scale)...)
	default:
		return append(dst, v.ByteArray()...)
	}
}
