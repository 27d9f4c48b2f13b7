package load

// The lines above a header are left out as a title. But they are rows if the file was sorted along with its header, or joined to
// the end of a file with other columns. Such rows need not load as they are, so they are known by their shape as well as by their values.

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// checkTitle makes sure that the lines above the header are not rows.
func (r *reading) checkTitle(in *input) error {
	l, c := r.layout, r.newConverter()
	var shortRows, fullLines int
	var earlierHeader struct {
		dialect schema.Dialect
		fields  int
	}
	return l.eachRecord(chunk{in.top, in.head[in.top.offset:l.headerAt.offset]}, func(record []byte) error {
		if l.filler(record) || string(record) == "sep="+string(l.csv.Delimiter) { // Excel's way to name the delimiter
			return nil
		}
		advice := fmt.Sprintf("pass --skip-lines %d to leave out all that is above it", l.headerAt.line-1)
		if fields, _ := earlierHeader.dialect.Split(nil, record); earlierHeader.fields > 0 && len(fields) == earlierHeader.fields {
			return fmt.Errorf("this looks like a row under a header, but line %d is a header with other columns: load the two parts one by one, or %s", l.headerAt.line, advice)
		}
		var isHeader, full, caption bool
		for _, delimiter := range r.opts.delimiters() {
			dialect, fields := splitHeader(record, r.opts.dialect(delimiter, l.ends), r.names)
			if r.namesMost(fields) && len(fields) >= max(2, earlierHeader.fields) {
				earlierHeader.dialect, earlierHeader.fields, isHeader = dialect, len(fields), true
			}
			full = full || l.isFull(fields) && (!dialect.Padded || l.csv.Padded) // a sentence has a space after each comma
			caption = caption || isCaption(fields)
		}
		fields, _ := l.csv.Split(nil, record)
		keyFits, allFit := c.fit(fields)
		_, err := c.parse(record)
		isRow := err == nil || errors.Is(err, errOtherHeader) || errors.Is(err, errSecondMark)
		if full && !isHeader && !caption {
			fullLines++
			isRow = isRow || keyFits && len(fields) >= len(l.header) || fullLines > 1
		}
		// Any two words are a short row of a table of text, so there it takes two such lines.
		short := 1 < len(fields) && len(fields) < len(l.header) && !blank(fields[1].Text)
		if short && allFit && !caption && fields[1].Text[0] != ' ' {
			shortRows++
			isRow = isRow || shortRows > 1 || !slices.Contains(c.textKey, true)
		}
		if isRow {
			return fmt.Errorf("this looks like a row, but the header is on line %d: move that up, or %s", l.headerAt.line, advice)
		}
		return nil
	})
}

// isCaption reports whether a line is a comment, or starts with a label such as "Account:".
func isCaption(fields [][]byte) bool {
	return len(fields) > 0 && (bytes.HasPrefix(fields[0], []byte("# ")) || bytes.HasSuffix(fields[0], []byte(":")))
}

// isFull reports whether a line has as many fields as the header or more, and values in most of a row's worth of them.
func (l *layout) isFull(fields [][]byte) bool {
	values := countValues(fields)
	return len(fields) >= len(l.header) && values > 1 && 2*values > len(l.header)
}

// fit reports whether the fields that stand under the key could be its values, and whether all could be their columns'.
func (c *converter) fit(fields []schema.Field) (key, all bool) {
	c.builder.Reset()
	key, all = true, true
	for i, f := range fields[:min(len(fields), len(c.layout.header))] {
		column := c.names.find(c.layout.header[i])
		if column == noColumn {
			continue
		}
		err := c.set(column, field{text: bytes.TrimPrefix(f.Text, []byte(byteOrderMark)), form: csvText})
		inDoubt := func(doubt error) bool { return errors.Is(err, doubt) }
		if err != nil && !slices.ContainsFunc([]error{errWhichOrder, errOtherOrder, errWhichMark, errOtherMark, errLateMark}, inDoubt) {
			key, all = key && !slices.Contains(c.def.PrimaryKey, c.def.Columns[column].Name), false
		}
	}
	return key, all
}
