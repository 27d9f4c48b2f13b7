// Package changes turns PostgreSQL's logical replication messages into rows, and reduces many transactions to one write for each key.
// It has no I/O and no clock.
//
// A message leaves out the large values that an update has not changed. Such a row is completed from earlier changes, or else
// names the row that has those values: see [Write].
package changes

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"

	"github.com/quarrytide/tidemark/internal/format/pgcopy"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// LSN is a place in PostgreSQL's log. As a position, it stands for the transactions whose commit records begin before it.
type LSN = pglogrepl.LSN

// History says how a table in the cluster differs from what the stream has of it.
type History struct {
	// Copied is the position of the table's copy, or of the earliest part of that. Earlier transactions are skipped.
	Copied LSN `json:",omitempty"`
	// Described is the oldest transaction that may have committed after the table was described for its copy.
	Described uint32 `json:",omitempty"`
	// Added has the columns that came after the copy, each with a position after which no row lacks it, until the stream has passed that.
	Added map[string]LSN `json:",omitempty"`
	// Newcomers has the partitions that came after the copy, until the stream has passed them.
	Newcomers []Arrival `json:",omitempty"`
}

// Arrival describes a partition that came without rows, and was first seen at some position.
// The transaction that made it can have emptied it again, which leaves no trace in the stream or the catalog.
type Arrival struct {
	Partition uint32
	Maker     uint32 // a transaction, or a subtransaction, whose id is above its parent's
	Seen      LSN
}

// mayBeMadeBy reports whether a piece may be of the transaction that made the partition.
func (a Arrival) mayBeMadeBy(p *Piece) bool { return p.Reach <= a.Seen && int32(p.XID-a.Maker) <= 0 }

// Type is a column's type in PostgreSQL.
type Type struct {
	OID      uint32
	Modifier int32
}

// Table is one of the publication's tables.
type Table struct {
	Name    string
	OID     uint32
	Schema  *schema.Table
	Columns []schema.Column
	// Types has those of the columns.
	Types []Type
	// Partitions has the OIDs of those that hold its rows.
	Partitions []uint32
	History
}

// NewTable takes the columns in PostgreSQL's order. All outside the key must be nullable.
func NewTable(oid uint32, definition schema.Definition, history History) (*Table, error) {
	compiled, err := schema.Compile(definition)
	if err != nil {
		return nil, err
	}
	columns := compiled.Definition().Columns
	return &Table{Name: definition.Name, OID: oid, Schema: compiled, Columns: columns, Types: make([]Type, len(columns)), History: history}, nil
}

// KeyJSON returns an encoded key as a JSON object.
func (t *Table) KeyJSON(key string) []byte {
	object, _ := t.Schema.AppendKeyJSON(nil, []byte(key)) // the key came from the same table
	return object
}

// KeyOf returns the encoded key of a row.
func (t *Table) KeyOf(row schema.Row) string {
	var room [32]byte
	return string(t.Schema.AppendKey(room[:0], row))
}

// fill returns a row that has another's values in some columns.
func (t *Table) fill(row, from schema.Row, columns []int) schema.Row {
	filled := make(schema.Row, 0, len(row)+len(from))
	for i := range t.Columns {
		var own, other []byte
		own, row = t.Schema.CutCell(i, row)
		other, from = t.Schema.CutCell(i, from)
		if slices.Contains(columns, i) {
			own = other
		}
		filled = append(filled, own...)
	}
	return filled
}

// Converter makes rows of the values that PostgreSQL prints. It is not safe for concurrent use.
type Converter struct {
	table   *Table
	builder *schema.Builder
	scratch []byte
}

// NewConverter returns a converter of the table's rows.
func (t *Table) NewConverter() *Converter {
	return &Converter{table: t, builder: t.Schema.NewBuilder()}
}

// AppendRow takes a value for each column, which is nil for null. It converts exactly, or fails.
func (c *Converter) AppendRow(dst []byte, values [][]byte) (schema.Row, error) {
	return c.appendRow(dst, values, false)
}

// Key returns the encoded key of a row, whatever its other values are.
func (c *Converter) Key(values [][]byte) (string, error) {
	var room [64]byte
	row, err := c.appendRow(room[:0], values, true)
	if err != nil {
		return "", err
	}
	return c.table.KeyOf(row), nil
}

func (c *Converter) appendRow(dst []byte, values [][]byte, keyOnly bool) (schema.Row, error) {
	c.builder.Reset()
	for i, printed := range values {
		column := &c.table.Columns[i]
		if printed == nil || keyOnly && column.Nullable {
			continue
		}
		if column.Type == schema.JSON && string(bytes.TrimSpace(printed)) == "null" {
			return nil, fmt.Errorf("column %q: JSON's null cannot be told from SQL's here", column.Name)
		}
		text, err := pgcopy.Text(&c.scratch, column, printed)
		if err == nil {
			err = c.builder.Set(i, text)
		}
		if err != nil {
			return nil, err
		}
	}
	return c.builder.AppendRow(dst)
}
