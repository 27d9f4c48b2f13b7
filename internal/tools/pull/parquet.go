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
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	// A row group has rowGroupBytes of NDJSON, or more if a file would otherwise have over maxRowGroups, which is near the format's limit.
	rowGroupBytes = 32 << 20
	maxRowGroups  = 30_000
	// convertingBytes bounds the text of the row groups that are being converted, unless one alone has more.
	convertingBytes = 128 << 20
	decimalBytes    = 16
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

// parquetWriter takes an NDJSON export, cut anywhere, and writes it as Parquet. It converts several row groups at once.
// They need no ending if the writer is abandoned: each finishes by itself, and touches nothing but its own memory.
type parquetWriter struct {
	out        *parquet.GenericWriter[any]
	columns    []client.Column
	rowsLeft   int64
	groupBytes int
	workers    int
	text       []byte      // of the next row group
	converting []*rowGroup // in order
}

// rowGroup is some lines on their way into the file.
type rowGroup struct {
	out  *parquet.ConcurrentRowGroupWriter
	text []byte
	done chan error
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
	groupBytes := max(rowGroupBytes, int(export.Bytes/maxRowGroups))
	workers := max(1, min(runtime.GOMAXPROCS(0), convertingBytes/groupBytes))
	return &parquetWriter{out: out, columns: columns, rowsLeft: export.Rows, groupBytes: groupBytes, workers: workers}, nil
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
	for rest := p; len(rest) > 0; {
		// A row group ends with the line that takes it to its size, however the writes are cut.
		skip := min(max(w.groupBytes-len(w.text)-1, 0), len(rest))
		end := bytes.IndexByte(rest[skip:], '\n')
		if end < 0 {
			w.text = append(w.text, rest...)
			break
		}
		w.text, rest = append(w.text, rest[:skip+end+1]...), rest[skip+end+1:]
		if err := w.startGroup(); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// startGroup starts to convert the text so far. If all workers are busy, it first writes the oldest group, and takes over its memory.
func (w *parquetWriter) startGroup() (err error) {
	var g *rowGroup
	if len(w.converting) < w.workers {
		g = &rowGroup{out: w.out.BeginRowGroup(), done: make(chan error, 1)}
	} else if g, err = w.commitOldest(); err != nil {
		return err
	}
	g.text, w.text, w.converting = w.text, g.text[:0], append(w.converting, g)
	go func() { g.done <- g.convert(w.columns) }()
	return nil
}

func (w *parquetWriter) commitOldest() (*rowGroup, error) {
	g := w.converting[0]
	w.converting = w.converting[1:]
	if err := <-g.done; err != nil {
		return nil, err
	}
	rows, err := g.out.Commit()
	w.rowsLeft -= rows
	return g, err
}

func (g *rowGroup) convert(columns []client.Column) error {
	const batchRows = 64
	batch, count := make([]parquet.Row, batchRows), 0
	for line := range bytes.Lines(g.text) {
		var err error
		if batch[count], err = appendParquetRow(batch[count][:0], columns, string(line)); err != nil {
			return err
		}
		if count++; count == batchRows {
			if _, err := g.out.WriteRows(batch); err != nil {
				return err
			}
			count = 0
		}
	}
	if _, err := g.out.WriteRows(batch[:count]); err != nil {
		return err
	}
	return g.out.Flush()
}

func appendParquetRow(row parquet.Row, columns []client.Column, line string) (_ parquet.Row, err error) {
	gjson.Parse(line).ForEach(func(name, value gjson.Result) bool {
		i := len(row)
		if i == len(columns) || name.Str != columns[i].Name {
			err = fmt.Errorf("a row has the unexpected column %q", name.Str)
			return false
		}
		var v parquet.Value
		if v, err = parquetValue(columns[i], value); err != nil {
			err = fmt.Errorf("column %q: %w", name.Str, err)
		}
		definition := 0
		if columns[i].Nullable && !v.IsNull() {
			definition = 1
		}
		row = append(row, v.Level(0, definition, i))
		return err == nil
	})
	if err == nil && len(row) < len(columns) {
		err = fmt.Errorf("a row lacks the column %q", columns[len(row)].Name)
	}
	return row, err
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
	if len(w.text) > 0 {
		if w.text[len(w.text)-1] != '\n' {
			return errors.New("the export ends within a row")
		}
		if err := w.startGroup(); err != nil {
			return err
		}
	}
	for len(w.converting) > 0 {
		if _, err := w.commitOldest(); err != nil {
			return err
		}
	}
	if w.rowsLeft != 0 {
		return fmt.Errorf("the export's rows differ from its row count by %d", -w.rowsLeft)
	}
	return w.out.Close()
}
