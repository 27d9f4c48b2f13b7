package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/quarrytide/tidemark/internal/format/pgcopy"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
)

// systemColumns are in every table, so a column of such a name gets an underscore after it.
var systemColumns = []string{"tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"}

// plan compares some tables with the catalog, and refuses those that the database cannot take.
func (t *Target) plan(ctx context.Context, tables []mirror.Table) ([]*plan, error) {
	var plans []*plan
	taken := map[string]string{t.qualified(syncTable): "sync's own table", t.qualified(madeTable): "sync's own table"}
	for _, table := range tables {
		l, err := t.layoutOf(ctx, table)
		if err != nil {
			return nil, err
		} else if other := taken[l.relation]; other != "" {
			return nil, unfit("table %q and %s would both be %s", table.Table, other, l.relation)
		}
		taken[l.relation] = fmt.Sprintf("table %q", table.Table)
		p := &plan{layout: l, want: table}
		if p.found, err = t.find(ctx, table.Table, l.relation); err == nil && p.found != nil {
			err = p.fit(t.options.Adopt)
		}
		if err != nil {
			return nil, err
		}
		plans = append(plans, p)
	}
	return plans, nil
}

// layoutOf has the server cut each name, as it does in a query, so that queries may use the whole name. How much is left depends on its encoding.
func (t *Target) layoutOf(ctx context.Context, table mirror.Table) (layout, error) {
	if table.Schema == nil {
		return layout{}, fmt.Errorf("the export of table %q does not describe its columns", table.Table)
	}
	compiled, err := schema.Compile(*table.Schema)
	if err != nil {
		return layout{}, err
	}
	l := layout{def: compiled.Definition(), names: map[string]string{}}
	names := []string{table.Table}
	for _, c := range l.def.Columns {
		names = append(names, c.Name)
	}
	var cut []string
	if err := t.conn.QueryRow(ctx, "SELECT $1::text[]::name[]::text[]", names).Scan(&cut); err != nil {
		return l, fmt.Errorf("the names of table %q, %.300q: %w", table.Table, names[1:], err)
	}
	l.relation = t.qualified(cut[0])
	taken := map[string]string{}
	for i, c := range l.def.Columns {
		name := cut[i+1]
		if slices.Contains(systemColumns, name) {
			name += "_"
		}
		if other := taken[name]; other != "" {
			return l, unfit("the columns %q and %q of table %q would both be named %q", other, c.Name, table.Table, name)
		}
		taken[name], l.names[c.Name] = c.Name, pgx.Identifier{name}.Sanitize()
	}
	return l, nil
}

// find returns nil if there is no such relation.
// The catalog has the bits 4 and 8 for a trigger on INSERT and DELETE, and the types 3 and 4 for a rule on them. PostgreSQL's own trigger functions change no other row.
func (t *Target) find(ctx context.Context, table, relation string) (*found, error) {
	f := &found{columns: map[string]foundColumn{}}
	var isTable bool
	var primaryKey *string
	var description []byte
	err := t.conn.QueryRow(ctx, `SELECT c.oid, relkind IN ('r', 'p'),
			(SELECT conname FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p'),
			EXISTS (WITH RECURSIVE family AS (SELECT c.oid UNION SELECT inhrelid FROM pg_inherits JOIN family ON inhparent = family.oid)
				SELECT FROM pg_constraint WHERE confrelid IN (TABLE family) AND confdeltype IN ('c', 'n', 'd')
				UNION ALL SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
					WHERE tgrelid IN (TABLE family) AND tgtype & 12 <> 0 AND tgenabled <> 'D' AND pronamespace <> 'pg_catalog'::regnamespace
				UNION ALL SELECT FROM pg_rewrite WHERE ev_class IN (TABLE family) AND ev_type IN ('3', '4') AND ev_enabled <> 'D'),
			relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid),
			(SELECT description FROM `+t.qualified(madeTable)+` WHERE name = $2 AND relation = c.oid)
		FROM pg_class c WHERE c.oid = to_regclass($1)`, relation, table).Scan(&f.oid, &isTable, &primaryKey, &f.reacts, &f.hasHeirs, &description)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return nil, nil
	case err != nil:
		return nil, err
	case !isTable:
		return nil, unfit("%s exists, and is not a table", relation)
	case primaryKey != nil:
		f.primaryKey = pgx.Identifier{*primaryKey}.Sanitize()
	}
	if last := new(contents); json.Unmarshal(description, last) == nil {
		f.last = last
		if f.lastLayout, err = t.layoutOf(ctx, last.Table); err != nil {
			return nil, err
		}
	}
	var name, typeName string
	var typ uint32
	var computed bool
	const columns = "SELECT attname, atttypid, format_type(atttypid, atttypmod), attgenerated <> '' FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped"
	rows, _ := t.conn.Query(ctx, columns, f.oid) // the rows have the error
	_, err = pgx.ForEachRow(rows, []any{&name, &typ, &typeName, &computed}, func() error {
		f.columns[pgx.Identifier{name}.Sanitize()] = foundColumn{pgcopy.TypeOf(pgcopy.OID(typ)), typeName, computed}
		return nil
	})
	return f, err
}
