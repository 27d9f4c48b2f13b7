package postgres

// PostgreSQL shows every transaction the newest tables and columns, whatever its snapshot. One from before a night would read a new
// table beside the earlier rows of the others, or nulls in a new column. So these are committed under working names,
// and get their own only once every such snapshot has ended. Until then a query that names one fails, as it did the day before.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
)

const (
	firstVacuumPause, longestVacuumPause = 5 * time.Millisecond, time.Second
	// quietWait is how long older transactions may keep a sync waiting before it says so.
	quietWait = 10 * time.Second
)

// workingName returns that of a copy's i-th table, or of a table's i-th column. The server may cut it, but never into its number.
func workingName(i int, name string) string { return fmt.Sprintf("_tidemark_new_%d_%s", i+1, name) }

func workingColumn(i int, name string) string { return pgx.Identifier{workingName(i, name)}.Sanitize() }

// hideNew gives working names to what the open transaction has added. A schema's first tables need none, since every snapshot sees their frozen rows.
func (t *Target) hideNew(ctx context.Context, plans []*plan) error {
	if len(t.held.Tables) == 0 && !slices.ContainsFunc(plans, func(p *plan) bool { return p.found != nil }) {
		return nil
	}
	var statements []string
	for i, p := range plans {
		if p.found == nil {
			statements = append(statements, p.alter("RENAME TO %s", pgx.Identifier{workingName(i, p.want.Table)}.Sanitize()))
		}
		for _, c := range p.add {
			statements = append(statements, p.alter("RENAME %s TO %s", p.names[c.Name], workingColumn(indexOf(p.def.Columns, c.Name), c.Name)))
		}
	}
	if len(statements) == 0 {
		return nil
	}
	if err := t.checkMayVacuum(ctx); err != nil {
		return err
	}
	return t.execAll(ctx, statements)
}

// showNew gives the held copy's tables and columns their own names. The catalog says which lack them, so a run finishes what a killed one began.
func (t *Target) showNew(ctx context.Context) error {
	relations, renames, err := t.findHidden(ctx)
	if err != nil || len(renames) == 0 {
		return err
	}
	if err = t.awaitOlderSnapshots(ctx); err == nil {
		err = t.begin(ctx, nil, relations)
	}
	if err == nil {
		err = t.execAll(ctx, renames)
	}
	if err = t.end(ctx, err); err != nil {
		return fmt.Errorf("%w: %w", mirror.ErrUnfinished, err)
	}
	return nil
}

// findHidden returns the statements that end the held copy's working names, and the relations that they alter.
func (t *Target) findHidden(ctx context.Context) (relations, renames []string, _ error) {
	for i, table := range t.held.Tables {
		l, err := t.layoutOf(ctx, table)
		if err != nil {
			return nil, nil, err
		}
		var columns []string
		for i, c := range l.def.Columns {
			columns = append(columns, workingName(i, c.Name))
		}
		hidden := t.qualified(workingName(i, table.Table))
		var isHidden bool
		var places []int // of hidden columns, from 1
		const find = `SELECT to_regclass($1) IS NOT NULL, ARRAY(SELECT place FROM unnest($3::text[]::name[]) WITH ORDINALITY AS working(attname, place)
			JOIN pg_attribute USING (attname) WHERE attrelid = to_regclass($2))`
		if err := t.conn.QueryRow(ctx, find, hidden, l.relation, columns).Scan(&isHidden, &places); err != nil {
			return nil, nil, err
		}
		if isHidden {
			relations, renames = append(relations, hidden), append(renames, "ALTER TABLE "+hidden+" RENAME TO "+pgx.Identifier{table.Table}.Sanitize())
		}
		for _, place := range places {
			name := l.def.Columns[place-1].Name
			relations, renames = append(relations, l.relation), append(renames, "ALTER TABLE "+l.relation+" RENAME "+workingColumn(place-1, name)+" TO "+l.names[name])
		}
	}
	return slices.Compact(relations), renames, nil
}

// checkMayVacuum is needed because VACUUM only warns of a table that it skips.
func (t *Target) checkMayVacuum(ctx context.Context) error {
	var may bool
	err := t.conn.QueryRow(ctx, "SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = $1::text::regclass", t.qualified(syncTable)).Scan(&may)
	if err == nil && !may {
		return unfit("only the owner of %s can add a table or a column", t.qualified(syncTable))
	}
	return err
}

// awaitOlderSnapshots waits until no snapshot is left from before the call. It writes a row, and has VACUUM judge when all can see that.
// Unlike a look at the sessions, this covers standbys: one either holds VACUUM back, or ends its older queries before it replays anything later.
func (t *Target) awaitOlderSnapshots(ctx context.Context) error {
	state := t.qualified(syncTable)
	if err := t.checkMayVacuum(ctx); err != nil {
		return err
	}
	if err := t.exec(ctx, "UPDATE "+state+" SET copy = copy"); err != nil {
		return err
	}
	began, said := time.Now(), false
	for pause := firstVacuumPause; ; pause = min(2*pause, longestVacuumPause) {
		if err := t.exec(ctx, "VACUUM (FREEZE) "+state); err != nil {
			return err
		}
		var frozen bool
		var sessions []int32
		err := t.conn.QueryRow(ctx, `SELECT age(relfrozenxid) < age(s.xmin),
				ARRAY(SELECT pid FROM pg_stat_activity WHERE pid <> pg_backend_pid()
					AND (age(backend_xid) > age(s.xmin) OR age(backend_xmin) >= age(s.xmin) AND datname = current_database()))
			FROM `+state+` s JOIN pg_class c ON c.oid = s.tableoid`).Scan(&frozen, &sessions)
		if err != nil || frozen {
			return err
		}
		if !said && time.Since(began) > quietWait {
			said = true
			t.options.Notify(fmt.Sprintf("the new tables and columns get their names once nothing older holds VACUUM back, such as a standby or the sessions %v", sessions))
		}
		if wait.For(ctx, pause) != nil {
			return context.Cause(ctx)
		}
	}
}
