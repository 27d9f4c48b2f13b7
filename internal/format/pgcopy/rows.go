package pgcopy

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// The rows of a COPY stand between these.
const (
	Header  = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00"
	Trailer = "\xff\xff"
)

const (
	nullLength = 1<<32 - 1
	// PostgreSQL counts from the year 2000.
	epochDays   = 10957
	epochMicros = epochDays * 86400_000000
)

var (
	errNUL      = errors.New("has a NUL character, which PostgreSQL's text cannot hold")
	errCutShort = errors.New("a row is cut short")
	errLength   = errors.New("has the wrong length")

	be = binary.BigEndian
)

// AppendRow appends a row of some compiled columns.
func AppendRow(dst []byte, columns []schema.Column, values []schema.Value) ([]byte, error) {
	dst = be.AppendUint16(dst, uint16(len(columns)))
	for i := range columns {
		c, v := &columns[i], &values[i]
		dst = be.AppendUint32(dst, nullLength)
		if v.Null {
			continue
		} else if c.Type == schema.String && bytes.IndexByte(v.Text, 0) >= 0 {
			return nil, fmt.Errorf("column %q %w", c.Name, errNUL)
		}
		start := len(dst)
		dst = appendValue(dst, c, v)
		be.PutUint32(dst[start-4:], uint32(len(dst)-start))
	}
	return dst, nil
}

func appendValue(dst []byte, c *schema.Column, v *schema.Value) []byte {
	switch n := v.Number.Lo; c.Type {
	case schema.Int64, schema.Float64:
		return be.AppendUint64(dst, n)
	case schema.Timestamp:
		return be.AppendUint64(dst, n-epochMicros)
	case schema.Date:
		return be.AppendUint32(dst, uint32(n-epochDays))
	case schema.Bool:
		return append(dst, byte(n))
	case schema.UUID:
		return be.AppendUint64(be.AppendUint64(dst, uint64(v.Number.Hi)), n)
	case schema.Decimal:
		return appendNumeric(dst, v.Number, *c.Scale)
	}
	return append(dst, v.Text...)
}

// ReadRow is the inverse of [AppendRow], and returns what follows the row. The values point into data.
// They may be out of Tidemark's range, as an infinite time is, and [schema.Table.AppendValues] refuses those.
func ReadRow(values []schema.Value, columns []schema.Column, data []byte) (rest []byte, _ error) {
	if len(data) < 2 {
		return nil, errCutShort
	} else if n := be.Uint16(data); int(n) != len(columns) {
		return nil, fmt.Errorf("a row has %d columns, and not %d", n, len(columns))
	}
	data = data[2:]
	for i := range columns {
		if len(data) < 4 {
			return nil, errCutShort
		}
		length := be.Uint32(data)
		data, values[i].Null = data[4:], length == nullLength
		if values[i].Null {
			continue
		} else if uint64(length) > uint64(len(data)) {
			return nil, errCutShort
		}
		if err := readValue(&values[i], &columns[i], data[:length]); err != nil {
			return nil, fmt.Errorf("a value of column %q %w", columns[i].Name, err)
		}
		data = data[length:]
	}
	return data, nil
}

func readValue(v *schema.Value, c *schema.Column, field []byte) (err error) {
	var n int64
	switch t := c.Type; {
	case t == schema.String, t == schema.JSON, t == schema.Bytes:
		v.Text = field
	case (t == schema.Int64 || t == schema.Float64) && len(field) == 8:
		n = int64(be.Uint64(field))
	case t == schema.Timestamp && len(field) == 8:
		n = int64(be.Uint64(field)) + epochMicros // what wraps around is still far out of range
	case t == schema.Date && len(field) == 4:
		n = int64(int32(be.Uint32(field))) + epochDays
	case t == schema.Bool && len(field) == 1:
		n = int64(field[0])
	case t == schema.UUID && len(field) == 16:
		v.Number = schema.Number{Hi: int64(be.Uint64(field)), Lo: be.Uint64(field[8:])}
		return nil
	case t == schema.Decimal:
		v.Number, err = readNumeric(field, *c.Scale)
		return err
	default:
		return errLength
	}
	v.Number = schema.Number{Hi: n >> 63, Lo: uint64(n)}
	return nil
}
