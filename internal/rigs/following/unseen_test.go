package following

// These are about what happens between two of the follower's looks at PostgreSQL, and of which the stream says little or nothing.

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

const (
	parted = `CREATE TABLE parted (id int PRIMARY KEY, other int NOT NULL) PARTITION BY RANGE (id);
		CREATE TABLE part0 PARTITION OF parted FOR VALUES FROM (0) TO (10); INSERT INTO parted VALUES (1, 1);
		CREATE PUBLICATION bank FOR TABLE parted WITH (publish_via_partition_root);`
	fillPart1    = `CREATE TABLE part1 PARTITION OF parted FOR VALUES FROM (10) TO (20); INSERT INTO parted VALUES (11, 1);`
	emptyPart1   = `ALTER TABLE parted DETACH PARTITION part1; DELETE FROM part1; ALTER TABLE parted ATTACH PARTITION part1 FOR VALUES FROM (10) TO (20);`
	bringPart1   = `CREATE TABLE part1 (LIKE parted); INSERT INTO part1 VALUES (11, 1); ALTER TABLE parted ATTACH PARTITION part1 FOR VALUES FROM (10) TO (20)`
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
	f = f.missing(`CREATE TABLE part3 PARTITION OF parted FOR VALUES FROM (30) TO (40); INSERT INTO parted VALUES (31, 1); TRUNCATE part3; INSERT INTO parted VALUES (32, 1)`)
	f.matches("parted")
	f = f.missing(`REINDEX TABLE CONCURRENTLY plain`)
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
		s.sql(fillPart1, `INSERT INTO parted VALUES (12, 1)`)
		_, err := older.Exec(t.Context(), emptyPart1+`COMMIT`)
		return err
	}))
	s.follow().matches("parted")
}

func TestRowsThatMoveToANewPartitionStay(t *testing.T) {
	const moveOut = `CREATE TABLE part%[1]d (LIKE parted); WITH moved AS (DELETE FROM rest WHERE id / 10 = %[1]d RETURNING *) INSERT INTO part%[1]d SELECT * FROM moved;`
	const attach = `ALTER TABLE parted ATTACH PARTITION part%[1]d FOR VALUES FROM (%[1]d0) TO (%[1]d9)`
	play(t, parted+`CREATE TABLE rest PARTITION OF parted DEFAULT; INSERT INTO parted VALUES (11, 1), (21, 2), (31, 3), (41, 4)`, "parted", []step{
		{true, []string{fmt.Sprintf(moveOut+attach, 1)}},
		{true, []string{fmt.Sprintf(moveOut, 2), fmt.Sprintf(attach, 2)}},
		{true, []string{`UPDATE parted SET id = 99 WHERE id = 31; CREATE TABLE part3 (LIKE parted); INSERT INTO part3 VALUES (31, 0);` + fmt.Sprintf(attach, 3)}},
	})
}

func TestATableThatIsAPartitionForAWhile(t *testing.T) {
	s := newStage(t, 1, `CREATE TABLE plain (id int PRIMARY KEY); CREATE PUBLICATION bank FOR ALL TABLES WITH (publish_via_partition_root)`)
	f := s.follow()
	f.catchUp()
	f.missing(`CREATE TABLE root (id int PRIMARY KEY) PARTITION BY RANGE (id); ALTER TABLE root ATTACH PARTITION plain DEFAULT`, `INSERT INTO plain VALUES (1)`,
		`ALTER TABLE root DETACH PARTITION plain; DROP TABLE root`).matches("plain")
}

func TestAnOverdueSnapshotHasNoLaterColumns(t *testing.T) {
	for _, migration := range []string{`ALTER TABLE accounts ADD cents bigint`, `ALTER TABLE accounts DROP balance`} {
		t.Run(migration, func(t *testing.T) {
			f := newStage(t, 1, accounts).follow()
			f.catchUp()
			_, err := f.missingATime("accounts", nil, []string{migration})
			f.ok(err)
		})
	}
}

func TestATruncationDoesNotEmptyALaterPartition(t *testing.T) {
	s := newStage(t, 1, parted+`DROP TABLE part0`)
	f := s.follow()
	f.catchUp()
	f.missing(`TRUNCATE parted`, bringPart1).matches("parted")
}

func TestACopyLeavesOutAPartitionThatComesAndGoes(t *testing.T) {
	s := newStage(t, 1, parted+`CREATE TABLE part1 (LIKE parted); INSERT INTO part1 VALUES (11, 1)`)
	server := must.Get(upstream.NewServer(s.url()))
	conn := must.Get(server.Connect(t.Context()))
	defer conn.Close()
	described := must.Get(conn.Describe(t.Context(), source)).Table("parted")
	s.sql(`ALTER TABLE parted ATTACH PARTITION part1 FOR VALUES FROM (10) TO (20)`)
	rows := 0
	s.ok(conn.ReadSpan(t.Context(), described, upstream.Span{}, true, func(schema.Row) error {
		rows++
		return nil
	}))
	must.Equal(t, "the rows that were read", rows, 1)
}

func TestACopyReadsNothingElseThatHasGotItsNames(t *testing.T) {
	s := newStage(t, 1, people+`; CREATE TABLE private (LIKE people); INSERT INTO private TABLE people`)
	conn := must.Get(must.Get(upstream.NewServer(s.url())).Connect(t.Context()))
	defer conn.Close()
	described := must.Get(conn.Describe(t.Context(), source)).Table("people")
	for _, exchange := range []string{`ALTER TABLE people RENAME memo TO was; ALTER TABLE people ADD memo text`, `DROP TABLE people; ALTER TABLE private RENAME TO people`} {
		s.sql(exchange)
		reader := must.Get(must.Get(upstream.NewServer(s.url())).Connect(t.Context()))
		err := reader.ReadSpan(t.Context(), described, upstream.Span{}, true, func(schema.Row) error { return nil })
		reader.Close()
		if err == nil || upstream.NeedsPerson(err) {
			t.Errorf("a read after %q gives %v", exchange, err)
		}
	}
}

// missingATime runs some transactions on each side of a scheduled time while there is no follower, and then lets one catch up.
// It returns that, and an error if the time has got a snapshot in which a table has other rows than it had.
func (p *process) missingATime(table string, before, after []string) (*process, error) {
	must.Get(p.client.CreateSchedule(p.Context(), client.ScheduleRequest{Name: "often", Tables: []string{table}, Cron: "@every 5s"}))
	p.kill()
	p.sql(before...)
	rows, from := p.rowsOf(table), time.Now()
	time.Sleep(6 * time.Second) // has a scheduled time
	to := time.Now()
	p.sql(after...)
	p = p.follow()
	p.matches(table)
	for _, snapshot := range must.Get(p.client.Snapshots(p.Context())) {
		if at := snapshot.Source.Time; at.After(from) && at.Before(to) {
			_, text, err := p.download(client.ExportRequest{Table: table, Snapshot: snapshot.Name, MaxLateSeconds: new(3600.0)})
			p.ok(err)
			if got := slices.Collect(strings.Lines(string(text))); !slices.Equal(normal(got), normal(rows)) {
				return p, known.Broken("the snapshot for %v has %q, and PostgreSQL had %q", at, got, rows)
			}
		}
	}
	return p, nil
}

func TestAPartitionThatBringsRowsAndLosesThemUnseen(t *testing.T) {
	missing := func(t *testing.T, loss ...string) error {
		f := newStage(t, 1, parted).follow()
		f.catchUp()
		_, err := f.missingATime("parted", []string{bringPart1}, loss)
		return err
	}
	t.Run("but a new and empty one costs no snapshot", func(t *testing.T) {
		f := newStage(t, 1, parted).follow()
		f.catchUp()
		f, err := f.missingATime("parted", []string{`CREATE TABLE part1 (LIKE parted); ALTER TABLE parted ATTACH PARTITION part1 FOR VALUES FROM (10) TO (20)`}, []string{`DELETE FROM parted`})
		must.Equal(t, "the fault", err, nil)
		f.hasNotSaid("no snapshot")
	})
	t.Run("to a vacuum", func(t *testing.T) { must.Equal(t, "the fault", missing(t, `DELETE FROM part1`, `VACUUM part1`), nil) })
	t.Run("to a truncation", func(t *testing.T) { must.Equal(t, "the fault", missing(t, `TRUNCATE part1`), nil) })
	t.Run("by leaving", func(t *testing.T) {
		err := missing(t, `DROP TABLE part1`)
		known.Sometimes(t, "follow-unseen", func() error { return err }) // a slow start makes the schedule fire for a later time only
	})
}

func TestATableThatIsUnloggedForAWhile(t *testing.T) {
	const spell = `ALTER TABLE log SET UNLOGGED; INSERT INTO log SELECT coalesce(max(id), 0) + 1 FROM log; ALTER TABLE log SET LOGGED;`
	for name, column := range map[string]string{"with a TOAST table": "text", "without one": "int"} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 1, `CREATE TABLE log (id int PRIMARY KEY, what `+column+`); CREATE PUBLICATION bank FOR ALL TABLES`)
			f := s.follow()
			f.catchUp()
			s.sql(`TRUNCATE log;` + spell)
			f.matches("log")
			_, err := f.missingATime("log", []string{spell}, []string{`TRUNCATE log`})
			s.ok(err)
		})
	}
}

// putBack follows for a while, and then starts PostgreSQL from a copy of its disk from before that, and lets its log pass the source's position.
// The follower must have been killed or paused meanwhile.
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
		putBack(s, (*process).kill, `DELETE FROM accounts WHERE id = 1`)
		s.follow().exits(1, putBackWords, "--recopy")
		s.follow("--recopy").matches("accounts")
	})
	t.Run("long ago", func(t *testing.T) {
		s := newStage(t, 1, accounts)
		putBack(s, func(f *process) {
			position := s.position()
			f.awaitRunning("the slot has moved on", func() bool {
				s.sql(`UPDATE accounts SET balance = 1 WHERE id = 1`, `CHECKPOINT`)
				return len(s.texts(fmt.Sprintf(`SELECT '' FROM pg_replication_slots WHERE restart_lsn > '%v'`, position))) == 1
			})
			f.kill()
		}, `SELECT`)
		s.follow().exits(1, putBackWords, "--recopy")
		s.follow("--recopy").matches("accounts")
	})
	t.Run("just now, and with no write since", func(t *testing.T) {
		s := newStage(t, 1, accounts)
		putBack(s, (*process).kill, `SELECT`)
		s.follow().exits(1, putBackWords, "--recopy")
		s.follow("--recopy").matches("accounts")
	})
	t.Run("while the follower was paused", func(t *testing.T) {
		s := newStage(t, 1, accounts)
		var paused *process
		putBack(s, func(f *process) {
			f.signal(syscall.SIGSTOP)
			paused = f
		}, `SELECT`)
		paused.signal(syscall.SIGCONT)
		paused.exits(1, putBackWords, "--recopy")
	})
}

func TestAnIdleServerGetsNoFlowOfMarks(t *testing.T) {
	s := newStage(t, 1, accounts)
	f := s.follow()
	f.catchUp()
	f.awaitRunning("a second of its time in one position", func() bool {
		before := s.source()
		time.Sleep(time.Second)
		after := s.source()
		return after.LSN == before.LSN && after.Time.Sub(before.Time) > time.Second/2
	})
	s.pg.Crash() // which takes the slot back, so that only the last mark vouches for the position
	s.pg.Restart()
	f.matches("accounts")
	f.hasNotSaid("afresh")
}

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
	for _, url := range []string{s.url(), s.pg.URL("follower", "postgres") + "&password=" + password, "host=db sslpassword='a " + password + "'"} {
		for _, args := range [][]string{{"sources", url}, {"sources", "release", url}, {"sources", "release", source, url}, {"follow", s.url(), "--publication", url}} {
			p := s.start(args...)
			p.await("the command's end", p.hasEnded)
			p.hasSaid("tidemark:")
			p.hasNotSaid(password)
		}
	}
}
