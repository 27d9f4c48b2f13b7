package load

// Spreadsheets quote fields as RFC 4180 does, whatever the delimiter. Databases' shells quote nothing, so there a quote is text.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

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

// mayQuoteNothing reports whether nothing says that the file's quotes enclose fields. With commas Verbatim says so, as an export needs.
func (l *layout) mayQuoteNothing(opts Options) bool {
	return l.csv != nil && opts.Quoting == "" && !bytes.HasPrefix(l.headerLine, []byte(`"`)) && (!l.commas() || !opts.Verbatim)
}

func (l *layout) commas() bool { return l.csv.Delimiter == ',' }

// findBareColumns returns nil for a file with commas, since the standard lets any of its fields have quotes.
func (l *layout) findBareColumns(in *input, opts Options) []bool {
	if !l.doubtQuotes || l.commas() {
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
// A file with commas is left to [converter.refuseSwallowedRows].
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
			return whichQuoting(l.header[i], f.Text)
		}
	}
	return nil
}

func whichQuoting(name, text []byte) error {
	return fmt.Errorf("column %s has %s, and %w", schema.Excerpt(name), schema.Excerpt(text), errWhichQuoting)
}

// refuseSwallowedRows returns an error for a record with commas if each of its lines is a whole row. Prose has commas too,
// so a line's key must also fit the table.
func (c *converter) refuseSwallowedRows(record []byte, fields []field) error {
	l := c.layout
	if !l.doubtQuotes || !l.commas() || l.ends.FirstLen(record) == 0 || !l.linesAreRows(record) {
		return nil
	}
	if c.trial == nil {
		c.trial = c.newConverter()
	}
	literal := *l.csv
	literal.Literal = true
	for line := range l.lines(record) {
		values, _ := literal.Split(nil, line) // only quotes can make that fail
		if keyFits, _ := c.trial.fit(values); !keyFits {
			return nil
		}
	}
	spanning := fields[slices.IndexFunc(fields, func(f field) bool { return l.ends.FirstLen(f.text) > 0 })]
	return whichQuoting(spanning.name, spanning.text)
}

func (l *layout) linesAreRows(record []byte) bool {
	for line := range l.lines(record) {
		if bytes.Count(line, []byte{l.csv.Delimiter}) != len(l.header)-1 {
			return false
		}
	}
	return true
}

// lines yields the lines of a text that are not empty, without their ends.
func (l *layout) lines(text []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(text) > 0 {
			n := cmp.Or(l.ends.FirstLen(text), len(text))
			if line := trimLineEnd(text[:n]); len(line) > 0 && !yield(line) {
				return
			}
			text = text[n:]
		}
	}
}
