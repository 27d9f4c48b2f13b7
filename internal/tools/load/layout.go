package load

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// headerSearchLines is how far down a CSV header may be.
const headerSearchLines = 50

var (
	// No CSV header looks like these: a field with a quote in it starts with one.
	jsonObjectStart = regexp.MustCompile(`^\s*\{\s*"`)
	jsonArrayStart  = regexp.MustCompile(`^\s*\[\s*\{\s*"`)

	simpleName = regexp.MustCompile(`^[\pL\pN_ ]+$`)

	errNoHeaderLeft = errors.New("--skip-footer leaves not even a header: lower it, or pass --format ndjson or --no-header if there is none")
	errJSONArray    = errors.New("the input is one JSON array, not one object a line: convert it with jq -c '.[]'")
)

// layout says where the records of a text are, and how they divide into fields.
type layout struct {
	start position // of the first record
	ends  schema.LineEnds

	csv      *schema.Dialect // nil for NDJSON
	header   [][]byte        // a name for each CSV field
	headerAt position
	// headerLine is the header as it was written, or nil if it was assumed.
	headerLine []byte
	// bare is set if needless quotes may be text. It says, by field, whether the column has values without quotes.
	bare []bool
	// doubtQuotes says that the file could come from a program that quotes nothing.
	doubtQuotes bool
	// quoted says, by field, whether all of the column's text stands in quotes, so that a word without them is something else.
	quoted []bool
}

// repeatsHeader reports whether a record is the header again, as it is where files were joined.
func (l *layout) repeatsHeader(record []byte) bool {
	return l.headerLine != nil && bytes.Equal(bytes.TrimPrefix(record, []byte(byteOrderMark)), l.headerLine)
}

// semicolons reports whether the file has the delimiter of countries that write a decimal comma.
func (l *layout) semicolons() bool { return l.csv != nil && l.csv.Delimiter == ';' }

func (l *layout) recordLen(text []byte) int {
	if l.csv != nil {
		return l.csv.RecordLen(text)
	}
	return l.ends.FirstLen(text)
}

// findLayout studies the head of the input. A CSV header is the line that has most of the given names, or with NoTitle the first that has any.
func findLayout(in *input, known *names, opts Options) (*layout, error) {
	l, err := findHeader(in, known, opts)
	if err == nil {
		l.doubtQuotes = l.mayQuoteNothing(opts)
		l.bare, l.quoted = l.findBareColumns(in, opts), l.findQuotedColumns(in, opts)
	}
	return l, err
}

func findHeader(in *input, known *names, opts Options) (*layout, error) {
	l := &layout{start: in.top, ends: in.ends, headerAt: in.top}
	text := in.head[in.top.offset:]
	switch {
	case opts.Format != "csv" && jsonArrayStart.Match(text):
		return nil, errJSONArray
	case opts.Format == "ndjson", opts.Format == "" && opts.Delimiter == 0 && jsonObjectStart.Match(text):
		return l, nil
	case in.whole && blank(text) && opts.SkipFooter > 0 && !opts.NoHeader:
		return nil, errNoHeaderLeft
	case in.whole && blank(text):
		return l, nil // as an empty table exports
	case opts.NoHeader:
		return l, l.assumeHeader(text, known, opts)
	}

	best := 0
	var rival *LineError
	var afterGap bool
	for at := in.top; at.line < in.top.line+headerSearchLines && at.offset < int64(len(in.head)); {
		next, err := in.nextLine(at)
		if err != nil {
			break
		}
		settled := opts.NoTitle && best > 0
		for _, delimiter := range opts.delimiters() {
			dialect := opts.dialect(delimiter, in.ends)
			record := firstRecord(in.head[at.offset:], dialect) // a name may have a line break in it
			if len(record) == len(in.head[at.offset:]) && !in.whole {
				continue
			}
			line := bytes.Clone(trimLineEnd(record)) // the layout outlives the head
			dialect, header := splitHeader(line, dialect, known)
			// A title such as "Account" names as many known columns as the header below it, if only the key is known.
			score := known.count(header)
			tied := opts.creating() && best > 0 && score == best && countValues(header) > 1
			switch {
			case !settled && (score > best || tied && countValues(l.header) == 1 && !blank(l.header[0])):
				rival = nil
				best, l.csv, l.start = score, &dialect, position{at.offset + int64(len(record)), at.line + l.countLines(record)}
				l.header, l.headerAt, l.headerLine = header, at, line
			case tied && rival == nil && !opts.Verbatim && at.offset >= l.start.offset && l.hasRival(header, known, at == l.start, afterGap):
				rival = &LineError{at.line, fmt.Errorf("both this line and line %d name the key, and could be the header: "+
					"pass --skip-lines %d if this one is, or --verbatim to load it as a row", l.headerAt.line, at.line-1)}
			}
		}
		at, afterGap = next, len(bytes.Trim(in.line(at), " \r\n"+string(opts.delimiters()))) == 0
	}
	if rival != nil {
		return nil, rival
	}
	if best > 0 {
		return l, nil
	}
	first := trimLineEnd(in.line(in.top))
	if !utf8.Valid(first) || bytes.IndexByte(first, 0) >= 0 {
		return nil, errNotText
	}
	advice := "for CSV without a header pass --no-header, and for other text above the rows --skip-lines"
	if opts.creating() {
		advice = "the key must be among the columns of a header"
	}
	return nil, &LineError{in.top.line, fmt.Errorf("%s is neither a JSON object nor a CSV header with the table's columns: %s", schema.Excerpt(first), advice)}
}

func countValues(fields [][]byte) int { return len(slices.DeleteFunc(slices.Clone(fields), blank)) }

// hasRival reports whether a later line that names the key could be the header, and l's own a title such as "Customer,ACME".
// It has no number, is not that header again, and spells the key as the user or that header does.
// It follows a blank line. Or else it has the key's name under that name, and comes next or has more values.
func (l *layout) hasRival(later [][]byte, key *names, comesNext, afterGap bool) bool {
	var own []string
	for _, name := range l.header {
		own = append(own, string(name))
	}
	header, spellsKey := newNames(own), false
	for i, text := range later {
		if _, isNumber := readNumeral(string(text), '.'); isNumber {
			return false
		}
		column := key.find(text)
		inPlace := i < len(l.header) && key.find(l.header[i]) == column && (comesNext || countValues(later) > countValues(l.header))
		spellsKey = spellsKey || column != noColumn && (key.has(text) || header.has(text)) && (inPlace || afterGap)
	}
	return spellsKey && 2*header.count(later) <= len(later)
}

// delimiters returns those that the file may have.
func (o *Options) delimiters() []byte {
	if o.Delimiter != 0 {
		return []byte{o.Delimiter}
	}
	return []byte{',', ';', '\t', '|'}
}

func (o *Options) dialect(delimiter byte, ends schema.LineEnds) schema.Dialect {
	return schema.Dialect{Delimiter: delimiter, LineEnds: ends, Literal: o.Quoting == NoQuoting}
}

// firstRecord returns text up to the end of its first record, or all of it.
func firstRecord(text []byte, d schema.Dialect) []byte {
	return text[:cmp.Or(d.RecordLen(text), len(text))]
}

// splitHeader divides a line into names, and notices a space after every delimiter.
func splitHeader(line []byte, d schema.Dialect, known *names) (schema.Dialect, [][]byte) {
	fields, err := d.Split(nil, line)
	// A column's own name may start with a space.
	unpadded := func(f schema.Field) bool {
		return f.Quoted || known.has(f.Text) || len(f.Text) > 0 && f.Text[0] != ' '
	}
	d.Padded = len(fields) > 1 && bytes.HasPrefix(fields[1].Text, []byte(" ")) && !slices.ContainsFunc(fields[1:], unpadded)
	if d.Padded {
		fields, err = d.Split(nil, line)
	}
	if err != nil {
		return d, nil
	}
	header := make([][]byte, len(fields))
	for i, f := range fields {
		header[i] = f.Text
	}
	return d, header
}

// quotesAll reports whether every field in the head of a CSV is quoted, and a name needlessly.
// That is never so in an export.
func (l *layout) quotesAll(in *input) bool {
	all := l.start != l.headerAt && slices.ContainsFunc(l.header, simpleName.Match)
	end := l.start.offset + int64(len(in.headChunk(l).text))
	_ = l.eachRecord(chunk{l.headerAt, in.head[l.headerAt.offset:end]}, func(record []byte) error {
		if all && (l.repeatsHeader(record) || !l.filler(record)) {
			fields, _ := l.csv.Split(nil, record) // a bad record is reported when its turn comes
			all = !slices.ContainsFunc(fields, func(f schema.Field) bool { return !f.Quoted })
		}
		return nil
	})
	return all
}

// assumeHeader takes the table's columns as the header, with the one delimiter that gives as many fields.
func (l *layout) assumeHeader(text []byte, known *names, opts Options) error {
	for _, name := range known.list {
		l.header = append(l.header, []byte(name))
	}
	rows := bytes.TrimLeft(text, "\r\n")
	for _, delimiter := range opts.delimiters() {
		d := opts.dialect(delimiter, l.ends)
		fields, err := d.Split(nil, trimLineEnd(firstRecord(rows, d)))
		switch {
		case err != nil || len(fields) != len(l.header):
		case l.csv == nil:
			l.csv = &d
		case len(fields) > 1:
			line := l.start.line + l.countLines(text[:len(text)-len(rows)])
			return &LineError{line, fmt.Errorf("both %q and %q divide the row into %d fields: pass --delimiter", l.csv.Delimiter, delimiter, len(fields))}
		}
	}
	if l.csv == nil { // the first row will say what is wrong
		l.csv = new(opts.dialect(opts.delimiters()[0], l.ends))
	}
	return nil
}
