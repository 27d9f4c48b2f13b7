package schema

import (
	"bytes"
	"errors"
	"io"
	"net/url"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// members says which members of a JSON object are wanted.
type members uint8

const (
	wholeRow members = iota
	keyOnly          // other columns are errors
	keyOfAny         // other members are skipped
	nonKey           // the key's columns are errors
)

// jsonParser feeds JSON to a [Builder]. Parsers are pooled, so that parsing does not allocate.
type jsonParser struct {
	Builder
	input    bytes.Buffer // the one reader that the decoder neither copies nor changes
	decoder  jsontext.Decoder
	quick    QuickObject
	unquoted []byte
	texts    url.Values // unless it is nil, it gets each value as it was written
}

var jsonParsers = sync.Pool{New: func() any { return new(jsonParser) }}

// The builder finds repeated columns at no cost; the decoder would keep a set of names.
var decoderOptions = []jsontext.Options{jsontext.AllowDuplicateNames(true)}

func (t *Table) newJSONParser(input []byte) *jsonParser {
	p := jsonParsers.Get().(*jsonParser)
	p.start(t, input)
	return p
}

func (p *jsonParser) start(t *Table, input []byte) {
	p.bind(t)
	p.input, p.texts = *bytes.NewBuffer(input), nil
	p.decoder.Reset(&p.input, decoderOptions...)
}

func (p *jsonParser) release() { jsonParsers.Put(p) }

// ParseRow appends the row that a JSON object describes to dst, and returns the longer slice.
// It enforces the limits on rows and keys.
func (t *Table) ParseRow(dst, jsonObject []byte) (Row, error) {
	row, _, err := t.ParseSparseRow(dst, jsonObject)
	return row, err
}

// ParseSparseRow is [Table.ParseRow], and also reports whether the object leaves out a column.
func (t *Table) ParseSparseRow(dst, jsonObject []byte) (_ Row, sparse bool, _ error) {
	p := jsonParsers.Get().(*jsonParser)
	defer p.release()
	p.bind(t)
	if !p.readQuickly(jsonObject) {
		p.start(t, jsonObject)
		if err := p.readObject(wholeRow); err != nil {
			return nil, false, err
		}
	}
	_, sparse = p.Unset()
	row, err := p.AppendRow(dst)
	return row, sparse, err
}

// ParseKey returns the encoded primary key in a JSON object that holds just the key's columns.
func (t *Table) ParseKey(jsonObject []byte) ([]byte, error) { return t.parseKey(jsonObject, keyOnly) }

// RoutingKey returns the encoded primary key of a JSON row or key. It ignores other members.
func (t *Table) RoutingKey(jsonObject []byte) ([]byte, error) {
	return t.parseKey(jsonObject, keyOfAny)
}

func (t *Table) parseKey(jsonObject []byte, want members) ([]byte, error) {
	p := t.newJSONParser(jsonObject)
	defer p.release()
	if err := p.readObject(want); err != nil {
		return nil, err
	}
	return p.key()
}

// ParseDelta reads an amount to add to an int64 or decimal column outside the key.
func (t *Table) ParseDelta(column string, jsonValue []byte) (index int, d Number, err error) {
	index, ok := t.byName[column]
	if !ok {
		return 0, Number{}, t.unknownColumn(column)
	}
	c := &t.columns[index]
	if c.inKey {
		return 0, Number{}, badRequest("cannot add to key column %q", column)
	}
	if c.kind != kindInt64 && c.kind != kindDecimal {
		return 0, Number{}, badRequest("cannot add to %s column %q: it must be an int64 or a decimal", t.def.Columns[index].Type, column)
	}
	p := t.newJSONParser(jsonValue)
	defer p.release()
	if kind := p.decoder.PeekKind(); kind == 'n' || len(jsonValue) == 0 {
		return 0, Number{}, badRequest("adding to column %q needs a delta", column)
	}
	if err := p.readValue(index); err != nil {
		return 0, Number{}, err
	}
	d, _ = c.number(p.cell(index))
	return index, d, p.readEnd()
}

func (p *jsonParser) readObject(want members) error {
	if open, err := p.decoder.ReadToken(); err != nil && !errors.Is(err, io.EOF) {
		return invalidJSON(err)
	} else if open.Kind() != '{' {
		return badRequest("a row or key must be a JSON object")
	}
	t := p.table
	for i := 0; p.decoder.PeekKind() != '}'; i++ {
		name, err := p.decoder.ReadValue()
		if err != nil {
			return invalidJSON(err)
		}
		// Members mostly come in table order, which saves the lookup.
		known := i < len(t.columns) && t.columns[i].member == string(name)
		if !known {
			name = p.unquote(name)
			i, known = t.byName[string(name)]
		}
		switch {
		case known && want == nonKey && t.columns[i].inKey:
			err = badRequest("cannot set key column %q: delete the row, and put another", t.columns[i].name)
		case known && (want == wholeRow || want == nonKey || t.columns[i].inKey):
			err = p.readValue(i)
		case want == keyOfAny:
			err = invalidJSON(p.decoder.SkipValue())
		case known:
			err = t.notInKey(i)
		default:
			err = t.unknownColumn(string(name))
		}
		if err != nil {
			return err
		}
	}
	if _, err := p.decoder.ReadToken(); err != nil {
		return invalidJSON(err)
	}
	return p.readEnd()
}

// jsonForms says what each kind of column takes.
var jsonForms = [...]string{
	kindInt64:     "an integer, as a JSON number",
	kindString:    "a JSON string",
	kindTimestamp: "an RFC 3339 time in a JSON string",
	kindDecimal:   `a decimal in a JSON string, such as "12.50"`,
	kindFloat64:   "a JSON number",
	kindBool:      "true or false",
	kindDate:      `a date in a JSON string, such as "2027-01-05"`,
	kindUUID:      "a UUID in a JSON string",
	kindBytes:     "base64 in a JSON string",
}

func (p *jsonParser) readValue(column int) error {
	c := &p.table.columns[column]
	value, err := p.decoder.ReadValue()
	switch {
	case err != nil:
		return badRequest("column %q: invalid JSON: %v", c.name, syntaxCause(err))
	case value[0] == 'n':
		return p.SetNull(column)
	case c.kind == kindJSON:
	case (value[0] == '"') != c.kind.quoted(), c.kind == kindBytes && bytes.HasPrefix(p.unquote(value), []byte(hexMark)):
		return badRequest("column %q takes %s, not %.64s", c.name, jsonForms[c.kind], []byte(value))
	case value[0] == '"':
		value = p.unquote(value)
	}
	if p.texts != nil {
		p.texts.Set(c.name, string(value))
	}
	return p.Set(column, value)
}

func (p *jsonParser) readEnd() error {
	if len(bytes.TrimLeft(p.decoder.UnreadBuffer(), " \t\r\n")) > 0 {
		return badRequest("invalid JSON: more follows the value")
	}
	return nil
}

// unquote returns the text of a JSON string that the decoder has checked. It is valid until the next call.
func (p *jsonParser) unquote(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	p.unquoted, _ = jsontext.AppendUnquote(p.unquoted[:0], quoted)
	return p.unquoted
}

func invalidJSON(err error) error {
	if err == nil {
		return nil
	}
	return badRequest("invalid JSON: %v", syntaxCause(err))
}

// syntaxCause drops the decoder's name and position from its error.
func syntaxCause(err error) error {
	if e, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return e.Err
	}
	return err
}
