// Package changes turns PostgreSQL's logical replication messages into rows, and reduces many transactions to one write for each key.
// It has no I/O and no clock.
//
// A message leaves out the large values that an update has not changed. Such a row is completed from earlier changes, or else
// names the row that has those values: see [Write].
package changes

import (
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
	// Added has the columns that transactions before some position may lack, and Dropped those that they may have besides.
	Added   map[string]LSN `json:",omitempty"`
	Dropped []string       `json:",omitempty"`
	// Labels and Arrivals are of what came between two looks at the catalog, and so may have changed again unseen.
	Labels   []OldLabels        `json:",omitempty"`
	Arrivals map[uint32]Arrival `json:",omitempty"`
}

// OldLabels are the only values of an enum's column that are to be believed up to a position. A newer label may have been renamed since it was written.
type OldLabels struct {
	Column string
	Texts  []string
	Until  LSN
}

// Arrival describes a partition that was first seen at some position.
type Arrival struct {
	Seen      LSN
	Rewritten bool `json:",omitempty"`
	// Moved says that it or a parent was attached by another transaction than made it, and so may have been attached before.
	Moved     bool     `json:",omitempty"`
	Attachers []uint32 `json:",omitempty"` // the transactions that last attached it and its parents
	// Filled says that it has had rows, which have been read from PostgreSQL.
	Filled bool `json:",omitempty"`
}

// doubtAfter returns the position up to which the stream's rows are not to be believed once a transaction has written to the partition,
// since that may have been truncated or detached afterwards, unseen. A subtransaction's id is above its parent's.
func (a Arrival) doubtAfter(p *Piece) LSN {
	switch {
	case a.Rewritten, a.Moved, slices.ContainsFunc(a.Attachers, func(xid uint32) bool { return int32(p.XID-xid) < 0 }):
		return a.Seen
	case slices.Contains(a.Attachers, p.XID):
		return p.Reach
	}
	return 0
}

// mayReturnUntil returns the position up to which a key that the stream removes may have come back with a partition, of which it says nothing.
func (h *History) mayReturnUntil() (until LSN) {
	for _, a := range h.Arrivals {
		if a.Filled {
			until = max(until, a.Seen)
		}
	}
	return until
}

// Table is one of the publication's tables.
type Table struct {
	Name    string
	OID     uint32
	Schema  *schema.Table
	Columns []schema.Column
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
	return &Table{Name: definition.Name, OID: oid, Schema: compiled, Columns: compiled.Definition().Columns, History: history}, nil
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
