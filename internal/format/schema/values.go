package schema

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"unicode/utf8"
)

var (
	errNull          = errors.New("is null")
	errDecimalRange  = errors.New("has too many digits")
	errNotStoredJSON = errors.New("is not written as a json value is stored")
)

// AppendValues appends the row that has some cells, as [Scanner.Next] gives them. It converts nothing, and so refuses a value that no row has.
// The row is only for printing: the limits on sizes are not enforced, and a json value, which must be valid, may have any form that is on one line and has no spaces around it.
func (t *Table) AppendValues(dst []byte, values []Value) (_ Row, err error) {
	for i := range t.columns {
		c := &t.columns[i]
		if dst, err = c.appendExactly(dst, &values[i]); err != nil {
			return nil, badRequest("a value of column %q %v", c.name, err)
		}
	}
	return dst, nil
}

func (c *column) appendExactly(dst []byte, v *Value) (_ []byte, err error) {
	if v.Null && !c.nullable {
		return nil, errNull
	} else if v.Null {
		return append(dst, cellNull), nil
	}
	dst = c.appendPresent(dst)
	n := int64(v.Number.Lo)
	switch c.kind {
	case kindString:
		return appendStringValue(dst, v.Text), errorUnless(utf8.Valid(v.Text), errNotUTF8)
	case kindJSON:
		isBare := len(bytes.TrimSpace(v.Text)) == len(v.Text) && bytes.IndexByte(v.Text, '\n') < 0
		return appendStringValue(dst, v.Text), errorUnless(isBare && !isJSONNull(v.Text), errNotStoredJSON)
	case kindBytes:
		return endStringValue(append(dst, v.Text...), len(dst), 0), nil
	case kindDecimal:
		return appendDecimalValue(dst, v.Number), errorUnless(v.Number.fitsDecimal(), errDecimalRange)
	case kindUUID:
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, uint64(v.Number.Hi)), v.Number.Lo), nil
	case kindFloat64:
		return binary.LittleEndian.AppendUint64(dst, v.Number.Lo), errorUnless(math.Abs(math.Float64frombits(v.Number.Lo)) <= math.MaxFloat64, errNotFloat)
	case kindBool:
		return append(dst, byte(n)), errorUnless(n == 0 || n == 1, errNotBool)
	case kindTimestamp:
		err = errorUnless(minMicros <= n && n <= maxMicros, ErrTimeRange)
	case kindDate:
		err = errorUnless(isDate(n), errNotDate)
	}
	return binary.AppendVarint(dst, n), err
}

func errorUnless(ok bool, err error) error {
	if ok {
		return nil
	}
	return err
}
