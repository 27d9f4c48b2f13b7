package following

// These are about what happens between two of the follower's looks at PostgreSQL, and of which the stream says little or nothing.

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const (
	parted = `CREATE TABLE parted (id int PRIMARY KEY, other int NOT NULL) PARTITION BY RANGE (id);
		CREATE TABLE part0 PARTITION OF parted FOR VALUES FROM (0) TO (10); INSERT INTO parted VALUES (1, 1);
		CREATE PUBLICATION bank FOR TABLE parted WITH (publish_via_partition_root);`
	fillPart1    = `CREATE TABLE part1 PARTITION OF parted FOR VALUES FROM (10) TO (20); INSERT INTO parted VALUES (11, 1);`
	emptyPart1   = `ALTER TABLE parted DETACH PARTITION part1; DELETE FROM part1; ALTER TABLE parted ATTACH PARTITION part1 FOR VALUES FROM (10) TO (20);`
	putBackWords = "put back to an older state"
)

// missing runs some transactions while there is no follower, and returns the next.
func (p *process) missing(transactions ...string) *process {
	p.kill()
	p.sql(transactions...)
	return p.follow()
}

func TestLabelsOfEnumsThatChangeUnseen(t *testing.T) {
	s := newStage(t, 1, `CREATE TYPE state AS ENUM ('new', 'paid'); CREATE TYPE span AS RANGE (subtype = state); CREATE TYPE kind AS ENUM ('card');
		CREATE TABLE orders (id int PRIMARY KEY, state state); INSERT INTO orders VALUES (1, 'new');
		CREATE TABLE spans (id int PRIMARY KEY, span span); INSERT INTO spans VALUES (1, '[new,paid]');
		CREATE TABLE kinds (kind kind PRIMARY KEY); CREATE PUBLICATION bank FOR TABLE orders, spans, kinds`)
	f := s.follow()
	f.catchUp()
	f = f.missing(`ALTER TYPE state ADD VALUE 'snet'`, `INSERT INTO orders VALUES (2, 'snet')`, `ALTER TYPE state RENAME VALUE 'snet' TO 'sent'`,
		`CREATE TYPE size AS ENUM ('smal'); ALTER TABLE orders ADD size size; INSERT INTO orders VALUES (3, 'new', 'smal'); ALTER TYPE size RENAME VALUE 'smal' TO 'small'`)
	f.matches("orders")
	f.hasNotSaid("afresh")
	f = f.missing(`ALTER TYPE kind ADD VALUE 'wier'`, `INSERT INTO kinds VALUES ('wier')`, `ALTER TYPE kind RENAME VALUE 'wier' TO 'wire'`,
		`ALTER TYPE state RENAME VALUE 'sent' TO 'gone'; INSERT INTO orders VALUES (4, 'gone'); ALTER TYPE state RENAME VALUE 'gone' TO 'sent'`)
	f.matches("orders", "kinds")
	s.sql(`ALTER TYPE state RENAME VALUE 'new' TO 'open'`)
	f.matches("spans")
}

func TestKeysAndPartitionsThatChangeUnseen(t *testing.T) {
	s := newStage(t, 1, parted+`CREATE TABLE plain (id int PRIMARY KEY, n int); INSERT INTO plain VALUES (1, -1), (2, -2);
		ALTER TABLE plain REPLICA IDENTITY FULL; ALTER PUBLICATION bank ADD TABLE plain`)
	f := s.follow()
	f.catchUp()
	for _, transactions := range [][]string{
		{`ALTER TABLE plain DROP CONSTRAINT plain_pkey`, `INSERT INTO plain VALUES (1, 0)`, `DELETE FROM plain WHERE n = 0`, `ALTER TABLE plain ADD PRIMARY KEY (id)`},
		{`CREATE UNIQUE INDEX by_other ON part0 (other); ALTER TABLE part0 REPLICA IDENTITY USING INDEX by_other`, `UPDATE parted SET id = 2`, `ALTER TABLE part0 REPLICA IDENTITY DEFAULT`},
		{fillPart1, emptyPart1},
		{`CREATE TABLE part2 PARTITION OF parted FOR VALUES FROM (20) TO (30)`, `INSERT INTO parted VALUES (21, 1)`, `TRUNCATE part2`},
	} {
		f = f.missing(transactions...)
		t.Log(transactions)
		f.matches("plain", "parted")
	}
	f = f.missing(`CREATE TABLE part3 PARTITION OF parted FOR VALUES FROM (30) TO (40); INSERT INTO parted VALUES (31, 1); TRUNCATE part3; INSERT INTO parted VALUES (32, 1)`,
		`REINDEX TABLE CONCURRENTLY plain`)
	f.matches("plain", "parted")
	f.hasNotSaid("afresh")

	s.sql(`ALTER TABLE plain ALTER n TYPE oid`)
	f.catchUp()
	s.mustHave("plain", s.rowsOf("(SELECT id, n::int8 FROM plain)"))
}

func TestANewPartitionThatIsDetachedByAnOlderTransaction(t *testing.T) {
	s := newStage(t, 1, parted)
	f := s.follow()
	f.catchUp()
	f.kill()
	s.ok(s.withConn(func(older *pgx.Conn) error {
		must.Get(older.Exec(t.Context(), `BEGIN; SELECT pg_current_xact_id()`))
		s.sql(fillPart1)
		_, err := older.Exec(t.Context(), emptyPart1+`COMMIT`)
		return err
	}))
	s.follow().catchUp()
	known.Bug(t, "follow-unseen", func() error {
		if got := s.lines("parted"); !slices.Equal(normal(got), normal(s.rowsOf("parted"))) {
			return known.Broken("the table has %q", got)
		}
		return nil
	})
}

// putBack follows for a while, and then starts PostgreSQL from a copy of its disk from before that, and lets its log pass the source's position.
func putBack(s *stage, meanwhile func(*process), afterwards string) {
	f := s.follow()
	f.catchUp()
	data := filepath.Join(s.pg.Dir, "data")
	s.pg.Crash()
	s.ok(exec.Command("cp", "-a", data, data+".old").Run())
	s.pg.Restart()
	s.sql(`INSERT INTO accounts SELECT generate_series(1000, 2000)`)
	f.catchUp()
	meanwhile(f)
	f.kill()
	s.pg.Crash()
	s.ok(os.RemoveAll(data))
	s.ok(os.Rename(data+".old", data))
	s.pg.Restart()
	s.sql(afterwards, `CREATE TABLE unpublished (n int)`)
	for s.position() <= s.source().LSN {
		s.sql(`INSERT INTO unpublished SELECT generate_series(1, 10000)`)
	}
}

func TestAServerThatWasPutBackStopsIt(t *testing.T) {
	t.Run("by a transaction that it would skip", func(t *testing.T) {
		s := newStage(t, 1, accounts)
		putBack(s, func(*process) {}, `DELETE FROM accounts WHERE id = 1`)
		s.follow().exits(1, putBackWords, "--recopy")
		s.follow("--recopy").matches("accounts")
	})
	t.Run("by its slot", func(t *testing.T) {
		s := newStage(t, 1, accounts)
		putBack(s, func(f *process) {
			for range 3 { // the first may be from before the copy
				note := s.noteOfSource()
				f.awaitRunning("it has noted the slot's progress", func() bool {
					s.sql(`UPDATE accounts SET balance = 1 WHERE id = 1`, `CHECKPOINT`)
					return s.noteOfSource() != note
				})
			}
		}, `SELECT`)
		s.follow().exits(1, putBackWords, "--recopy")
		s.follow("--recopy").matches("accounts")
	})
	t.Run("with neither sign", func(t *testing.T) {
		s := newStage(t, 1, accounts)
		putBack(s, func(*process) {}, `SELECT`)
		f, position := s.follow(), s.position()
		s.await("it has stopped or caught up", func() bool { return f.hasEnded() || s.source().LSN >= position })
		known.Sometimes(t, "follow-unseen", func() error {
			if !f.hasEnded() {
				return known.Broken("it goes on with %d rows, of which PostgreSQL has %d", len(s.lines("accounts")), len(s.rowsOf("accounts")))
			}
			return nil
		})
	})
}

func (s *stage) noteOfSource() string { return must.Get(s.client.Source(s.Context(), source)).Note }

func TestTextThatIsNotUnicodeStopsItUntilItIsMended(t *testing.T) {
	s := newStage(t, 1, `CREATE DATABASE western ENCODING 'WIN1252' TEMPLATE template0`)
	sql := func(statements string) {
		conn := must.Get(pgx.Connect(t.Context(), s.pg.URL("test", "western")))
		defer conn.Close(t.Context())
		must.Get(conn.Exec(t.Context(), statements))
	}
	follow := func() *process { return s.start("follow", s.pg.URL("test", "western"), "--publication", source) }
	sql(`CREATE TABLE memos (id int PRIMARY KEY, memo text); CREATE PUBLICATION bank FOR TABLE memos`)
	f := follow()
	f.catchUp()
	sql(`INSERT INTO memos VALUES (1, E'\x81')`)
	f.exits(1, `copying table "memos": ERROR`, "0x81")
	sql(`UPDATE memos SET memo = E'\x80'`)
	follow().catchUp()
	s.mustHave("memos", []string{`{"id":1,"memo":"€"}`})
}

func TestAURLInTheWrongPlaceShowsNoPassword(t *testing.T) {
	s := newStage(t, 1, accounts)
	for _, url := range []string{s.url(), s.pg.URL("follower", "postgres") + "&password=" + password} {
		for _, args := range [][]string{{"sources", url}, {"sources", "release", url}, {"sources", "release", source, url}, {"follow", s.url(), "--publication", url}} {
			p := s.start(args...)
			p.await("the command's end", p.hasEnded)
			p.hasSaid("tidemark:")
			p.hasNotSaid(password)
		}
	}
}

const people = `CREATE TABLE people (id int PRIMARY KEY, bank int, memo text, secret text, score float8);
	INSERT INTO people VALUES (1, 7, 'open', 'hidden', 1), (2, 8, 'other', 'hidden', 2); CREATE PUBLICATION bank FOR TABLE people`

func (s *stage) grant(name string, columns ...string) string {
	where := []client.Condition{{Column: "bank", Op: "=", Value: json.RawMessage("7")}}
	key := client.Key{Name: name, Role: "partner", Grants: []client.Grant{{Table: "people", Columns: columns, Where: where}}}
	return must.Get(s.client.CreateKey(s.Context(), key)).Key
}

func TestAGrantDoesNotPassToAnotherColumnOfTheSameName(t *testing.T) {
	s := newStage(t, 1, people)
	f := s.follow()
	f.catchUp()
	const exchange = `ALTER TABLE people RENAME memo TO swap; ALTER TABLE people RENAME secret TO memo; ALTER TABLE people RENAME swap TO secret`
	hasOnlyItsKey := func(key string) {
		f.matches("people")
		pull := s.start("pull", "people", "-o", "-", "--key", key)
		pull.exits(0)
		must.Equal(t, "the partner's rows", strings.SplitAfter(pull.output(), "\n")[0], `{"id":1}`+"\n")
	}
	key := s.grant("first", "id", "memo")
	s.sql(exchange)
	hasOnlyItsKey(key)

	key = s.grant("second", "id", "memo")
	f.stop()
	s.sql(exchange, `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots`)
	f = s.follow("--recopy")
	hasOnlyItsKey(key)

	s.sql(`ALTER TABLE people RENAME bank TO was; ALTER TABLE people ADD bank int DEFAULT 7`)
	f.exits(1, `column "bank" is in the "where" of key`)
}

func TestABackupOfASourceFromBeforeAChangeOfColumnsHasItsGrants(t *testing.T) {
	s := newStage(t, 1, people)
	f := s.follow()
	f.catchUp()
	s.grant("early", "id", "score")
	s.sql(`ALTER TABLE people DROP secret; ALTER TABLE people ADD secret text DEFAULT 'open', ADD extra int; UPDATE people SET score = 'NaN'`)
	f.exits(1, "NaN")
	s.grant("late", "id", "memo", "secret", "extra")
	backup := must.Get(s.client.BeginBackup(t.Context(), client.BackupRequest{Snapshot: "b"}))
	granted := map[string][]string{}
	for _, k := range backup.Settings.Keys {
		for _, g := range k.Grants {
			granted[k.Name] = slices.Sorted(slices.Values(g.Columns))
			must.Equal(t, "the conditions", len(g.Where), 1)
		}
	}
	must.Equal(t, "the grants", granted, map[string][]string{"early": {"id", "score"}, "late": {"id", "memo"}})
	must.Equal(t, "the drops", len(backup.Settings.Drops), 0)
}
