package load

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// exportedTime is how an export writes a time. The builder and [converter.checkTimes] judge such a time's year.
const exportedTime = "2006-01-02T15:04:05.000000Z"

const uuidBytes = 16

// row is a row that is ready to send.
type row struct {
	key  []byte // encoded
	json []byte
	// yearZero says that it is an exported row with a time that no new row may have.
	yearZero bool
	// onlyNew says that it leaves out a column without the user's word. The table was empty, so it is put only if its key still has no row.
	onlyNew bool
	// deletes says that json is a key, whose row is to go.
	deletes bool
}

// block is the rows of a chunk.
type block struct {
	from *inputFile
	extent
	text chunk
	rows []row
	// asItIs says that text is just the JSON of those rows, each with a line feed.
	asItIs bool
	// For the rows of a reading that looks for totals, records has their text, and amounts their values in its summed columns.
	records [][]byte
	amounts []float64
	// orders has the first date of each order in each column whose order is open.
	orders []shownOrder
	// census is set by [reading.survey].
	census *census
}

var (
	errNotBool  = errors.New("is not true or false")
	errNotUTF8  = errors.New("is invalid UTF-8: convert the file with iconv, or save it as UTF-8")
	errNotWhole = errors.New("is not an integer")
	errCode     = errors.New("could be a code, which --create would keep as text, but the table exists and has numbers there: " +
		"load it into a table with a string column, or without --create if it is a number")
	errBlank = errors.New("is empty and not null, which --create would keep as text, but the table exists and has another type there: " +
		"load it into a table with a string column, or without --create if it means null")

	booleans = map[string]string{
		"true": "true", "t": "true", "yes": "true", "y": "true", "1": "true",
		"false": "false", "f": "false", "no": "false", "n": "false", "0": "false",
	}
)

// convert returns the rows of a chunk. With an error it returns those before the bad one.
func (r *reading) convert(text chunk) (block, error) { return r.convertCounting(text, nil) }

// survey is [reading.convert] with a census, if the file may have lines that are not data.
func (r *reading) survey(text chunk) (block, error) {
	if r.layout.csv == nil || r.opts.Verbatim {
		return r.convert(text)
	}
	return r.convertCounting(text, r.newCensus())
}

func (r *reading) convertCounting(text chunk, count *census) (block, error) {
	c := r.newConverter()
	b := block{extent: text.extent(), text: text, census: count, rows: make([]row, 0, r.layout.countLines(text.text)+1)}
	var arena []byte
	kept := 0 // the bytes of the lines that need no conversion
	err := r.layout.eachRecord(text, func(record []byte) error {
		asItIs, err := c.parse(record)
		if err == nil && r.changed != nil {
			err = c.checkChange()
		}
		if err != nil {
			if !errors.Is(err, errStray) && r.layout.filler(record) {
				return nil
			}
			return err
		}
		if count != nil {
			count.add(c.splitter.fields, func() int64 { return r.layout.lineOf(text, record) })
		}
		// Starting a new arena is cheaper than growing this one, whose earlier rows would not use the grown copy.
		if cap(arena)-len(arena) < 4*len(record) {
			arena = make([]byte, 0, max(chunkBytes/4, 4*len(record)))
		}
		arena = r.table.AppendKey(arena[len(arena):], c.row)
		next := row{key: arena, json: record, yearZero: c.yearZero, onlyNew: c.sparse && !r.opts.NullMissing}
		switch {
		case r.changed != nil:
			arena = append(arena[len(arena):], c.change...)
			next.json, next.deletes, next.onlyNew = arena, c.deletes, false
		case asItIs:
			kept += len(record) + 1
		default:
			arena = r.table.AppendObject(arena[len(arena):], c.row)
			next.json = arena
		}
		c.rows++
		b.rows = append(b.rows, next)
		if len(r.summed) > 0 {
			b.records = append(b.records, record)
			for _, column := range r.summed {
				b.amounts = append(b.amounts, c.amounts[column])
			}
		}
		return nil
	})
	b.orders, b.asItIs = c.orders, kept == len(text.text) && bytes.IndexByte(text.text, '\r') < 0 && bytes.HasSuffix(text.text, []byte{'\n'})
	return b, err
}

// blame returns err as the fault of a chunk's i-th row.
func (r *reading) blame(text chunk, i int, err error) error {
	c := r.newConverter()
	return r.layout.eachRecord(text, func(record []byte) error {
		if _, notRow := c.parse(record); notRow == nil {
			i--
			if i < 0 {
				return err
			}
		}
		return nil
	})
}

// converter turns records into rows. Each value is first tried as an export would write it.
// Once that has failed for a column, or a JSON line, the wider reading is used at once;
// the two agree wherever both succeed.
type converter struct {
	*reading
	finder
	splitter *splitter
	builder  *schema.Builder
	row      schema.Row
	yearZero bool      // of that row
	sparse   bool      // that row leaves out a column
	amounts  []float64 // of that row, by column
	change   []byte    // see [converter.checkChange]
	deletes  bool
	scratch  []byte
	orders   []shownOrder // of all rows so far
	rows     int          // so far
	trial    *converter   // for other readings of a record, which must leave no trace here

	exactJSON bool
	exact     []bool // by column
	textKey   []bool // by column: it is a string in the key
}

func (r *reading) newConverter() *converter {
	c := &converter{
		reading:   r,
		finder:    finder{known: r.names},
		splitter:  r.layout.newSplitter(r.opts),
		builder:   r.table.NewBuilder(),
		exactJSON: r.layout.csv == nil,
		amounts:   make([]float64, len(r.def.Columns)),
	}
	for i, column := range r.def.Columns {
		inDoubt := r.conventions[i].doubtPoint && (column.Type == schema.Decimal || column.Type == schema.Float64) || r.doubtCodes && isNumber(column.Type)
		c.exact, c.exactJSON = append(c.exact, !inDoubt), c.exactJSON && !inDoubt
		c.textKey = append(c.textKey, column.Type == schema.String && slices.Contains(r.def.PrimaryKey, column.Name))
	}
	return c
}

// parse sets c.row, and reports whether the server would take the record as it is.
func (c *converter) parse(record []byte) (asItIs bool, err error) {
	if c.exactJSON && !c.hasDoubtfulTime(record) {
		c.row, c.sparse, err = c.table.ParseSparseRow(c.row[:0], record)
		if err == nil && (!c.sparse || !c.opts.everyColumn && !c.opts.Changes) {
			return true, c.checkTimes(record)
		}
		c.exactJSON = c.layout.filler(record)
	}
	fields, err := c.splitter.split(record)
	if err != nil {
		return false, err
	}
	if c.layout.csv == nil && slices.ContainsFunc(fields, func(f field) bool { return c.names.marksChanges(f.name) }) {
		return false, errChanges
	}
	c.builder.Reset()
	clear(c.amounts)
	for i, column := range c.columnsOf(fields) {
		if f := fields[i]; column != noColumn {
			err = c.set(column, f)
		} else if !c.opts.SkipUnknown && (!blank(f.name) || !blank(f.text)) {
			err = c.unknownColumn(f.name)
		}
		if err != nil {
			return false, err
		}
	}
	if c.row, err = c.builder.AppendRow(c.row[:0]); err != nil {
		return false, err
	}
	var missing string
	missing, c.sparse = c.builder.Unset()
	if c.sparse && c.opts.everyColumn {
		return false, wouldErase("row", missing)
	}
	return false, cmp.Or(c.checkTimes(record), c.refuseNullWords(fields), c.refuseStray(record, fields), c.refuseSwallowedRows(record, fields))
}

// hasDoubtfulTime reports whether some NDJSON may have a time that a node takes and a load does not.
func (r *reading) hasDoubtfulTime(text []byte) bool {
	return slices.ContainsFunc(r.def.Columns, func(c schema.Column) bool { return c.Type == schema.Timestamp }) && hasLargeOffset(text)
}

// checkTimes refuses a time in the year 0000, unless the record is just as an export writes it. Release 0.1 stored such times.
func (c *converter) checkTimes(record []byte) error {
	err := c.table.CheckWritable(c.row)
	c.yearZero = err != nil && (c.isExported(record, base.NDJSON) || c.isExported(record, base.CSV))
	if c.yearZero {
		return nil
	}
	return err
}

// isExported reports whether record is just how an export writes c.row.
func (c *converter) isExported(record []byte, f base.Format) bool {
	return bytes.Equal(trimLineEnd(c.table.AppendLine(nil, f, c.row)), record)
}

func (c *converter) set(i int, f field) error {
	column := &c.def.Columns[i]
	switch {
	case f.form == null && c.opts.Null == quotedNothing && c.layout.csv != nil && (column.Type == schema.String || column.Type == schema.Bytes) && !column.Nullable && !c.textKey[i]:
		return c.builder.Set(i, nil)
	case f.form == null:
		return c.builder.SetNull(i)
	case column.Type == schema.JSON && f.form == jsonString:
		c.scratch, _ = jsontext.AppendQuote(c.scratch[:0], f.text) // the decoder has checked it
		return c.builder.Set(i, c.scratch)
	case column.Type != schema.JSON && (f.form == jsonNested || f.form == jsonLiteral && !isNumber(column.Type) && column.Type != schema.Bool):
		return fmt.Errorf("column %q is a %s, and cannot take the JSON %.64s", column.Name, column.Type, f.text)
	case column.Type == schema.String, column.Type == schema.Bytes && len(f.text) == 0:
		return c.setString(i, f)
	case f.form != jsonString && blank(f.text):
		if !column.Nullable {
			return fmt.Errorf("column %q is empty, and cannot be null", column.Name)
		}
		if c.doubtCodes && c.opts.nullIsWord() {
			return fmt.Errorf("column %q %w", column.Name, errBlank)
		}
		return c.builder.SetNull(i)
	case column.Type == schema.Bytes && f.form == csvText && spellsNull(f.text) && !c.opts.Verbatim: // NULL is base64 too
		return nullOrText([]byte(column.Name), f.text)
	case column.Type == schema.JSON, column.Type == schema.Bytes:
		return adviseNull(column, f, c.builder.Set(i, bytes.TrimSpace(f.text)))
	case c.exact[i] && (column.Type != schema.Timestamp || !hasLargeOffset(f.text)) && c.builder.Set(i, f.text) == nil:
		c.noteAmount(i, f.text)
		return nil
	}
	c.exact[i] = false
	text, err := c.normalize(column.Type, c.conventions[i].of(f), f)
	if err == nil {
		c.noteAmount(i, text)
		c.noteOrder(i, f.text)
		return adviseNull(column, f, c.builder.Set(i, text))
	}
	return adviseNull(column, f, valueError(column, f, err))
}

// adviseNull adds a remedy to the error for a value that may mean null.
func adviseNull(column *schema.Column, f field, err error) error {
	if err != nil && column.Nullable && f.form == csvText && spellsNull(f.text) {
		return fmt.Errorf("%w (if it means null, pass --null '%s')", err, f.text)
	}
	return err
}

// noteAmount takes a value as an export would write it.
func (c *converter) noteAmount(i int, text []byte) {
	if len(c.summed) > 0 && isNumber(c.def.Columns[i].Type) {
		c.amounts[i], _ = strconv.ParseFloat(string(text), 64) // the builder judges the text
	}
}

func (c *converter) setString(i int, f field) error {
	column := &c.def.Columns[i]
	// Many programs write the empty string as an empty field. So an empty field is read as the empty string if the column cannot be
	// null, or if null has a spelling of its own. That is not done in a key, where an empty field more likely marks a line of totals.
	switch {
	case len(f.text) > 0:
	case f.form == csvText && column.Nullable && c.quotesAll:
		return fmt.Errorf(`column %q: in a file that quotes every field, "" could be null or the empty string: pass --null '""' for null, or --keep-empty`, column.Name)
	case column.Nullable && f.form == csvNothing && !c.opts.nullIsWord():
		return c.builder.SetNull(i)
	case f.form == csvNothing && c.textKey[i]:
		return fmt.Errorf(`key column %q is empty (write "" for the empty string)`, column.Name)
	}
	err := c.builder.Set(i, f.text)
	if err != nil && !utf8.Valid(f.text) {
		return valueError(column, f, errNotUTF8)
	}
	return err
}

// normalize rewrites a value that is not a string in the form that an export would give it.
func (c *converter) normalize(kind schema.Type, h conventions, f field) (text []byte, err error) {
	switch kind {
	case schema.Bool:
		word, ok := booleans[string(bytes.ToLower(bytes.TrimSpace(f.text)))]
		if !ok {
			return nil, errNotBool
		}
		c.scratch = append(c.scratch[:0], word...)
	case schema.Timestamp:
		var t time.Time
		if t, err = h.instant(string(f.text)); err == nil && !schema.WritableTime(t) && string(f.text) != t.Format(exportedTime) {
			err = schema.ErrTimeRange
		}
		c.scratch = t.AppendFormat(c.scratch[:0], time.RFC3339Nano)
	case schema.Date:
		var t time.Time
		t, err = h.day(string(f.text))
		c.scratch = t.AppendFormat(c.scratch[:0], time.DateOnly)
	case schema.UUID:
		c.scratch = appendUUID(c.scratch[:0], f.text)
	default:
		n, err := h.numeral(string(f.text), kind == schema.Int64)
		switch {
		case err != nil:
			return nil, err
		case c.doubtCodes && f.form != jsonLiteral && isCode(string(bytes.TrimSpace(f.text)), n):
			return nil, errCode
		case kind == schema.Float64:
			c.scratch = n.appendFloat(c.scratch[:0])
		default:
			n.forDisplay = n.forDisplay && f.form != jsonLiteral
			if c.scratch, err = n.appendExact(c.scratch[:0]); err != nil {
				return nil, err
			}
			if kind == schema.Int64 && slices.Contains(c.scratch, '.') {
				return nil, errNotWhole
			}
		}
	}
	return c.scratch, err
}

// appendUUID rewrites a UUID that stands in braces, as Windows writes it, or has no hyphens. The builder judges the result.
func appendUUID(dst, text []byte) []byte {
	text = bytes.TrimSpace(text)
	if bytes.HasPrefix(text, []byte("{")) && bytes.HasSuffix(text, []byte("}")) {
		text = text[1 : len(text)-1]
	}
	if id, err := hex.DecodeString(string(text)); err == nil && len(id) == uuidBytes {
		return schema.AppendUUID(dst, id)
	}
	return append(dst, text...)
}

func isTime(t schema.Type) bool { return t == schema.Timestamp || t == schema.Date }

func valueError(column *schema.Column, f field, cause error) error {
	return fmt.Errorf("column %q: %s %w", column.Name, schema.Excerpt(f.text), cause)
}
