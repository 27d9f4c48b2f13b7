package schema

// A json value is stored as text. That has no spaces between its tokens, and its strings are escaped as those of a string
// column are. Numbers keep their digits, and members their order. So it fits on a line, and storing it again changes nothing.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/quarrytide/tidemark/internal/format/ends"
)

// MaxJSONDepth is how deeply the arrays and objects of a json value may be nested.
const MaxJSONDepth = 100

var (
	errJSONDepth = fmt.Errorf("has arrays or objects that are nested more than %d deep", MaxJSONDepth)
	errNotJSON   = errors.New("is not one JSON value")
)

// documentReader is pooled, so that checking a value does not allocate.
type documentReader struct {
	input    bytes.Buffer
	decoder  jsontext.Decoder
	unquoted []byte
}

var documentReaders = sync.Pool{New: func() any { return new(documentReader) }}

const jsonSpaces = " \t\r\n"

// isJSONNull reports whether text is JSON's null. NDJSON has one way to write that and a null cell, so they are one value.
func isJSONNull(text []byte) bool { return string(bytes.Trim(text, jsonSpaces)) == "null" }

// appendDocument appends the stored text of a json value. It refuses an object that has a name twice, since readers disagree on its meaning.
func appendDocument(dst, text []byte) ([]byte, error) {
	r := documentReaders.Get().(*documentReader)
	defer documentReaders.Put(r)
	r.input = *bytes.NewBuffer(text)
	r.decoder.Reset(&r.input)
	value, err := r.decoder.ReadValue()
	if errors.Is(err, io.EOF) || err == nil && len(bytes.TrimLeft(r.decoder.UnreadBuffer(), jsonSpaces)) > 0 {
		return dst, errNotJSON
	} else if err != nil {
		return dst, fmt.Errorf("%w: %w", errNotJSON, syntaxCause(err))
	}
	for at, depth := 0, 0; at < len(value); at++ {
		switch b := value[at]; b {
		case ' ', '\t', '\r', '\n':
			continue
		case '"':
			quoted := value[at:][:ends.OfString(value[at:], 1)]
			dst, at = r.appendString(dst, quoted), at+len(quoted)-1
			continue
		case '[', '{':
			depth++
			if depth > MaxJSONDepth {
				return dst, errJSONDepth
			}
		case ']', '}':
			depth--
		}
		dst = append(dst, value[at])
	}
	return dst, nil
}

// appendString takes a JSON string that the decoder has checked.
func (r *documentReader) appendString(dst, quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return append(dst, quoted...)
	}
	r.unquoted, _ = jsontext.AppendUnquote(r.unquoted[:0], quoted)
	return appendJSONString(dst, r.unquoted, needsEscape)
}
