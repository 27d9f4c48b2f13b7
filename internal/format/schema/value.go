package schema

import (
	"encoding/binary"
	"errors"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"
)

var (
	errNotInt     = errors.New("is not an integer")
	errIntRange   = errors.New("does not fit in an int64")
	errNotFloat   = errors.New("is not a number")
	errFloatRange = errors.New("does not fit in a float64")
	errNotBool    = errors.New("is not true or false")
	errNotUTF8    = errors.New("is invalid UTF-8")
)

// appendCell encodes a value given as text, without quotes or escapes.
func (c *column) appendCell(dst, text []byte) ([]byte, error) {
	dst, err := c.appendValue(c.appendPresent(dst), text)
	if err != nil {
		return dst, badRequest("column %q: %s %v", c.name, Excerpt(text), err)
	}
	return dst, nil
}

func (c *column) appendValue(dst, text []byte) ([]byte, error) {
	switch c.kind {
	case kindInt64:
		v, err := strconv.ParseInt(string(text), 10, 64)
		return binary.AppendVarint(dst, v), numeralError(err, errNotInt, errIntRange)
	case kindTimestamp:
		v, err := parseTimestamp(text)
		return binary.AppendVarint(dst, v), err
	case kindDecimal:
		v, err := parseDecimal(text, c.scale)
		return appendDecimalValue(dst, v), err
	case kindFloat64:
		if strings.ContainsAny(string(text), "nNxX_") { // strconv takes NaN, Inf and Go's literals
			return dst, errNotFloat
		}
		v, err := strconv.ParseFloat(string(text), 64)
		return binary.LittleEndian.AppendUint64(dst, math.Float64bits(v)), numeralError(err, errNotFloat, errFloatRange)
	case kindBool:
		switch string(text) {
		case "true":
			return append(dst, 1), nil
		case "false":
			return append(dst, 0), nil
		}
		return dst, errNotBool
	case kindDate:
		v, err := parseDate(text)
		return binary.AppendVarint(dst, v), err
	case kindUUID:
		id, err := parseUUID(text)
		return append(dst, id[:]...), err
	case kindJSON:
		out, err := appendDocument(dst, text)
		return endStringValue(out, len(dst), textFlags(out[len(dst):])), err
	case kindBytes:
		out, err := appendDecodedBytes(dst, text)
		return endStringValue(out, len(dst), 0), err
	default:
		if !utf8.Valid(text) {
			return dst, errNotUTF8
		}
		return appendStringValue(dst, text), nil
	}
}

// numeralError rewords an error from strconv for the user.
func numeralError(err, syntax, outOfRange error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, strconv.ErrRange):
		return outOfRange
	default:
		return syntax
	}
}
