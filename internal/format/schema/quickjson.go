package schema

import (
	"encoding/binary"
	"math/bits"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/quarrytide/tidemark/internal/format/ends"
)

// QuickObject reads the members of a JSON object in about a third of a [jsontext.Decoder]'s time, which is most of what a load costs.
// It takes only what that decoder takes. It gives up on anything else without saying why, and on some valid objects, so ask the decoder then.
type QuickObject struct {
	text     []byte
	at       int
	unquoted []byte // the strings that had escapes
}

// Open begins an object that has at least one member.
func (o *QuickObject) Open(text []byte) bool {
	o.text, o.at, o.unquoted = text, 0, o.unquoted[:0]
	return o.take('{')
}

func (o *QuickObject) skipSpaces() {
	for o.at < len(o.text) && o.text[o.at] <= ' ' && (o.text[o.at] == ' ' || o.text[o.at] == '\n' || o.text[o.at] == '\r' || o.text[o.at] == '\t') {
		o.at++
	}
}

func (o *QuickObject) take(mark byte) bool {
	o.skipSpaces()
	if o.at == len(o.text) || o.text[o.at] != mark {
		return false
	}
	o.at++
	return true
}

func (o *QuickObject) takeAll(expected string) bool {
	end := o.at + len(expected)
	if end > len(o.text) || string(o.text[o.at:end]) != expected {
		return false
	}
	o.at = end
	return true
}

// More steps to the next member, if there is one.
func (o *QuickObject) More() bool { return o.take(',') }

// Close reports whether the object, and the text, end here.
func (o *QuickObject) Close() bool {
	closed := o.take('}')
	o.skipSpaces()
	return closed && o.at == len(o.text)
}

// name returns the name of a member, and steps to its value.
func (o *QuickObject) name() ([]byte, bool) {
	name, kind := o.Value()
	return name, kind == '"' && o.take(':')
}

// NameIs steps to a member's value if it has a name that needs no escapes, and is written without any.
func (o *QuickObject) NameIs(name []byte) bool {
	o.skipSpaces()
	rest, n := o.text[o.at:], len(name)
	if len(rest) < n+3 || rest[0] != '"' || rest[n+1] != '"' || rest[n+2] != ':' || string(rest[1:n+1]) != string(name) || plainLen(rest[1:]) != n {
		return false
	}
	o.at += n + 3
	return true
}

// Value returns a string without its quotes and escapes, or else a number, a boolean or a null as it is written, and the first byte of its JSON.
// That is zero if it gives up, as it does on arrays and objects. The text is valid until the next Open.
func (o *QuickObject) Value() (text []byte, first byte) {
	text, first = o.uncheckedValue()
	if first == '"' && !utf8.Valid(text) {
		return nil, 0
	}
	return text, first
}

// uncheckedValue may return a string that is not UTF-8.
func (o *QuickObject) uncheckedValue() (text []byte, first byte) {
	o.skipSpaces()
	if o.at == len(o.text) {
		return nil, 0
	}
	rest, start := o.text[o.at:], o.at
	first = rest[0]
	switch {
	case first == '"':
		if end := 1 + plainLen(rest[1:]); end < len(rest) && rest[end] == '"' {
			o.at += end + 1
			return rest[1:end], first
		}
		quoted, had := rest[:ends.OfString(rest, 1)], len(o.unquoted)
		var err error
		if o.unquoted, err = jsontext.AppendUnquote(o.unquoted, quoted); err != nil {
			return nil, 0
		}
		o.at += len(quoted)
		return o.unquoted[had:], first
	case first < 'a' && o.takeNumber(), first >= 'a' && (o.takeAll("null") || o.takeAll("true") || o.takeAll("false")):
		return o.text[start:o.at], first
	}
	return nil, 0
}

func (o *QuickObject) takeNumber() bool {
	o.takeAll("-")
	if !o.takeAll("0") && !o.takeDigits() || o.takeAll(".") && !o.takeDigits() {
		return false
	}
	if !o.takeAll("e") && !o.takeAll("E") {
		return true
	}
	_ = o.takeAll("-") || o.takeAll("+")
	return o.takeDigits()
}

func (o *QuickObject) takeDigits() bool {
	rest, n := o.text[o.at:], 0
	for n < len(rest) && rest[n]-'0' <= 9 {
		n++
	}
	o.at += n
	return n > 0
}

// readQuickly gives the builder the row in a JSON object. If it reports false, the builder may have some of the values.
func (p *jsonParser) readQuickly(object []byte) bool {
	o, t := &p.quick, p.table
	o.Open(object)
	o.at = 0
	for i := 0; ; i++ {
		// An export has the members in table order, and no spaces.
		if i == len(t.columns) || !o.takeAll(t.columns[i].prefix) {
			if i > 0 && !o.More() {
				return o.Close()
			} else if i == 0 && !o.take('{') {
				return false
			}
			name, known := o.name()
			if known && (i == len(t.columns) || t.columns[i].name != string(name)) {
				i, known = t.byName[string(name)]
			}
			if !known {
				return false
			}
		}
		if !p.readValueQuickly(i) {
			return false
		}
	}
}

func (p *jsonParser) readValueQuickly(column int) bool {
	o, kind := &p.quick, p.table.columns[column].kind
	if cell := o.appendUsualCell(p.data, &p.table.columns[column]); cell != nil {
		return p.keep(column, cell) == nil
	}
	if kind == kindJSON {
		document := o.text[o.at:][:ends.OfJSON(o.text[o.at:], 1)]
		o.at += len(document)
		return p.Set(column, document) == nil
	}
	switch text, first := o.uncheckedValue(); { // the builder refuses all that is not UTF-8
	case first == 'n':
		return p.SetNull(column) == nil
	case first == 0, first == '"' != kind.quoted(), kind == kindBytes && len(text) > 0 && text[0] == hexMark[0]:
		return false
	default:
		return p.Set(column, text) == nil
	}
}

// appendUsualCell encodes a short integer, or a string of ASCII without escapes, in one pass. For any other value it returns nil, and stays where it is.
func (o *QuickObject) appendUsualCell(dst []byte, c *column) []byte {
	const safeDigits = 18 // which cannot overflow
	switch rest := o.text[o.at:]; {
	case c.kind == kindInt64:
		n, digits := int64(0), 0
		for ; digits < len(rest) && rest[digits]-'0' <= 9; digits++ {
			n = 10*n + int64(rest[digits]-'0')
		}
		if digits == 0 || digits > safeDigits || digits > 1 && rest[0] == '0' {
			return nil
		}
		o.at += digits
		return binary.AppendVarint(c.appendPresent(dst), n)
	case c.kind == kindString && len(rest) > 0 && rest[0] == '"':
		text, f := asciiUpToQuote(rest[1:])
		if len(text) == 0 {
			return nil
		}
		o.at += len(text) + len(`""`)
		return append(binary.AppendUvarint(c.appendPresent(dst), uint64(len(text))<<flagBits|uint64(f)), text...)
	}
	return nil
}

// asciiUpToQuote returns the text before the first quote and its flags, or nothing unless that is ASCII which needs no escape.
func asciiUpToQuote(text []byte) (_ []byte, f flags) {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	for n := 0; n < len(text); n++ {
		for ; n+8 < len(text); n += 8 {
			w := binary.LittleEndian.Uint64(text[n:])
			if stops := toEscape(w) | (((w^ones*',')-ones)|w)&highs; stops != 0 { // only the lowest is sure to be true
				n += bits.TrailingZeros64(stops) / 8
				break
			}
		}
		switch b := text[n]; {
		case b == '"':
			return text[:n], f
		case b >= utf8.RuneSelf || byteFlags[b]&needsEscape != 0:
			return nil, 0
		default:
			f |= byteFlags[b]
		}
	}
	return nil, 0
}
