package following

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestEveryUnfitTableIsNamedBeforeAnythingIsMade(t *testing.T) {
	s := newStage(t, 1, `CREATE TABLE fine (id int PRIMARY KEY); CREATE TABLE keyless (n int); CREATE TABLE by_bytes (id bytea PRIMARY KEY);
		CREATE TABLE silent (id int PRIMARY KEY); ALTER TABLE silent REPLICA IDENTITY NOTHING; CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE);
		CREATE TABLE computed (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED); CREATE TABLE "no good" (id int PRIMARY KEY);
		CREATE TABLE nested (id int PRIMARY KEY, inside fine); CREATE TABLE closed (id int PRIMARY KEY); REVOKE SELECT ON closed FROM follower;
		CREATE TABLE guarded (id int PRIMARY KEY); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE SCHEMA other; CREATE TABLE other.fine (id int PRIMARY KEY);
		CREATE TABLE fees (id int PRIMARY KEY, amount money); CREATE DOMAIN acl AS aclitem[]; CREATE TABLE rights (id int PRIMARY KEY, acl acl); CREATE TABLE refs (id int PRIMARY KEY, ref regclass)`)
	s.follow().exits(1, "CREATE PUBLICATION")
	s.sql(`CREATE PUBLICATION bank FOR ALL TABLES WITH (publish = 'insert, update')`)
	s.follow().exits(1, "omits delete and truncate")
	s.sql(`ALTER PUBLICATION bank SET (publish = 'insert, update, delete, truncate')`)
	s.follow().exits(1, `"keyless" has no primary key`, `"by_bytes" cannot be held`, `"silent" has a replica identity without`, `"deferred" has a deferrable`,
		`"computed" has the generated column "twice"`, `"no good" cannot be held`, `"nested" has the column "inside"`, `"closed" has the column "id", which this role may not read`,
		`"fees" has the column "amount" of type money`, `"rights" has the column "acl"`, `"refs" has the column "ref"`, `"guarded" has row security`, `"fine" has the name of a table in schema "other"`)
	s.start("follow", s.pg.URL("nobody:"+password, "postgres"), "--publication", source).exits(1, "does not exist")
	s.start("follow", "postgres://follower:"+password+"/x@host/db", "--publication", source).exits(2)
	s.start("sources", "verify", s.url(), source).exits(2)
	must.Equal(t, "what was made", len(s.slots())+len(must.Get(s.client.Tables(t.Context())))+len(must.Get(s.client.Sources(t.Context()))), 0)
}

func TestAColumnThatIsDroppedDuringADescriptionIsNoFault(t *testing.T) {
	s := newStage(t, 1, parted+`CREATE TABLE plain (id int PRIMARY KEY, other int); ALTER PUBLICATION bank ADD TABLE plain`)
	var f *process
	s.ok(s.withConn(func(migration *pgx.Conn) error {
		must.Get(migration.Exec(t.Context(), `BEGIN; ALTER TABLE parted DROP other; ALTER TABLE plain DROP other`))
		f = s.follow()
		f.awaitRunning("it waits for the migration", func() bool { return len(s.texts(`SELECT '' FROM pg_locks WHERE NOT granted`)) > 0 })
		_, err := migration.Exec(t.Context(), `COMMIT`)
		return err
	}))
	f.matches("parted", "plain")
}

// A step is some transactions, and whether the table must be copied afresh for them.
type step struct {
	copies       bool
	transactions []string
}

// play makes each step while the follower runs, or while it is stopped.
func play(t *testing.T, setup, table string, steps []step) {
	for _, running := range []bool{true, false} {
		t.Run(fmt.Sprint("running=", running), func(t *testing.T) {
			s := newStage(t, 1, setup)
			f := s.follow()
			f.catchUp()
			for _, step := range steps {
				said := len(f.output())
				if !running {
					f.kill()
				}
				s.sql(step.transactions...)
				if !running {
					f, said = s.follow(), 0
				}
				t.Log(step.transactions)
				f.matches(table)
				if !step.copies && strings.Contains(f.output()[said:], "afresh") {
					t.Fatal("the table was copied afresh")
				}
			}
		})
	}
}

func TestChangesOfColumns(t *testing.T) {
	const touch = `UPDATE accounts SET balance = balance + 1 WHERE id < 10`
	play(t, accounts, "accounts", []step{
		{false, []string{touch, `ALTER TABLE accounts ADD note text`, `UPDATE accounts SET note = 'x' WHERE id = 50`}},
		{true, []string{touch, `ALTER TABLE accounts DROP owner`, touch}},
		{true, []string{`ALTER TABLE accounts ALTER note TYPE varchar, ALTER balance SET NOT NULL`, touch}},
		{false, []string{touch, `VACUUM FULL accounts`, touch}},
		{true, []string{`ALTER TABLE accounts ADD tier int NOT NULL DEFAULT 3`}},
		{true, []string{`ALTER TABLE accounts ADD number serial`}},
		{true, []string{`ALTER TABLE accounts ALTER balance TYPE bigint USING balance * 100`}},
		{true, []string{`ALTER TABLE accounts ALTER tier TYPE text`, touch}},
		{true, []string{touch, `ALTER TABLE accounts RENAME note TO memo`, touch}},
		{true, []string{`UPDATE accounts SET memo = 'old'; ALTER TABLE accounts DROP memo; ALTER TABLE accounts ADD memo text`}},
		{true, []string{`ALTER TABLE accounts RENAME tier TO grade; UPDATE accounts SET grade = 'high'; ALTER TABLE accounts RENAME grade TO tier`}},
		{true, []string{`ALTER TABLE accounts ADD a text; UPDATE accounts SET a = 'old'; ALTER TABLE accounts DROP a; ALTER TABLE accounts ADD a text`}},
		{true, []string{`ALTER TABLE accounts ADD owner bigint; UPDATE accounts SET owner = balance * 100; ALTER TABLE accounts RENAME owner TO cents`}},
		{true, []string{`ALTER TABLE accounts ADD b text; UPDATE accounts SET b = 'old'; ALTER TABLE accounts RENAME b TO c; ALTER TABLE accounts ADD b text`}},
		{true, []string{`ALTER TABLE accounts ADD net cidr; UPDATE accounts SET net = '10.0.0.1/32'; ALTER TABLE accounts ALTER net TYPE inet`}},
	})
}

func TestTruncations(t *testing.T) {
	const fill = `INSERT INTO log SELECT i, 'later' FROM generate_series(5, 20) i ON CONFLICT DO NOTHING;`
	play(t, `CREATE TABLE log (id int PRIMARY KEY, what text); INSERT INTO log SELECT i, 'first' FROM generate_series(1, 10) i; CREATE PUBLICATION bank FOR ALL TABLES`, "log", []step{
		{false, []string{`TRUNCATE log`}},
		{false, []string{fill, `INSERT INTO log VALUES (99); TRUNCATE log; INSERT INTO log VALUES (7)`, fill}},
		{false, []string{`CREATE TEMP TABLE scratch (n int); CREATE TABLE passing (n int); INSERT INTO passing VALUES (1); DROP TABLE passing`}},
		{true, []string{`ALTER TABLE log SET UNLOGGED; UPDATE log SET what = 'unsent'; ALTER TABLE log SET LOGGED`}},
		{true, []string{`CREATE TABLE next (LIKE log INCLUDING ALL); INSERT INTO next VALUES (1, 'swapped'); DROP TABLE log; ALTER TABLE next RENAME TO log`}},
	})
}

func TestPartitions(t *testing.T) {
	play(t, `CREATE TABLE entries (day int, id int, memo text, PRIMARY KEY (day, id)) PARTITION BY LIST (day);
		CREATE TABLE day1 PARTITION OF entries FOR VALUES IN (1); CREATE TABLE day2 PARTITION OF entries FOR VALUES IN (2);
		INSERT INTO entries SELECT i % 2 + 1, i, 'first' FROM generate_series(1, 50) i;
		CREATE PUBLICATION bank FOR TABLE entries WITH (publish_via_partition_root)`, "entries", []step{
		{false, []string{`UPDATE entries SET day = 2 WHERE id < 10`}},
		{false, []string{`CREATE TABLE day3 PARTITION OF entries FOR VALUES IN (3)`}},
		{false, []string{`INSERT INTO entries VALUES (3, 1, 'third')`}},
		{false, []string{`CREATE TABLE day6 PARTITION OF entries FOR VALUES IN (6)`, `INSERT INTO entries VALUES (6, 1, 'at once')`}},
		{false, []string{`CREATE TABLE day7 (LIKE entries)`, `ALTER TABLE entries ATTACH PARTITION day7 FOR VALUES IN (7)`}},
		{true, []string{`CREATE TABLE day8 (LIKE entries); INSERT INTO day8 VALUES (8, 1, 'brought'); ALTER TABLE entries ATTACH PARTITION day8 FOR VALUES IN (8)`}},
		{true, []string{`CREATE TABLE day4 (memo text, id int NOT NULL, day int NOT NULL); INSERT INTO day4 VALUES ('brought', 1, 4), ('brought', 2, 4); REVOKE ALL ON day4 FROM follower`,
			`ALTER TABLE entries ATTACH PARTITION day4 FOR VALUES IN (4)`, `UPDATE entries SET memo = 'changed' WHERE id = 2`}},
		{true, []string{`TRUNCATE day3`}},
		{true, []string{`ALTER TABLE entries DETACH PARTITION day1`}},
		{true, []string{`CREATE TABLE day5 PARTITION OF entries FOR VALUES IN (5); INSERT INTO entries VALUES (5, 1, 'gone'); DROP TABLE day5`}},
		{true, []string{`ALTER TABLE entries DETACH PARTITION day2; UPDATE day2 SET memo = 'apart'; ALTER TABLE entries ATTACH PARTITION day2 FOR VALUES IN (2)`}},
		{true, []string{`TRUNCATE entries`, `INSERT INTO entries VALUES (2, 1, 'last')`}},
	})
}

func TestTablesJoinAndLeave(t *testing.T) {
	s := newStage(t, 1, accounts+documents)
	f := s.follow()
	f.catchUp()
	s.sql(`ALTER PUBLICATION bank ADD TABLE docs`)
	f.matches("accounts", "docs")
	s.sql(`ALTER PUBLICATION bank DROP TABLE docs; UPDATE docs SET n = 1; ALTER PUBLICATION bank ADD TABLE docs`)
	f.matches("docs")

	s.sql(`ALTER PUBLICATION bank DROP TABLE docs`)
	f.exits(1, `"docs" is no longer in the publication`, "--drop docs")
	must.Equal(t, "the state", s.source().State, "stopped")
	f = s.follow("--drop", "docs")
	f.matches("accounts")
	_, err := s.client.Table(t.Context(), "docs")
	must.Equal(t, "the dropped table", client.CodeOf(err), client.TableNotFound)

	s.sql(`ALTER TABLE accounts DROP CONSTRAINT accounts_pkey, ADD PRIMARY KEY (owner)`)
	f.exits(1, `"accounts" has another primary key`)
	f = s.follow("--drop", "accounts")
	f.matches("accounts")

	s.sql(`ALTER PUBLICATION bank SET (publish = 'insert')`, `DELETE FROM accounts WHERE id = 1`)
	f.exits(1, "omits update")
	s.sql(`ALTER PUBLICATION bank SET (publish = 'insert, update, delete, truncate')`)
	f = s.follow()
	f.matches("accounts")
	s.sql(`DROP PUBLICATION bank; DELETE FROM accounts WHERE id = 2; CREATE PUBLICATION bank FOR TABLE accounts`)
	f.matches("accounts")
}

func TestATableThatCannotBeDeletedStaysTheSources(t *testing.T) {
	s := newStage(t, 1, accounts+documents+`ALTER PUBLICATION bank ADD TABLE docs`)
	f := s.follow()
	f.catchUp()
	live := must.Get(s.client.CreateExport(t.Context(), client.ExportRequest{Table: "docs"}))
	s.sql(`ALTER PUBLICATION bank DROP TABLE docs`, `UPDATE accounts SET balance = 1`)
	f.exits(1, "--drop docs")
	before := s.source()
	for range 2 {
		s.follow("--drop", "docs").exits(1, `"docs" cannot be deleted`)
		export, _, err := s.download(client.ExportRequest{Table: "docs"})
		s.ok(err)
		must.Equal(t, "the export's source", export.Source, &client.SourcePosition{Name: source, LSN: before.LSN, Time: before.Time})
	}
	s.ok(s.client.DeleteExport(t.Context(), live.ID))
	f = s.follow("--drop", "docs")
	f.matches("accounts")
	f.hasNotSaid("afresh")
	must.Equal(t, "the tables", len(must.Get(s.client.Tables(t.Context()))), 1)
}

func TestADropLeavesTheLastWholeInstantToTheOtherTables(t *testing.T) {
	s := newStage(t, 1, people+`;`+documents+`ALTER PUBLICATION bank ADD TABLE docs`)
	f := s.follow()
	f.catchUp()
	whole := s.rowsOf("people")
	must.Get(s.client.CreateSnapshot(t.Context(), client.SnapshotRequest{Name: "keep", Tables: []string{"docs"}}))
	s.sql(`ALTER TABLE people ALTER score SET NOT NULL; UPDATE people SET score = 'NaN'`)
	f.exits(1, "NaN")
	s.sql(`ALTER PUBLICATION bank DROP TABLE docs`)
	keepsItsInstant := func() {
		t.Helper()
		must.Equal(t, "whether the source is pinned", s.source().Pinned, true)
		s.mustHave("people", whole)
	}
	s.follow("--drop", "docs").exits(1, `"docs" cannot be deleted`)
	keepsItsInstant()
	s.ok(s.client.DeleteSnapshot(t.Context(), "keep"))
	s.follow("--drop", "docs").exits(1, `deleted table "docs"`, "NaN")
	keepsItsInstant()
	s.sql(`UPDATE people SET score = 3`)
	s.follow().matches("people")
}

func TestAnOrdinaryTableIsReplacedOnlyWithAdopt(t *testing.T) {
	s := newStage(t, 1, accounts)
	s.ok(s.client.CreateTable(t.Context(), client.Table{Name: "accounts", PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}}}))
	must.Get(s.client.Commit(t.Context(), client.Put("accounts", []byte(`{"id":1000}`))))
	s.follow().exits(1, "--adopt")
	s.follow("--adopt").matches("accounts")
}
