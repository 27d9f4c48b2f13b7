package pgcopy

// Logical replication sends values as text, which unlike the binary format exists for every type.

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// TextSettings returns the settings under which a session prints values as [Text] takes them, and always alike.
func TextSettings() map[string]string {
	return map[string]string{"DateStyle": "ISO, YMD", "TimeZone": "UTC", "IntervalStyle": "iso_8601", "extra_float_digits": "3", "bytea_output": "hex"}
}

// narrower has the types whose values all fit one of ours that is sent in another way.
var narrower = map[OID]schema.Type{
	21:   schema.Int64, // smallint
	23:   schema.Int64, // integer
	26:   schema.Int64, // oid
	700:  schema.Float64,
	1114: schema.Timestamp, // without a time zone, which is taken as UTC
	3802: schema.JSON,
}

const (
	modifierHeader = 4
	int64Digits    = 18
)

// ColumnOf returns the column that holds the values of one of PostgreSQL's types, given with its modifier. It is nullable outside the key.
// A type that has no counterpart, such as an array or a numeric without a precision, is held as its text.
func ColumnOf(name string, oid OID, modifier int32, inKey bool) schema.Column {
	c := schema.Column{Name: name, Type: TypeOf(oid), Nullable: !inKey}
	if c.Type == "" {
		c.Type = narrower[oid]
	}
	if c.Type == schema.Decimal {
		c.Type, c.Scale = numericType(modifier, inKey)
	}
	if c.Type == "" {
		c.Type = schema.String
	}
	return c
}

// numericType reads a modifier that has the precision in its upper half, and the scale as a signed number of 11 bits.
func numericType(modifier int32, inKey bool) (schema.Type, *int) {
	precision, scale := int((modifier-modifierHeader)>>16), int((modifier-modifierHeader)<<21>>21)
	digits := max(precision-min(scale, 0), scale)
	switch {
	case modifier < modifierHeader || digits > schema.MaxDigits:
		return schema.String, nil
	case inKey && scale <= 0 && digits <= int64Digits:
		return schema.Int64, nil
	}
	return schema.Decimal, new(max(scale, 0))
}

// Text returns a value that PostgreSQL has printed as [schema.Builder.Set] takes it. The result is valid until scratch is used again.
func Text(scratch *[]byte, c *schema.Column, printed []byte) ([]byte, error) {
	const dateBytes, timeBytes = len("2027-01-05"), len("2027-01-05 09:30:00")
	switch c.Type {
	case schema.Bool:
		*scratch = strconv.AppendBool((*scratch)[:0], string(printed) == "t")
		return *scratch, nil
	case schema.Date:
		if len(printed) != dateBytes {
			return nil, outOfRange(c, printed)
		}
	case schema.Timestamp:
		if len(printed) < timeBytes || printed[dateBytes] != ' ' || bytes.HasSuffix(printed, []byte("BC")) {
			return nil, outOfRange(c, printed)
		}
		*scratch = append(append((*scratch)[:0], bytes.TrimSuffix(printed, []byte("+00"))...), 'Z')
		(*scratch)[dateBytes] = 'T'
		return *scratch, nil
	}
	return printed, nil
}

func outOfRange(c *schema.Column, printed []byte) error {
	return fmt.Errorf("column %q: %s %w", c.Name, schema.Excerpt(printed), schema.ErrTimeRange)
}
