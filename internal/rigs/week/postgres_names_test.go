package week

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// workingPrefix is what a new table's or column's name begins with while older snapshots last.
var workingPrefix = regexp.MustCompile(`^_tidemark_new_[0-9]+_`)

const workingNames = `SELECT (SELECT count(*) FROM pg_class WHERE relname ~ '^_tidemark_new') + (SELECT count(*) FROM pg_attribute WHERE attname ~ '^_tidemark_new')`

// startAdding starts a sync that adds a table or a column, and returns once that has committed its rows.
func (d *database) startAdding(flags ...string) *running {
	s := d.start(append(d.args(), flags...)...)
	await(d.t, "the new rows", func() bool { return d.sql(workingNames) != "0" })
	return s
}

// cannotName fails the test unless a query names a table or column that does not exist. The transaction goes on.
func (d *database) cannotName(conn *pgx.Conn, sql string) {
	d.t.Helper()
	lines, err := query(d.t.Context(), conn, "SAVEPOINT s;"+sql)
	if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != "42P01" && refusal.Code != "42703" {
		d.t.Fatalf("%s gave %d lines, and the error %v", sql, len(lines), err)
	}
	d.sqlOn(conn, "ROLLBACK TO s")
}

func TestAnOlderTransactionSeesOneInstantWhenATableOrColumnIsAdded(t *testing.T) {
	d := newDatabase(newRig(t, 1, 40), "")
	d.says(0, "", "accounts")
	older, sum := d.connect(), "SELECT sum(balance * id) FROM accounts"
	monday := d.sqlOn(older, "BEGIN ISOLATION LEVEL REPEATABLE READ;"+sum)
	d.trade()
	s := d.startAdding("--then", "touch ran")
	d.cannotName(older, "TABLE entries")
	d.cannotName(older, "COPY entries TO STDOUT")
	must.Equal(t, "the older transaction's accounts", d.sqlOn(older, sum), monday)
	must.Equal(t, "a newer one has other accounts", d.sql(sum) != monday, true)

	s.kill()
	await(t, "a sync that gets as far as the wait before its deadline", func() bool {
		return strings.Contains(d.sync(4, d.url, "--deadline", "2s", "--then", "touch ran").Error.Message, "the new rows are in place")
	})
	d.cannotName(older, "TABLE entries")
	d.sqlOn(older, "COMMIT")
	d.shell("test ! -e ran")
	must.Equal(t, "the command ran at last", d.says(0, "", "--then", "touch ran").RanThen, true)
	d.holds(d.view())
	d.check(t)

	tuesday := d.sql(sum)
	d.sqlOn(older, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	d.alter("accounts", client.TableChange{Drop: []string{"memo"}, Add: []client.Column{{Name: "memo", Type: schema.Int64, Nullable: true}}})
	d.trade()
	s = d.startAdding()
	d.cannotName(older, "SELECT memo FROM accounts")
	must.Equal(t, "the older transaction's accounts", d.sqlOn(older, sum), tuesday)
	d.sqlOn(older, "COMMIT")
	s.ends(0)
	d.holds(d.view())
	d.check(t)
}
