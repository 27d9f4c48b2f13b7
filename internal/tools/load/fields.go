package load

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// form is how a value was written.
type form uint8

const (
	csvNothing form = iota // an empty field, without quotes
	csvText
	null
	jsonString
	jsonLiteral // a number or a boolean
	jsonNested
)

const (
	// quotedNothing is the one spelling of null that has quotes.
	quotedNothing = `""`
	// textFormatNull is null in the text format of PostgreSQL and MySQL.
	textFormatNull = `\N`
)

// field is a named value in a record of either format.
type field struct {
	name []byte
	text []byte // without quotes or escapes
	form form
	// mayBeNull says that the text could as well be the file's word for null.
	mayBeNull bool
}

var (
	errNotObject   = errors.New("the line is not a JSON object")
	errAfterObject = errors.New("more follows the JSON object: a line holds one object, and no comma after it")
	errOpenObject  = errors.New("the JSON object does not end on its line (jq -c puts each on one)")

	errEscapeOrText = errors.New("could be text, or have the escapes of PostgreSQL's and MySQL's text format: " +
		"export the table as CSV instead, or pass --verbatim to keep the backslashes")

	// onlyEscapes matches text in which every backslash starts an escape of that format.
	onlyEscapes = regexp.MustCompile(`^([^\\]|\\[\\bfnrtv0]|\\$)*$`)
)

// splitter divides records into fields, which last until the next call.
type splitter struct {
	*layout
	null string
	// doubtNull says that a word may mean null. With refuseNull, \N is an error at once, before it can make a new column text.
	doubtNull, refuseNull bool
	// doubtEscapes says that backslashes may mean what they do in the text format of PostgreSQL and MySQL.
	doubtEscapes bool

	fields    []field
	csvFields []schema.Field
	quick     schema.QuickObject
	names     [][]byte // of the last object that the decoder has read, which all differ
	json      bytes.Buffer
	decoder   jsontext.Decoder
}

func (l *layout) newSplitter(opts Options) *splitter {
	s := &splitter{layout: l, null: opts.Null}
	if l.csv != nil && !opts.Verbatim {
		s.doubtNull, s.refuseNull = true, opts.creating()
		s.doubtEscapes = l.csv.Delimiter == '\t' || opts.Null == textFormatNull
	}
	return s
}

func (s *splitter) split(record []byte) ([]field, error) {
	s.fields = s.fields[:0]
	var err error
	if s.csv != nil {
		err = s.splitCSV(record)
	} else if err = s.splitJSON(record); errors.Is(err, io.ErrUnexpectedEOF) {
		err = errOpenObject
	} else if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		err = fmt.Errorf("invalid JSON at byte %d: %w", syntax.ByteOffset+1, syntax.Err)
		if name := syntax.JSONPointer.LastToken(); name != "" {
			err = fmt.Errorf("column %s: %w", schema.Excerpt(name), err)
		}
	}
	return s.fields, err
}

func (s *splitter) splitCSV(record []byte) (err error) {
	s.csvFields, err = s.csv.Split(s.csvFields[:0], record)
	if err != nil && s.doubtQuotes {
		err = fmt.Errorf("%w; if the file's quotes are text, pass --quoting none", err)
	}
	switch n := len(s.csvFields); {
	case err != nil && n < len(s.header):
		return fmt.Errorf("column %s: %w", schema.Excerpt(s.header[n]), err)
	case err != nil:
		return err
	case n < len(s.header):
		return fmt.Errorf("the row ends before column %s: it has %d of %d fields", schema.Excerpt(s.header[n]), n, len(s.header))
	case n > len(s.header):
		// Even extra fields that are empty are an error, because an unquoted 1,234 may have shifted the fields after it.
		return fmt.Errorf("the row has %d fields, not %d: a value with %q in it needs quotes", n, len(s.header), s.csv.Delimiter)
	}
	if err := s.refuseQuotes(record, s.csvFields, s.null); err != nil {
		return err
	}
	for i, f := range s.csvFields {
		kind := csvText
		switch {
		case f.Quoted && len(f.Text) == 0 && s.null == quotedNothing:
			kind = null
		case f.Quoted && s.null != textFormatNull: // MySQL can put quotes around its escapes
		case !f.Quoted && len(f.Text) == 0:
			kind = csvNothing
		case !f.Quoted && string(f.Text) == s.null:
			kind = null
		case !f.Quoted && s.refuseNull && string(f.Text) == textFormatNull:
			return nullOrText(s.header[i], f.Text)
		case s.doubtEscapes && bytes.IndexByte(f.Text, '\\') >= 0 && onlyEscapes.Match(f.Text):
			return fmt.Errorf("column %s: %s %w", schema.Excerpt(s.header[i]), schema.Excerpt(f.Text), errEscapeOrText)
		}
		s.fields = append(s.fields, field{s.header[i], f.Text, kind, s.doubtNull && kind == csvText && !f.Quoted && s.mayBeNull(i, f.Text)})
	}
	return nil
}

// splitQuickly takes an object whose names are some of the last ones that the decoder has read, in their order. So none comes twice.
func (s *splitter) splitQuickly(record []byte) bool {
	o, names := &s.quick, s.names
	for more := o.Open(record); more; more = o.More() {
		for len(names) > 0 && !o.NameIs(names[0]) {
			names = names[1:]
		}
		text, first := o.Value()
		if first == 0 || len(names) == 0 {
			return false
		}
		s.fields, names = append(s.fields, field{name: names[0], text: text, form: formOf(first)}), names[1:]
	}
	return len(s.fields) > 0 && o.Close()
}

// formOf takes the first byte of a JSON value.
func formOf(first byte) form {
	switch first {
	case '"':
		return jsonString
	case 'n':
		return null
	case '{', '[':
		return jsonNested
	}
	return jsonLiteral
}

func (s *splitter) splitJSON(record []byte) error {
	if s.splitQuickly(record) {
		return nil
	}
	s.fields, s.names = s.fields[:0], s.names[:0]
	// Values read from a bytes.Buffer point into it, so they outlive the next read.
	s.json = *bytes.NewBuffer(record)
	s.decoder.Reset(&s.json)
	if open, err := s.decoder.ReadToken(); err != nil || open.Kind() != '{' {
		return errNotObject
	}
	for s.decoder.PeekKind() != '}' {
		name, err := s.decoder.ReadValue()
		if err != nil {
			return err
		}
		value, err := s.decoder.ReadValue()
		if err != nil {
			return err
		}
		f := field{name: unquote(name), text: value, form: formOf(value[0])}
		if f.form == jsonString {
			f.text = unquote(value)
		}
		s.fields, s.names = append(s.fields, f), append(s.names, f.name)
	}
	if _, err := s.decoder.ReadToken(); err != nil {
		return err
	}
	if !blank(s.decoder.UnreadBuffer()) {
		return errAfterObject
	}
	return nil
}

// unquote returns the text of a JSON string that the decoder has checked.
func unquote(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, quoted)
	return text
}

// filler reports whether a record holds no value. Such a record has only spaces, delimiters and empty quotes, or is the header
// again, or is PostgreSQL's end mark. Some tables can have such a row, so call it only once the record has failed to convert.
func (l *layout) filler(record []byte) bool {
	if l.csv == nil {
		return blank(record)
	}
	fields, err := l.csv.Split(nil, record)
	for _, f := range fields {
		if !blank(f.Text) {
			return string(record) == `\.` || l.repeatsHeader(record)
		}
	}
	return err == nil
}
