package pull

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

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

// eachChange yields, in key order, the rows of [schema.Table.Changes] that turn one copy of a table into another. Each is valid only during the call.
// The earlier copy decides the result, so it must be whole rows of the table in key order. It may be empty.
func eachChange(table *schema.Table, format base.Format, earlier, later copyText, yield func(schema.Row) error) error {
	was, now := newCursor(table, format, earlier), newCursor(table, format, later)
	var change schema.Row
	for was.err == nil && now.err == nil && (was.line != nil || now.line != nil) {
		if bytes.Equal(was.line, now.line) {
			was.advance()
			now.advance()
			continue
		}
		var from, to schema.Row
		switch order := was.compare(now); {
		case order < 0:
			was.checkOrder() // any other row has its place from the later copy
			from = was.advance()
		case order > 0:
			to = now.advance()
		default:
			from, to = was.advance(), now.advance()
		}
		if change = table.AppendChange(change[:0], from, to); len(change) > 0 && was.err == nil && now.err == nil {
			if err := yield(change); err != nil {
				return err
			}
		}
	}
	return errors.Join(was.err, now.err)
}

// cursor steps through a copy's rows, and parses only those that are compared.
type cursor struct {
	table  *schema.Table
	format base.Format
	name   string
	lines  *bufio.Scanner
	err    error // the first

	number         int    // of the present row, from 1
	line, previous []byte // line is nil at the end
	row            schema.Row
	key            []byte
}

var errCutShort = errors.New("it is cut short")

func newCursor(table *schema.Table, format base.Format, of copyText) *cursor {
	c := &cursor{table: table, format: format, name: of.name, lines: bufio.NewScanner(of)}
	c.lines.Buffer(make([]byte, longestLine), longestLine)
	c.lines.Split(func(text []byte, atEnd bool) (int, []byte, error) {
		if n := schema.RowLen(format, text); n > 0 {
			return n, text[:n], nil
		} else if atEnd && len(text) > 0 {
			return 0, nil, errCutShort
		}
		return 0, nil, nil
	})
	if header := table.Header(format); len(header) > 0 && c.lines.Scan() && !bytes.Equal(c.lines.Bytes(), header) {
		c.err = fmt.Errorf("%s begins with %.200q, and not with the table's header, %.200q", c.name, c.lines.Bytes(), header)
	}
	c.advance()
	return c
}

func (c *cursor) fail(err error) {
	if c.err == nil && err != nil {
		c.err = fmt.Errorf("row %d of %s: %v", c.number, c.name, err) //nolint:errorlint // its code would pass for the cluster's answer
	}
}

// advance goes on to the next row. It returns the one that it leaves, if that was parsed.
func (c *cursor) advance() (left schema.Row) {
	left, c.previous = c.row, append(c.previous[:0], c.line...)
	if c.line, c.row, c.number = nil, nil, c.number+1; c.lines.Scan() {
		c.line = c.lines.Bytes()
	} else {
		c.fail(c.lines.Err())
	}
	return left
}

// parse reports whether there is a row, which then has its key.
func (c *cursor) parse() bool {
	if c.row == nil && c.line != nil {
		row, err := c.table.ParseLine(c.format, c.line)
		if c.fail(err); err == nil {
			c.row, c.key = row, c.table.AppendKey(c.key[:0], row)
		}
	}
	return c.row != nil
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
	if before, err := c.table.ParseLine(c.format, c.previous); err == nil && bytes.Compare(c.table.AppendKey(nil, before), c.key) >= 0 {
		c.fail(errors.New("its key does not come after that of the row before"))
	}
}
