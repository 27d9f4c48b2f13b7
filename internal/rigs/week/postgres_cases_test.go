package week

import (
	"bytes"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestPostgreSQLIsWrittenOnlyWhereRowsDifferAndOlderReadersKeepTheirs(t *testing.T) {
	d := newDatabase(newRig(t, 1, 4000), "")
	older, count := d.connect(), "SELECT count(*), sum(balance) FROM accounts"
	d.sqlOn(older, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	first := d.says(0, "")
	monday := d.sql(count)
	must.Equal(t, "what a reader from before the table sees", d.sqlOn(older, count), monday)
	d.sqlOn(older, "COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	d.sql("CREATE INDEX mine ON accounts (bank); CREATE VIEW banks AS SELECT bank FROM accounts; GRANT SELECT ON accounts TO PUBLIC; ALTER TABLE accounts ADD own int DEFAULT 1")
	const partners = "SELECT relfilenode, relacl, 'mine'::regclass::oid, 'banks'::regclass::oid, (SELECT min(own) FROM accounts) FROM pg_class WHERE relname = 'accounts'"
	before := d.sql(partners)
	must.Equal(t, "it is up to date", d.says(0, "").UpToDate, true)

	d.tables["accounts"].rows[7]["balance"] = 1
	d.commit([]client.Op{d.put("accounts", d.tables["accounts"].rows[7])})
	second := d.says(0, "")
	must.Equal(t, "the rows that were written", d.sql("SELECT id FROM accounts WHERE xmin = (SELECT xmin FROM _tidemark_tables LIMIT 1)"), "7")
	if second.WireBytes > first.WireBytes/4 {
		t.Errorf("the nights took %d and %d bytes", first.WireBytes, second.WireBytes)
	}

	d.trade()
	d.sql("UPDATE entries SET amount = amount + 1 WHERE id = (SELECT min(id) FROM entries)")
	d.says(0, `"entries" afresh, because someone has altered it`)
	d.alter("accounts", client.TableChange{Drop: []string{"memo"}, Add: []client.Column{{Name: "memo", Type: schema.Int64, Nullable: true}}})
	d.sql("UPDATE accounts SET balance = 0; ALTER TABLE accounts ALTER balance DROP NOT NULL; UPDATE accounts SET balance = NULL WHERE bank = 1")
	s := d.startAdding()
	must.Equal(t, "what an older reader sees", d.sqlOn(older, count), monday)
	d.sqlOn(older, "COMMIT")
	must.Equal(t, "it names the alteration", strings.Contains(s.ends(0).stderr, `"accounts" afresh`), true)
	must.Equal(t, "what is the partner's", d.sql(partners), before)
	d.sql("ALTER TABLE accounts DROP own")
	d.holds(d.view())
}

func TestPostgreSQLKeepsAnOlderReadersRowsWhenAllAreReplaced(t *testing.T) {
	d := newDatabase(newRig(t, 1, 400), "")
	d.says(0, "")
	older, count := d.connect(), "SELECT count(*), sum(balance) FROM accounts"
	monday := d.sql(count)
	d.sqlOn(older, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	must.Do(d.admin.DeleteTable(t.Context(), "accounts"))
	d.load("accounts", "name,balance", "name:string balance:int64 id:decimal?", `{"name":"a","balance":5}`)
	s := d.startAdding()
	must.Equal(t, "what an older reader sees", d.sqlOn(older, count), monday)
	d.sqlOn(older, "COMMIT")
	for line := range strings.Lines(s.ends(0).stderr) {
		must.Equal(t, "it speaks only of its wait: "+line, strings.Contains(line, "get their names once"), true)
	}
	must.Equal(t, "the rows", d.sql("TABLE accounts"), "5|a|")
	must.Equal(t, "the key", d.sql("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'accounts'::regclass AND contype = 'p'"), "PRIMARY KEY (name, balance)")
}

func TestPostgreSQLTablesAreTakenOnlyIfTheyAreOursAndFit(t *testing.T) {
	d := newDatabase(newRig(t, 1, 400), "")
	d.sql("CREATE TABLE entries (id bigint, amount integer); INSERT INTO entries VALUES (1, 1), (1, 1), (NULL, 2)")
	d.says(7, "pass --adopt")
	d.says(7, `column "amount" of table "public"."entries" is integer`, "--adopt")
	must.Equal(t, "the tables", d.sql("SELECT to_regclass('accounts'), count(*) FROM entries"), "|3")
	d.sql("ALTER TABLE entries ALTER amount TYPE bigint")
	d.says(0, "", "--adopt")
	want := d.view()
	d.holds(want)
	d.check(t)

	d.trade()
	for _, c := range []struct{ do, words, undo string }{
		{"ALTER TABLE entries ADD CONSTRAINT c CHECK (false) NOT VALID", "check constraint", "ALTER TABLE entries DROP CONSTRAINT c"},
		{`CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE accounts SET bank = 9; RETURN NULL; END';
			CREATE CONSTRAINT TRIGGER f AFTER INSERT ON entries INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.id % 8 = 0) EXECUTE FUNCTION f()`, "does not keep what it is given", "DROP FUNCTION f CASCADE"},
		{"ALTER TABLE entries ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY", "row-level security", "ALTER TABLE entries DISABLE ROW LEVEL SECURITY"},
		{"ALTER TABLE entries RENAME TO old; CREATE TABLE entries (LIKE old)", "pass --adopt", "DROP TABLE entries; ALTER TABLE old RENAME TO entries"},
		{"ALTER TABLE entries RENAME TO old; CREATE VIEW entries AS TABLE old", "is not a table", "DROP VIEW entries; ALTER TABLE old RENAME TO entries"},
	} {
		d.sql(c.do)
		d.says(7, c.words)
		d.sql(c.undo)
		d.holds(want)
	}

	d.sql("CREATE VIEW notes AS SELECT note FROM entries")
	d.alter("entries", client.TableChange{Drop: []string{"note"}})
	d.says(7, "view notes depends on column note")
	d.holds(want)
	d.sql("DROP VIEW notes")
	d.says(0, "")
	d.holds(d.view())
	d.says(0, `table "entries" is not in this copy`, "accounts")
	d.sql("DROP TABLE accounts")
	d.says(0, "")
	d.holds(d.view())
	must.Equal(t, "the exports that are left", len(d.activeExports()), 0)
}

func TestPostgreSQLIsFreeDuringADownloadAndOutlastsACrashAndASecondSync(t *testing.T) {
	d := newDatabase(newRig(t, 1, 4000), "")
	d.says(0, "")
	d.trade()
	d.link.failAfter(25_000)
	slow := d.start(d.url)
	await(t, "the link to fail", d.link.isDown)
	await(t, "the download", func() bool { return d.shell("ls .cache/tidemark/*/ | grep -c staging || :") == "1\n" })
	must.Equal(t, "its transactions", d.sql("SELECT state FROM pg_stat_activity WHERE application_name = 'tidemark sync'"), "idle")
	d.sql("BEGIN; LOCK accounts, entries NOWAIT; DELETE FROM accounts WHERE id % 2 = 0; COMMIT")
	must.Equal(t, "a second sync", d.says(1, "another tidemark sync").Error.Code, "target_in_use")
	waiting := d.start(d.url, "--deadline", "5m")
	d.server.Crash()
	d.link.mend()
	d.server.Restart()
	_ = slow.cmd.Wait() // either may get the database back first
	said := slow.stderr.String() + waiting.ends(0).stderr
	if slow.cmd.ProcessState.ExitCode() > 1 || !strings.Contains(said, `"accounts" afresh`) {
		t.Errorf("the first ended with %v, and they said:\n%s", slow.cmd.ProcessState, said)
	}
	d.reader = d.connect()
	d.holds(d.view())
}

func TestPostgreSQLRowsThatAreAlteredDuringADownloadAreReplaced(t *testing.T) {
	d := newDatabase(newRig(t, 1, 4000), "")
	d.says(0, "")
	d.trade()
	d.alter("entries", client.TableChange{Drop: []string{"note"}})
	reader := d.connect()
	d.sqlOn(reader, "BEGIN; LOCK entries IN ACCESS SHARE MODE")
	s := d.start(d.url)
	await(t, "the sync to wait for the reader", func() bool { return d.sql("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1" })
	d.sql("SELECT FROM entries; DELETE FROM accounts WHERE id % 2 = 0") // neither waits for long
	d.sqlOn(reader, "COMMIT")
	if said := s.ends(0).stderr; !strings.Contains(said, "waiting for the readers") || !strings.Contains(said, `"accounts" afresh`) {
		t.Error("it said", said)
	}
	d.holds(d.view())
}

func TestALostAnswerToPostgreSQLsCommitIsHarmless(t *testing.T) {
	d := newDatabase(newRig(t, 1, 400), "")
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	var commits atomic.Int64
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far := must.Get(net.Dial("unix", d.server.Dir+"/.s.PGSQL.5432")) // it stays open, as if the server had noticed nothing
			t.Cleanup(func() { _ = far.Close() })
			go func() { _, _ = io.Copy(near, far) }()
			go func() { _, _ = io.Copy(commitCutter{near, far, &commits}, near) }()
		}
	}()
	for range 2 {
		d.trade()
		o := d.sync(0, "postgres://books@"+listener.Addr().String()+"/books?sslmode=disable", "--then", "true")
		must.Equal(t, "it published, and ran its command", !o.UpToDate && o.RanThen, true)
		d.holds(d.view())
	}
	must.Equal(t, "the commits", commits.Load(), 2)
	must.Equal(t, "the exports that are left", len(d.activeExports()), 0)
}

// commitCutter drops the client just before it passes a COMMIT on.
type commitCutter struct {
	client, server net.Conn
	commits        *atomic.Int64
}

func (c commitCutter) Write(p []byte) (int, error) {
	if bytes.HasSuffix(p, []byte("COMMIT\x00")) {
		c.commits.Add(1)
		_ = c.client.Close()
	}
	return c.server.Write(p)
}

func TestPostgreSQLsPasswordIsNeverPrinted(t *testing.T) {
	d := newDatabase(newRig(t, 1, 4), "")
	for location, exitCode := range map[string]int{
		d.server.URL("nobody:hunter2", "books"): 1, d.server.URL("books", "none") + "&password=hunter2": 1, "postgres://books:hunter2@/books?host=" + d.dir: 4,
		d.url + "&connect_timeout=hunter2": 2, "postgres://books:1/hunter2@localhost/books": 2, "postgres://books:%hunter2@localhost/books": 2, "host=localhost password=hunter2": 2,
	} {
		s := d.start(location, "--deadline", map[bool]string{true: "1s", false: "1m"}[exitCode == 4])
		if said := s.ends(exitCode).stderr + s.stdout.String(); strings.Contains(said, "hunter2") {
			t.Errorf("%s: %s", location, said)
		}
	}
	d.says(2, "--format is for a folder", "--format", "csv")
	if said := d.shell("tidemark sync --json '" + d.url + "&password=hunter2' --then env 2>&1"); strings.Contains(said, "hunter2") {
		t.Error(said)
	}
}
