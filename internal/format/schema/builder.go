package schema

import (
	"bytes"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// Builder assembles rows from values given as text, in any order. It is not safe for concurrent use.
type Builder struct {
	table *Table
	data  []byte // the cells, in the order that they came
	cells []cell // by column
}

// cell is a part of [Builder.data]. No cell is empty, so the zero cell means "not given".
type cell struct{ start, end int }

// NewBuilder returns a builder with no values set.
func (t *Table) NewBuilder() *Builder {
	b := new(Builder)
	b.bind(t)
	return b
}

func (b *Builder) bind(t *Table) {
	b.table = t
	b.cells = slices.Grow(b.cells[:0], len(t.columns))[:len(t.columns)]
	b.Reset()
}

// Reset forgets all values.
func (b *Builder) Reset() {
	b.data = b.data[:0]
	clear(b.cells)
}

// Set gives a column its value, written as in an export but without quotes or escapes. A json value is its JSON text.
// After an error the column is as it was.
func (b *Builder) Set(column int, text []byte) error {
	if b.table.columns[column].kind == kindJSON && isJSONNull(text) {
		return b.SetNull(column)
	}
	data, err := b.table.columns[column].appendCell(b.data, text)
	if err != nil {
		return err
	}
	return b.keep(column, data)
}

// SetNull makes a column null.
func (b *Builder) SetNull(column int) error {
	if c := &b.table.columns[column]; !c.nullable {
		return badRequest("column %q cannot be null", c.name)
	}
	return b.keep(column, append(b.data, cellNull))
}

// keep takes what data holds beyond b.data as the column's cell.
func (b *Builder) keep(column int, data []byte) error {
	if b.cells[column].end != 0 {
		return badRequest("column %q is given twice", b.table.columns[column].name)
	}
	b.cells[column] = cell{len(b.data), len(data)}
	b.data = data
	return nil
}

// cell returns a column's encoded cell, which is empty if the column was not given.
func (b *Builder) cell(column int) []byte { return b.data[b.cells[column].start:b.cells[column].end] }

// Unset returns the name of the first column that was given neither a value nor null.
func (b *Builder) Unset() (column string, found bool) {
	for i, c := range b.cells {
		if c.end == 0 {
			return b.table.columns[i].name, true
		}
	}
	return "", false
}

// AppendRow appends the row to dst and returns the longer slice. Nullable columns that were
// not set are null. It enforces the limits on rows and keys.
func (b *Builder) AppendRow(dst []byte) (Row, error) {
	if err := b.checkKey(); err != nil {
		return nil, err
	}
	t, start := b.table, len(dst)
	dst = slices.Grow(dst, len(b.data))
	for i := range t.columns {
		switch cell := b.cell(i); {
		case len(cell) > 0:
			dst = append(dst, cell...)
		case t.columns[i].nullable:
			dst = append(dst, cellNull)
		default:
			return nil, badRequest("column %q is missing", t.columns[i].name)
		}
	}
	if err := t.checkSize(dst[start:], false); err != nil {
		return nil, err
	}
	return dst, nil
}

// CheckSizeAtVersion4 refuses a row that the release of cluster version 4 could not restore. Its limit leaves out only the nulls that end a row.
func (t *Table) CheckSizeAtVersion4(row Row) error { return t.checkSize(row, true) }

// mostEscapeBytes is the most bytes of JSON that one stored byte becomes.
const mostEscapeBytes = 6

func (t *Table) checkSize(row Row, innerNullsCount bool) error {
	// Nearly all rows are known to fit unrendered.
	if t.fixedBytes+mostEscapeBytes*len(row) <= MaxRowBytes {
		return nil
	}
	_, free := t.def.uncounted()
	if n := len(bytes.TrimSuffix(t.appendNDJSON(nil, row), []byte("\n"))); n-free-t.addedBytes(row, innerNullsCount) > MaxRowBytes {
		return base.Errorf(base.TooLarge, "the row takes %d bytes as JSON; the limit is %d", n, MaxRowBytes)
	}
	return nil
}

// addedBytes returns how much longer row's JSON is than if every number that can be added to were zero, and it had no nulls.
// The limit leaves those bytes out, so that a row stays within it whatever numbers or columns are added and in any order of its columns, and can always be read and put again.
func (t *Table) addedBytes(row Row, innerNullsCount bool) (n int) {
	nulls := 0
	var scratch [maxScalarBytes]byte
	for i := range t.columns {
		c := &t.columns[i]
		value, ok := c.present(row)
		if !ok {
			nulls += len(c.prefix) + len("null")
		} else if innerNullsCount {
			nulls = 0
		}
		if ok && !c.inKey && (c.kind == kindInt64 || c.kind == kindDecimal) {
			text, _ := c.appendText(scratch[:0], value)
			n += len(text) - len(appendDecimal(scratch[:0], Number{}, c.scale))
		}
		row = c.skip(row)
	}
	return n + nulls
}

// checkKey checks that the key is whole and within its limit.
func (b *Builder) checkKey() error {
	size := 0
	for _, i := range b.table.key {
		switch c, cell := &b.table.columns[i], b.cell(i); {
		case len(cell) == 0:
			return badRequest("key column %q is missing", c.name)
		case c.kind == kindString:
			text, _, _ := readString(cell)
			size += len(text)
		case c.kind == kindUUID:
			size += uuidBytes
		default:
			size += keyIntBytes
		}
	}
	if size > MaxKeyBytes {
		return base.Errorf(base.TooLarge, "the key takes %d bytes; the limit is %d", size, MaxKeyBytes)
	}
	return nil
}

// key returns the encoded primary key.
func (b *Builder) key() ([]byte, error) {
	if err := b.checkKey(); err != nil {
		return nil, err
	}
	key := make([]byte, 0, len(b.data)+keyIntBytes*len(b.table.key))
	for _, i := range b.table.key {
		key = b.table.columns[i].appendKeyPart(key, b.cell(i))
	}
	return key, nil
}
