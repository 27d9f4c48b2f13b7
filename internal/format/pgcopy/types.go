// Package pgcopy maps Tidemark's column types to PostgreSQL's, and converts rows to and from the binary format of its COPY.
//
// No setting of a session changes that format, except that text must be asked for in UTF-8. A value is converted exactly, or refused.
package pgcopy

import (
	"fmt"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// OID is the number of one of PostgreSQL's own types, which is the same in every database.
type OID uint32

const varchar OID = 1043

var types = map[schema.Type]struct {
	name string
	oid  OID
}{
	schema.Int64:     {"bigint", 20},
	schema.Decimal:   {"numeric", 1700},
	schema.Float64:   {"double precision", 701},
	schema.Bool:      {"boolean", 16},
	schema.String:    {"text", 25},
	schema.Timestamp: {"timestamptz", 1184},
	schema.Date:      {"date", 1082},
	schema.UUID:      {"uuid", 2950},
	schema.JSON:      {"json", 114}, // jsonb would reorder members and rewrite numbers
	schema.Bytes:     {"bytea", 17},
}

// TypeName returns the type that holds a compiled column's values, as SQL writes it.
func TypeName(c schema.Column) string {
	if c.Type == schema.Decimal {
		return fmt.Sprintf("numeric(%d, %d)", schema.MaxDigits, *c.Scale)
	}
	return types[c.Type].name
}

// TypeOf returns the type whose values are sent as those of one of PostgreSQL's are, or "" if there is none.
func TypeOf(oid OID) schema.Type {
	if oid == varchar {
		return schema.String
	}
	for t, pg := range types {
		if pg.oid == oid {
			return t
		}
	}
	return ""
}
