package load

// Spreadsheets quote the fields of a file with tabs or bars as they do in CSV. Databases' shells quote nothing, so there a quote is text.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Quoting says what a quote at the start of a CSV field means. Its zero value leaves that open.
type Quoting string

// The kinds of quoting.
const (
	CSVQuoting Quoting = "csv"
	NoQuoting  Quoting = "none"
)

var errWhichQuoting = errors.New("its quotes could be text, or enclose the value: pass --quoting none for text, or --quoting csv")

// findBareColumns returns nil unless the file could come from a program that quotes nothing.
func (l *layout) findBareColumns(in *input, opts Options) []bool {
	if l.csv == nil || opts.Quoting != "" || l.csv.Delimiter != '\t' && l.csv.Delimiter != '|' || bytes.HasPrefix(l.headerLine, []byte(`"`)) {
		return nil
	}
	bare := make([]bool, len(l.header))
	_ = l.eachRecord(in.headChunk(l), func(record []byte) error {
		fields, _ := l.csv.Split(nil, record) // a bad record is reported when its turn comes
		for i, f := range fields[:min(len(fields), len(bare))] {
			bare[i] = bare[i] || !f.Quoted && len(f.Text) > 0 && string(f.Text) != opts.Null && !l.repeatsHeader(record)
		}
		return nil
	})
	return bare
}

// refuseQuotes returns an error for a record that makes as much sense if its quotes are text. That is so if each of its lines
// is a whole row, or if it has needless quotes in a column whose other values have none. The spelling of null needs them.
func (l *layout) refuseQuotes(record []byte, fields []schema.Field, null string) error {
	if l.bare == nil {
		return nil
	}
	for i, f := range fields {
		if !f.Quoted {
			continue
		}
		// Excel quotes a value with a comma or a semicolon whatever the delimiter.
		needless := len(f.Text) > 0 && !bytes.ContainsAny(f.Text, "\",;\r\n"+string(rune(l.csv.Delimiter))) && len(bytes.TrimSpace(f.Text)) == len(f.Text)
		if needless && l.bare[i] && string(f.Text) != null || l.ends.FirstLen(f.Text) > 0 && l.linesAreRows(record) {
			return fmt.Errorf("column %s has %s, and %w", schema.Excerpt(l.header[i]), schema.Excerpt(f.Text), errWhichQuoting)
		}
	}
	return nil
}

func (l *layout) linesAreRows(record []byte) bool {
	for len(record) > 0 {
		n := cmp.Or(l.ends.FirstLen(record), len(record))
		if line := trimLineEnd(record[:n]); len(line) > 0 && bytes.Count(line, []byte{l.csv.Delimiter}) != len(l.header)-1 {
			return false
		}
		record = record[n:]
	}
	return true
}
