package pull

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// longestLine is more than any row takes in either format.
const longestLine = 3 * schema.MaxRowBytes

// copyText is the text of an export.
type copyText struct {
	name string // for messages
	io.Reader
}

// startAfresh is the way out when no changes can lead from the earlier copy to the later.
const startAfresh = "no changes can lead from that copy to this one, so pull without --changes, and load the whole copy"

// eachChange yields, in key order, the rows of [schema.Table.Changes] that turn one copy of a table into another. Each is valid only during the call.
//
// The earlier copy may be empty, or have had other columns or types. So values are compared as they are written, and never converted, and a column
// that a copy lacks counts as null. But its keys must be written and ordered as the table's now are, or no change could name its rows.
func eachChange(table, changes *schema.Table, format base.Format, earlier, later copyText, yield func(schema.Row) error) error {
	was, now := newCursor(table, changes, format, earlier), newCursor(table, changes, format, later)
	now.trusted = true
	var change schema.Row
	return merge(was, now, nil, func(order int) error {
		if order < 0 {
			change = was.appendDeletion(change[:0])
		} else {
			change = table.AppendChange(change[:0], nil, now.row)
		}
		return yield(change)
	})
}

// EachChangedLine yields, in key order, the lines that differ between two NDJSON copies that both have a table's present columns.
// was is nil for a row that is new, and now for one that has gone. For any other, columns has the positions that differ. All are valid only during the call.
func EachChangedLine(table *schema.Table, earlier, later io.Reader, yield func(was, now []byte, columns []int) error) error {
	was, now := newCursor(table, nil, base.NDJSON, copyText{"the earlier copy", earlier}), newCursor(table, nil, base.NDJSON, copyText{"the later copy", later})
	was.trusted, now.trusted = true, true
	var columns []int
	all := table.Definition().Columns
	updated := func() bool {
		columns = table.AppendChangedColumns(columns[:0], was.line, now.line)
		return !slices.ContainsFunc(columns, func(i int) bool { return table.InKey(all[i].Name) })
	}
	return merge(was, now, updated, func(order int) error {
		switch {
		case order < 0:
			return yield(was.line, nil, nil)
		case order > 0:
			return yield(nil, now.line, nil)
		}
		return yield(was.line, now.line, columns)
	})
}

// merge steps through two copies, and calls differ where the present row is only in the earlier (-1), only in the later (1), or has changed (0).
// updated may be nil. It is asked about two unequal lines, and saves parsing them if it knows that they have one key.
func merge(was, now *cursor, updated func() bool, differ func(order int) error) error {
	for was.err == nil && now.err == nil && (was.line != nil || now.line != nil) {
		order, differs := 0, true
		switch {
		case !was.otherHeader && bytes.Equal(was.line, now.line):
			differs = false
		case updated == nil || was.line == nil || now.line == nil || !updated():
			order = was.compare(now)
			if order < 0 && was.err == nil {
				was.checkOrder() // any other row has its place from the later copy
			}
			differs = was.err == nil && now.err == nil && (order != 0 || !was.hasValuesOf(now))
		}
		if differs && now.err == nil {
			if err := differ(order); err != nil {
				return err
			}
		}
		if order <= 0 {
			was.advance()
		}
		if order >= 0 {
			now.advance()
		}
	}
	return errors.Join(was.err, now.err)
}

// cursor steps through a copy's rows, and parses only those that are compared.
type cursor struct {
	lineParser
	name  string
	lines *bufio.Scanner
	err   error // the first

	number         int    // of the present row, from 1
	line, previous []byte // line is nil at the end
	parsedLine
}

var errCutShort = errors.New("it is cut short")

func newCursor(table, changes *schema.Table, format base.Format, of copyText) *cursor {
	c := &cursor{lineParser: lineParser{table: table, changes: changes, format: format}, name: of.name, lines: bufio.NewScanner(of)}
	c.lines.Buffer(make([]byte, longestLine), longestLine)
	c.lines.Split(func(text []byte, atEnd bool) (int, []byte, error) {
		if n := schema.RowLen(format, text); n > 0 {
			return n, text[:n], nil
		} else if atEnd && len(text) > 0 {
			return 0, nil, errCutShort
		}
		return 0, nil, nil
	})
	if format == base.CSV && c.lines.Scan() && !c.readHeader(c.lines.Bytes()) {
		c.err = fmt.Errorf("%s begins with %.200q, and not with the table's header, %.200q: %s", c.name, c.lines.Bytes(), table.Header(format), startAfresh)
	}
	c.advance()
	return c
}

func (c *cursor) fail(err error) {
	if c.err == nil && err != nil {
		c.err = fmt.Errorf("row %d of %s: %v", c.number, c.name, err) //nolint:errorlint // its code would pass for the cluster's answer
	}
}

func (c *cursor) advance() {
	c.previous = append(c.previous[:0], c.line...)
	c.line, c.parsedLine, c.number = nil, parsedLine{}, c.number+1
	if c.lines.Scan() {
		c.line = c.lines.Bytes()
	} else {
		c.fail(c.lines.Err())
	}
}

// parse reports whether there is a row, which then has its key.
func (c *cursor) parse() bool {
	if c.key == nil && c.line != nil {
		var err error
		if c.parsedLine, err = c.parseLine(c.line); err != nil {
			c.fail(fmt.Errorf("%w: %s", err, startAfresh))
		}
	}
	return c.key != nil
}

// appendDeletion appends the change that deletes the present row.
func (c *cursor) appendDeletion(dst schema.Row) schema.Row {
	if c.row == nil {
		return append(dst, c.deletion...)
	}
	return c.table.AppendChange(dst, c.row, nil)
}

// hasValuesOf reports whether the present row is the same as that of the later copy.
func (c *cursor) hasValuesOf(later *cursor) bool {
	if c.row != nil {
		return bytes.Equal(c.row, later.row)
	}
	values, err := later.valuesOf(later.line, later.columns)
	later.fail(err)
	return maps.Equal(c.values, values)
}

// compare orders two cursors by their keys. The end comes after all keys.
func (c *cursor) compare(other *cursor) int {
	switch has, otherHas := c.parse(), other.parse(); {
	case !has:
		return 1
	case !otherHas:
		return -1
	}
	return bytes.Compare(c.key, other.key)
}

func (c *cursor) checkOrder() {
	if before, err := c.parseLine(c.previous); c.number > 1 && err == nil && bytes.Compare(before.key, c.key) >= 0 {
		c.fail(errors.New("its key does not come after that of the row before: " + startAfresh))
	}
}
