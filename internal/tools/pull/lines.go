package pull

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// lineParser reads the lines of a copy, which may be from before its table's columns or types changed.
type lineParser struct {
	table, changes *schema.Table // as they are now
	format         base.Format
	trusted        bool // the copy is known to be of the table as it is now

	columns     []string // of a CSV copy
	otherHeader bool     // they are not the table's
}

// parsedLine has a row if the table would write just that line for it, and otherwise values and a deletion.
type parsedLine struct {
	key      []byte
	row      schema.Row
	values   writtenValues
	deletion schema.Row // of the table of changes
}

// writtenValues has the text of each value that is not null, by its column's name.
type writtenValues map[string]string

func splitCSV(line []byte) ([]schema.Field, error) {
	return schema.Dialect{Delimiter: ','}.Split(nil, bytes.TrimSuffix(line, []byte("\n")))
}

// readHeader takes a CSV copy's first line, and reports whether it names the key's columns.
func (p *lineParser) readHeader(line []byte) bool {
	fields, err := splitCSV(line)
	for _, f := range fields {
		p.columns = append(p.columns, string(f.Text))
	}
	p.otherHeader = !bytes.Equal(line, p.table.Header(base.CSV))
	return err == nil && !slices.ContainsFunc(p.table.Definition().PrimaryKey, func(name string) bool { return !slices.Contains(p.columns, name) })
}

func (p *lineParser) parseLine(line []byte) (parsedLine, error) {
	if !p.otherHeader {
		if row, err := p.table.ParseLine(p.format, line); err == nil && (p.trusted || bytes.Equal(p.table.AppendLine(nil, p.format, row), line)) {
			return parsedLine{key: p.table.AppendKey(nil, row), row: row}, nil
		} else if p.trusted {
			return parsedLine{}, err
		}
	}
	values, err := p.valuesOf(line, p.columns)
	if err != nil {
		return parsedLine{}, err
	} else if _, has := values[schema.OpColumn]; has {
		return parsedLine{}, fmt.Errorf("it has a column %q, which no change can set", schema.OpColumn)
	}
	deletion, err := p.deletionOf(values)
	if err != nil {
		return parsedLine{}, fmt.Errorf("its key is not one of the table as it is now (%w)", err)
	}
	return parsedLine{key: p.changes.AppendKey(nil, deletion), values: values, deletion: deletion}, nil
}

// valuesOf needs the columns only for CSV.
func (p *lineParser) valuesOf(line []byte, columns []string) (writtenValues, error) {
	values := writtenValues{}
	if p.format == base.NDJSON {
		var members map[string]jsontext.Value
		err := json.Unmarshal(line, &members, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)) // for what a json column holds
		for name, value := range members {
			if value.Kind() != 'n' {
				values[name] = string(value)
			}
		}
		return values, err
	}
	fields, err := splitCSV(line)
	if err != nil {
		return nil, err
	} else if len(fields) != len(columns) {
		return nil, fmt.Errorf("the row has %d fields, and the header has %d", len(fields), len(columns))
	}
	for i, f := range fields {
		if len(f.Text) > 0 || f.Quoted {
			values[columns[i]] = string(f.Text)
		}
	}
	return values, nil
}

// deletionOf returns the change that deletes a row. It fails unless that would be written with just the key that the row has.
func (p *lineParser) deletionOf(row writtenValues) (schema.Row, error) {
	want := writtenValues{schema.OpColumn: schema.Delete}
	if p.format == base.NDJSON {
		want[schema.OpColumn] = `"` + schema.Delete + `"`
	}
	var columns []string
	for _, c := range p.changes.Definition().Columns {
		if value, has := row[c.Name]; has && p.changes.InKey(c.Name) {
			want[c.Name] = value
		}
		columns = append(columns, c.Name)
	}
	deletion, err := p.changes.ParseLine(p.format, want.line(p.format, columns))
	if err != nil {
		return nil, err
	}
	got, err := p.valuesOf(p.changes.AppendLine(nil, p.format, deletion), columns)
	if err == nil && !maps.Equal(got, want) {
		name := columns[slices.IndexFunc(columns, func(name string) bool { return got[name] != want[name] })]
		err = fmt.Errorf("column %q has %s, which would now be %s", name, schema.Excerpt(want[name]), schema.Excerpt(got[name]))
	}
	return deletion, err
}

// line returns a line that has the values.
func (v writtenValues) line(format base.Format, columns []string) []byte {
	var fields [][]byte
	for _, name := range columns {
		switch value, has := v[name]; {
		case has && format == base.NDJSON:
			fields = append(fields, append(schema.AppendEscaped([]byte(`"`), []byte(name)), `":`+value...))
		case has:
			fields = append(fields, fmt.Appendf(nil, `"%s"`, bytes.ReplaceAll([]byte(value), []byte(`"`), []byte(`""`))))
		case format == base.CSV:
			fields = append(fields, nil)
		}
	}
	if format == base.NDJSON {
		return fmt.Appendf(nil, "{%s}\n", bytes.Join(fields, []byte(",")))
	}
	return append(bytes.Join(fields, []byte(",")), '\n')
}
