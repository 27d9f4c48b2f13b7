package delta

import (
	"bytes"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/ends"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// origin reads the lines of a copy that may have other columns than the table has now, or have them in another order. It goes by their names.
type origin struct {
	*Layout
	keys   *Layout        // of a table that has only the key's columns
	byName map[string]int // each column, by its name as the format writes that
	header []int          // the column of each field of a CSV line, or -1
}

func newOrigin(l *Layout) *origin {
	o, keys := &origin{Layout: l, byName: map[string]int{}}, l.table.Definition()
	keys.Columns = nil
	for _, column := range l.key {
		keys.Columns = append(keys.Columns, l.columns[column])
	}
	table, err := schema.Compile(keys)
	if err != nil {
		panic(err) // any table's key is one
	}
	o.keys = NewLayout(table, l.format)
	for column, name := range csvFields(l.table.Header(base.CSV)) {
		if l.format == base.NDJSON {
			name = []byte(l.printers[column].Before[1:])
		}
		o.byName[string(name)], o.header = column, append(o.header, column)
	}
	return o
}

func csvFields(line []byte) (fields [][]byte) {
	for len(line) > 0 {
		n := ends.OfCSV(line[:len(line)-1])
		fields, line = append(fields, line[:n]), line[n+1:]
	}
	return fields
}

func (o *origin) column(name []byte) int {
	if column, known := o.byName[string(name)]; known {
		return column
	}
	return -1
}

// readHeader takes a copy's first line for its header, if it is CSV that names the key's columns.
func (o *origin) readHeader(line []byte) bool {
	if o.format != base.CSV {
		return false
	}
	var header []int
	for _, name := range csvFields(line) {
		header = append(header, o.column(name))
	}
	if slices.ContainsFunc(o.key, func(column int) bool { return !slices.Contains(header, column) }) {
		return false
	}
	o.header = header
	return true
}

// find sets the cell of each of the table's columns, which is nil if the line has none.
func (o *origin) find(cells [][]byte, line []byte) {
	clear(cells)
	rest := line[:max(len(line)-len(o.lineEnd), 0)]
	for i, column := 0, -1; len(rest) > 0; i++ {
		var n int
		switch {
		case o.format == base.NDJSON:
			column, rest = o.cutName(rest[1:], column+1)
			n = ends.OfJSON(rest, 1)
		case i < len(o.header):
			rest = rest[min(i, 1):]
			column, n = o.header[i], ends.OfCSV(rest)
		default:
			return
		}
		if column >= 0 {
			cells[column] = rest[:n]
		}
		rest = rest[n:]
	}
}

// cutName returns the column that a member names, and the text from its value on.
func (o *origin) cutName(member []byte, likely int) (column int, rest []byte) {
	if likely < len(o.printers) {
		if name := o.printers[likely].Before[1:]; len(member) >= len(name) && string(member[:len(name)]) == name {
			return likely, member[len(name):]
		}
	}
	n := min(ends.OfJSON(member, 1)+len(":"), len(member))
	return o.column(member[:n]), member[n:]
}

// appendLine appends a line that has some cells, and a null for each that is nil.
func (l *Layout) appendLine(dst []byte, cells [][]byte) []byte {
	for i, cell := range cells {
		dst = append(append(dst, l.printers[i].Before...), cell...)
		if cell == nil {
			dst = append(dst, l.printers[i].Null...)
		}
	}
	return append(dst, l.lineEnd...)
}

// keyOf returns a line's encoded primary key, whatever its other cells hold.
func (o *origin) keyOf(line []byte) ([]byte, error) {
	cells, key := make([][]byte, len(o.columns)), make([][]byte, len(o.key))
	o.find(cells, line)
	for i, column := range o.key {
		key[i] = cells[column]
	}
	row, err := o.keys.table.ParseLine(o.format, o.keys.appendLine(nil, key))
	if err != nil {
		return nil, err
	}
	return o.keys.table.AppendKey(nil, row), nil
}

// conform returns some lines with the table's columns, or as many as take about limit bytes. If the first has those already, it takes all to.
func (o *origin) conform(text []byte, limit int) []byte {
	cells := make([][]byte, len(o.columns))
	var out []byte
	for rest := text; len(out) < limit; {
		line := rest[:schema.RowLen(o.format, rest)]
		if len(line) == 0 {
			break
		}
		o.find(cells, line)
		out = o.appendLine(out, cells)
		if len(rest) == len(text) {
			if bytes.Equal(out, line) && (o.format == base.NDJSON || slices.IsSorted(o.header)) {
				return text
			}
			out = slices.Grow(out, min(len(text)+len(text)/8, limit))
		}
		rest = rest[len(line):]
	}
	return out
}
