package week

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/pgserver"
)

func TestAWeekIntoPostgreSQL(t *testing.T) {
	runWeek(t, 7, func(r *rig) warehouse { return newDatabase(r, "") })
}

// database is one that an ordinary user owns.
type database struct {
	*rig
	server *pgserver.Server
	url    string
	conn   *pgx.Conn // the test's own
	reader *pgx.Conn
}

// newDatabase takes options of CREATE DATABASE.
func newDatabase(r *rig, options string) *database {
	d := &database{rig: r, server: pgserver.Start(r.t)}
	d.url = d.server.URL("test", "postgres")
	d.conn = d.connect()
	d.sql("CREATE ROLE books LOGIN")
	d.sql("CREATE DATABASE books OWNER books TEMPLATE template0 " + options)
	d.url = d.server.URL("books:hunter2", "books")
	d.conn, d.reader = d.connect(), d.connect()
	return d
}

func (d *database) connect() *pgx.Conn {
	conn := must.Get(pgx.Connect(d.t.Context(), d.url+"&client_encoding=UTF8"))
	d.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// query returns the column names and then the rows of the last statement.
func query(ctx context.Context, conn *pgx.Conn, sql string) (lines [][]string, _ error) {
	results := conn.PgConn().Exec(ctx, sql)
	for results.NextResult() {
		rows := results.ResultReader()
		lines = [][]string{nil}
		for _, field := range rows.FieldDescriptions() {
			lines[0] = append(lines[0], field.Name)
		}
		for rows.NextRow() {
			var cells []string
			for _, value := range rows.Values() {
				cells = append(cells, string(value))
			}
			lines = append(lines, cells)
		}
		_, _ = rows.Close() // the results have the error too
	}
	return lines, results.Close()
}

// sqlOn returns the rows, with a bar between cells and a space between rows.
func (d *database) sqlOn(conn *pgx.Conn, sql string) string {
	d.t.Helper()
	lines, err := query(d.t.Context(), conn, sql)
	if err != nil {
		d.t.Fatalf("%s: %v", sql, err)
	}
	var rows []string
	for _, cells := range lines[min(1, len(lines)):] {
		rows = append(rows, strings.Join(cells, "|"))
	}
	return strings.Join(rows, " ")
}

func (d *database) sql(sql string) string {
	d.t.Helper()
	return d.sqlOn(d.conn, sql)
}

func (d *database) args() []string { return []string{d.url} }

func (d *database) check(t *testing.T) {
	must.Equal(t, "the working files", d.shell("ls -A .cache/tidemark"), "")
	must.Equal(t, "the working names", d.sql(workingNames), "0")
	must.Equal(t, "the instants", d.sql("SELECT count(DISTINCT snapshot_ts) FROM _tidemark_tables"), "1")
	must.Equal(t, "the tables without a key", d.sql("SELECT name FROM _tidemark_tables WHERE relation NOT IN (SELECT indrelid FROM pg_index WHERE indisprimary)"), "")
}

// read locks the tables before it takes its snapshot, since PostgreSQL shows every snapshot the newest columns.
// It also reads what still has a working name, which must be of the same instant.
func (d *database) read(ctx context.Context) (view, error) {
	const list = "SELECT tablename FROM pg_tables WHERE schemaname = 'public' AND tablename NOT IN ('_tidemark_sync', '_tidemark_tables') ORDER BY 1"
	defer func() { _, _ = query(ctx, d.reader, "ROLLBACK") }()
	tables, err := query(ctx, d.reader, list)
	if err != nil {
		return nil, err
	}
	v, begin := view{}, "BEGIN ISOLATION LEVEL REPEATABLE READ;"
	for _, name := range tables[1:] {
		begin += "LOCK " + name[0] + " IN ACCESS SHARE MODE;"
	}
	again, err := query(ctx, d.reader, begin+list)
	refusal, _ := errors.AsType[*pgconn.PgError](err)
	if renamed := refusal != nil && refusal.Code == "42P01" && strings.Contains(refusal.Message, "_tidemark_new_"); renamed || err == nil && len(again) != len(tables) {
		_, _ = query(ctx, d.reader, "ROLLBACK") // the next query fails too
		return d.read(ctx)
	} else if err != nil {
		return nil, err
	}
	for _, name := range tables[1:] {
		lines, err := query(ctx, d.reader, "TABLE "+name[0]+" ORDER BY id")
		if err != nil {
			return nil, err
		}
		for i, column := range lines[0] {
			lines[0][i] = workingPrefix.ReplaceAllString(column, "")
		}
		v[workingPrefix.ReplaceAllString(name[0], "")] = memoBeforeTier(lines)
	}
	return v, nil
}

// memoBeforeTier puts back the one column that a grant takes away and gives again. PostgreSQL can add it only at the end.
func memoBeforeTier(lines [][]string) [][]string {
	if tier, memo := slices.Index(lines[0], "tier"), slices.Index(lines[0], "memo"); 0 <= tier && tier < memo {
		for _, cells := range lines {
			cells[tier], cells[memo] = cells[memo], cells[tier]
		}
	}
	return lines
}

// holds fails the test unless the database has just some tables.
func (d *database) holds(want view) {
	d.t.Helper()
	if got := must.Get(d.read(d.t.Context())); !got.equal(want) {
		d.t.Fatalf("the database has\n%vin the place of\n%v", got, want)
	}
	must.Equal(d.t, "the working names", d.sqlOn(d.reader, workingNames), "0")
}

// says runs a sync that must end with some exit code, and print some words, or nothing if there are none.
func (d *database) says(exitCode int, words string, flags ...string) outcome {
	d.t.Helper()
	o := d.sync(exitCode, append(d.args(), flags...)...)
	if !strings.Contains(o.stderr, words) || words == "" && o.stderr != "" || strings.Contains(fmt.Sprint(o), "hunter2") {
		d.t.Fatalf("sync %v said %q, and not %q", flags, o.stderr, words)
	}
	return o
}
