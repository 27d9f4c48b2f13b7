package pull

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/big"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/schema"
)

const (
	// rowGroupBytes, counted as NDJSON, bounds the memory of a conversion.
	rowGroupBytes = 128 << 20
	decimalBytes  = 16
)

// convert makes a Parquet file of the finished part. Parquet cannot be continued after a crash,
// which is why the download does not go straight into it.
func (r *run) convert(ctx context.Context) (converted finished, sum string, err error) {
	part, err := os.Open(r.paths.part)
	if err != nil {
		return converted, "", err
	}
	defer part.Close()
	converted.path = r.paths.converted(r.claim.token)
	out, err := r.open(converted.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return converted, "", err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	hash, source := sha256.New(), fingerprint{}
	rows, err := newParquetWriter(io.MultiWriter(out, &converted.content, hash), *r.state.Export)
	if err != nil {
		return converted, "", err
	}
	if err := unpackZstd(rows, io.TeeReader(contextReader{ctx, part}, &source)); err != nil {
		return converted, "", err
	}
	if source != r.state.Mark.File {
		return converted, "", errChanged(r.paths.part)
	}
	if err := rows.Close(); err != nil {
		return converted, "", err
	}
	converted.info, err = out.Stat()
	return converted, hexSum(hash), errors.Join(err, syncFile(out))
}

// parquetWriter takes an NDJSON export, cut anywhere, and writes it as Parquet.
type parquetWriter struct {
	out      *parquet.GenericWriter[any]
	columns  []client.Column
	rowsLeft int64
	open     []byte // the start of a line
	row      [1]parquet.Row
	inGroup  int
}

func newParquetWriter(w io.Writer, export client.Export) (*parquetWriter, error) {
	if export.Schema == nil {
		return nil, fmt.Errorf("export %s does not describe its columns", export.ID)
	}
	columns := export.Schema.Columns
	group := orderedGroup{Group: parquet.Group{}, columns: columns}
	for _, c := range columns {
		node, err := parquetType(c)
		if err != nil {
			return nil, err
		}
		if c.Nullable {
			node = parquet.Optional(node)
		}
		group.Group[c.Name] = node
	}
	out := parquet.NewGenericWriter[any](w, parquet.NewSchema(export.Table, group), parquet.Compression(&parquet.Zstd),
		parquet.KeyValueMetadata("tidemark.export_id", export.ID),
		parquet.KeyValueMetadata("tidemark.snapshot_ts", export.SnapshotTS.String()))
	return &parquetWriter{out: out, columns: columns, rowsLeft: export.Rows}, nil
}

// orderedGroup keeps the table's column order, where a [parquet.Group] sorts by name.
type orderedGroup struct {
	parquet.Group
	columns []client.Column
}

func (g orderedGroup) Fields() []parquet.Field {
	sorted := g.Group.Fields()
	fields := make([]parquet.Field, len(g.columns))
	for i, c := range g.columns {
		fields[i] = sorted[slices.IndexFunc(sorted, func(f parquet.Field) bool { return f.Name() == c.Name })]
	}
	return fields
}

func parquetType(c client.Column) (parquet.Node, error) {
	switch {
	case c.Type == schema.Int64:
		return parquet.Int(64), nil
	case c.Type == schema.Decimal && c.Scale != nil:
		return parquet.Decimal(*c.Scale, schema.MaxDigits, parquet.FixedLenByteArrayType(decimalBytes)), nil
	case c.Type == schema.Float64:
		return parquet.Leaf(parquet.DoubleType), nil
	case c.Type == schema.Bool:
		return parquet.Leaf(parquet.BooleanType), nil
	case c.Type == schema.String:
		return parquet.Encoded(parquet.String(), &parquet.Plain), nil // the encoding that every reader has
	case c.Type == schema.Timestamp:
		return parquet.Timestamp(parquet.Microsecond), nil
	}
	return nil, fmt.Errorf("column %q: this release cannot write its type, %q, as Parquet", c.Name, c.Type)
}

func (w *parquetWriter) Write(p []byte) (int, error) {
	for line := range bytes.Lines(p) {
		if w.open = append(w.open, line...); line[len(line)-1] == '\n' {
			if err := w.writeRow(string(w.open)); err != nil {
				return 0, err
			}
			w.open = w.open[:0]
		}
	}
	return len(p), nil
}

func (w *parquetWriter) writeRow(line string) (err error) {
	row := w.row[0][:0]
	gjson.Parse(line).ForEach(func(name, value gjson.Result) bool {
		i := len(row)
		if i == len(w.columns) || name.Str != w.columns[i].Name {
			err = fmt.Errorf("a row has the unexpected column %q", name.Str)
			return false
		}
		var v parquet.Value
		if v, err = parquetValue(w.columns[i], value); err != nil {
			err = fmt.Errorf("column %q: %w", name.Str, err)
		}
		definition := 0
		if w.columns[i].Nullable && !v.IsNull() {
			definition = 1
		}
		row = append(row, v.Level(0, definition, i))
		return err == nil
	})
	if err != nil {
		return err
	} else if len(row) < len(w.columns) {
		return fmt.Errorf("a row lacks the column %q", w.columns[len(row)].Name)
	}
	w.row[0] = row
	if _, err := w.out.WriteRows(w.row[:]); err != nil {
		return err
	}
	w.rowsLeft--
	if w.inGroup += len(line); w.inGroup < rowGroupBytes {
		return nil
	}
	w.inGroup = 0
	return w.out.Flush()
}

func parquetValue(c client.Column, value gjson.Result) (parquet.Value, error) {
	if value.Type == gjson.Null && c.Nullable {
		return parquet.NullValue(), nil
	}
	switch c.Type {
	case schema.Int64:
		n, err := strconv.ParseInt(value.Raw, 10, 64)
		return parquet.Int64Value(n), err
	case schema.Float64:
		x, err := strconv.ParseFloat(value.Raw, 64)
		return parquet.DoubleValue(x), err
	case schema.Bool:
		b, err := strconv.ParseBool(value.Raw)
		return parquet.BooleanValue(b), err
	case schema.Timestamp:
		t, err := time.Parse(time.RFC3339Nano, value.Str)
		return parquet.Int64Value(t.UnixMicro()), err
	case schema.Decimal:
		return decimalValue(value.Str)
	default:
		return parquet.ByteArrayValue([]byte(value.Str)), nil
	}
}

var twosComplement = new(big.Int).Lsh(big.NewInt(1), 8*decimalBytes)

// decimalValue relies on an export writing exactly the column's number of places.
func decimalValue(text string) (parquet.Value, error) {
	var n big.Int
	if _, ok := n.SetString(strings.Replace(text, ".", "", 1), 10); !ok || n.BitLen() >= 8*decimalBytes {
		return parquet.Value{}, fmt.Errorf("%q is not a decimal", text)
	}
	if n.Sign() < 0 {
		n.Add(&n, twosComplement)
	}
	return parquet.FixedLenByteArrayValue(n.FillBytes(make([]byte, decimalBytes))), nil
}

// Close writes the footer, if every row of the export has come.
func (w *parquetWriter) Close() error {
	if w.rowsLeft != 0 || len(w.open) > 0 {
		return fmt.Errorf("the export's rows differ from its row count by %d", -w.rowsLeft)
	}
	return w.out.Close()
}
