package upstream

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
)

const (
	// mostParameters keeps a query for keys quick to plan.
	mostParameters = 1000
	sampleBytes    = 2 << 20
)

// Span is some of a table's keys. Each end is a JSON object, or nil for the table's own.
type Span struct {
	From json.RawMessage `json:",omitempty"`
	To   json.RawMessage `json:",omitempty"`
}

// EachRow is given rows, each of which is valid until it returns.
type EachRow func(row schema.Row) error

// query is a SELECT of a table's published rows.
type query struct {
	table      *Table
	from       string
	conditions []string
	parameters [][]byte
	ordered    bool
}

func (t *Table) query() *query {
	q := &query{table: t, from: "ONLY " + t.relation}
	if t.Partitioned {
		// Another partition may be attached by now, and be gone by the next look.
		known := strings.ReplaceAll(strings.Trim(fmt.Sprint(slices.Sorted(maps.Keys(t.holders))), "[]"), " ", ",")
		q.from, q.conditions = t.relation, []string{"tableoid = ANY ('{" + known + "}'::oid[])"}
	}
	if t.filter != "" {
		q.conditions = append(q.conditions, "("+t.filter+")")
	}
	return q
}

// key adds a key's values as parameters, and returns them as a row.
func (q *query) key(object []byte, operands []string) string {
	members := gjson.ParseBytes(object).Map()
	values := make([]string, len(operands))
	for i, name := range q.table.Definition.PrimaryKey {
		text := members[name].Str
		if members[name].Type == gjson.Number {
			text = members[name].Raw
		}
		q.parameters = append(q.parameters, append([]byte{}, text...))
		values[i] = fmt.Sprintf(operands[i], len(q.parameters))
	}
	return "(" + strings.Join(values, ", ") + ")"
}

func (q *query) sql() string {
	var names []string
	for _, c := range q.table.Definition.Columns {
		names = append(names, quoteName(c.Name))
	}
	sql := "SELECT " + strings.Join(names, ", ") + " FROM " + q.from
	if len(q.conditions) > 0 {
		sql += " WHERE " + strings.Join(q.conditions, " AND ")
	}
	if q.ordered {
		sql += " ORDER BY " + strings.Join(q.table.order, ", ")
	}
	return sql
}

// read closes the connection if it stops early, since the rest may be terabytes.
func (c *Conn) read(ctx context.Context, q *query, each EachRow) (err error) {
	converter := q.table.Compile(changes.History{}).NewConverter()
	result := c.conn.PgConn().ExecParams(ctx, q.sql(), q.parameters, nil, nil, nil)
	if fields := result.FieldDescriptions(); len(fields) > 0 && !slices.EqualFunc(fields, q.table.Shape.Columns, q.table.isColumn) {
		err = fmt.Errorf("table %s or one of its columns has been replaced since it was described", q.table.relation)
	}
	for row := schema.Row(nil); err == nil && result.NextRow(); {
		if row, err = converter.AppendRow(row[:0], result.Values()); err != nil {
			err = q.table.unfitRow(result.Values(), err)
		} else {
			err = each(row)
		}
	}
	if err != nil {
		_ = c.conn.PgConn().Conn().Close()
		_, _ = result.Close()
		return err
	}
	_, err = result.Close()
	return err
}

// isColumn reports whether a name in a query has stood for the column that was described.
func (t *Table) isColumn(field pgconn.FieldDescription, c ColumnShape) bool {
	return field.TableOID == t.OID && int(field.TableAttributeNumber) == c.Number
}

func (t *Table) unfitRow(values [][]byte, cause error) error {
	var key []string
	for i, c := range t.Definition.Columns {
		if !c.Nullable {
			key = append(key, c.Name+" = "+schema.Excerpt(values[i]))
		}
	}
	return Unfit("table %s has a row that cannot be held, where %s: %s. Change or delete that row, or leave the column out of the publication",
		t.relation, strings.Join(key, " and "), cause.Error())
}

// ReadSpan reads the rows of a span, if need be in the cluster's order of keys.
func (c *Conn) ReadSpan(ctx context.Context, t *Table, s Span, ordered bool, each EachRow) error {
	q, order := t.query(), "("+strings.Join(t.order, ", ")+")"
	q.ordered = ordered
	if s.From != nil {
		q.conditions = append(q.conditions, order+" >= "+q.key(s.From, t.operand))
	}
	if s.To != nil {
		q.conditions = append(q.conditions, order+" < "+q.key(s.To, t.operand))
	}
	return c.read(ctx, q, each)
}

// FindBlank adds to [Table.CameEmpty] those of the partitions that an earlier shape lacks which have never had a row.
// A file gets shorter only if it is replaced, or by a vacuum, which counts its rows.
func (c *Conn) FindBlank(ctx context.Context, t *Table, was Shape) error {
	unknown := slices.DeleteFunc(slices.Collect(maps.Keys(t.holders)), func(holder uint32) bool {
		_, known := t.CameEmpty[holder]
		return known || was.Storage[holder] != ""
	})
	if !t.Partitioned || len(unknown) == 0 {
		return nil
	}
	// The sizes are read first, since a vacuum cuts a file before it counts the rows.
	empty, err := collect[uint32](ctx, c, `SELECT holder FROM unnest($1::oid[]) holder WHERE pg_relation_size(holder) = 0`, unknown)
	if err != nil {
		return err
	}
	blank, err := collect[uint32](ctx, c, `SELECT oid FROM pg_class WHERE oid = ANY ($1::oid[]) AND relfilenode = oid AND reltuples < 0`, empty)
	for _, holder := range blank {
		t.CameEmpty[holder] = t.holders[holder].Maker
	}
	return err
}

// ReadKeys returns the rows that some encoded keys have.
func (c *Conn) ReadKeys(ctx context.Context, t *Table, keys []string) (map[string]schema.Row, error) {
	compiled, rows := t.Compile(changes.History{}), map[string]schema.Row{}
	var names, operands []string
	for _, name := range t.Definition.PrimaryKey {
		names, operands = append(names, quoteName(name)), append(operands, "$%d")
	}
	for some := range slices.Chunk(keys, mostParameters/len(names)) {
		q, wanted := t.query(), make([]string, len(some))
		for i, key := range some {
			wanted[i] = q.key(compiled.KeyJSON(key), operands)
		}
		q.conditions = append(q.conditions, "("+strings.Join(names, ", ")+") IN ("+strings.Join(wanted, ", ")+")")
		err := c.read(ctx, q, func(row schema.Row) error {
			rows[compiled.KeyOf(row)] = slices.Clone(row)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// Size returns about how many bytes a table takes on the server's disk, without its indexes.
func (c *Conn) Size(ctx context.Context, t *Table) (bytes int64, _ error) {
	const query = `SELECT coalesce(sum(pg_table_size(holder)), 0)::int8 FROM unnest($1::oid[]) holder`
	err := c.conn.QueryRow(ctx, query, slices.Collect(maps.Keys(t.holders))).Scan(&bytes)
	return bytes, err
}

// Divide returns up to so many spans of about the same size, which together have all keys.
func (c *Conn) Divide(ctx context.Context, t *Table, size int64, count int) ([]Span, error) {
	spans := []Span{{}}
	if count < 2 {
		return spans, nil
	}
	q, compiled := t.query(), t.Compile(changes.History{})
	q.from += fmt.Sprintf(" TABLESAMPLE SYSTEM (%g)", min(100*sampleBytes/float64(size), 100))
	q.ordered = true
	var sample []string
	err := c.read(ctx, q, func(row schema.Row) error {
		sample = append(sample, compiled.KeyOf(row))
		return nil
	})
	for i := 1; i < count && len(sample) >= count; i++ {
		cut := compiled.KeyJSON(sample[i*len(sample)/count])
		spans[len(spans)-1].To = cut
		spans = append(spans, Span{From: cut})
	}
	return spans, err
}
