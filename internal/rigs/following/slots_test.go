package following

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestASlotThatHasSkippedChangesStopsIt(t *testing.T) {
	s := newStage(t, 1, accounts)
	f := s.follow()
	for _, c := range []struct {
		cause string
		spoil []string
	}{
		{"is gone", []string{`SELECT pg_drop_replication_slot('SLOT')`}},
		{"advanced or made again", []string{`SELECT pg_replication_slot_advance('SLOT', pg_current_wal_lsn())`, `SELECT`}},
		{"advanced or made again", []string{`SELECT pg_drop_replication_slot('SLOT')`, `SELECT pg_create_logical_replication_slot('SLOT', 'pgoutput')`}},
		{"max_slot_wal_keep_size", []string{`ALTER SYSTEM SET max_slot_wal_keep_size = 0`, `SELECT pg_reload_conf(), pg_sleep(1), pg_switch_wal()`,
			`UPDATE accounts SET balance = 0`, `SELECT pg_switch_wal()`, `CHECKPOINT`, `CHECKPOINT`, `ALTER SYSTEM RESET max_slot_wal_keep_size`, `SELECT pg_reload_conf()`}},
	} {
		f.matches("accounts")
		f.stop()
		before, slot := s.rowsOf("accounts"), s.slots()[0]
		s.sql(`UPDATE accounts SET balance = balance + 1`)
		for _, statement := range c.spoil {
			s.sql(strings.ReplaceAll(statement, "SLOT", slot))
		}
		s.follow().exits(1, c.cause, "--recopy")
		s.mustHave("accounts", before)
		f = s.follow("--recopy")
		f.catchUp()
		_ = s.try(fmt.Sprintf(`SELECT pg_drop_replication_slot('%s')`, slot)) // if it is still there
	}
	f.matches("accounts")
}

func TestANewTimelineIsFollowedAndAnotherServerIsNot(t *testing.T) {
	s := newStage(t, 1, accounts)
	f := s.follow()
	f.catchUp()
	s.pg.Promote()
	s.sql(`UPDATE accounts SET balance = 1`, `SELECT pg_switch_wal()`)
	f.matches("accounts")
	f.hasNotSaid("afresh")

	s.startPostgres(accounts)
	s.follow().exits(1, "another server", "--recopy")
	s.verify().exits(1, "another server")
	must.Equal(t, "the state", s.source().State, "following")
	second := s.follow("--recopy")
	f.exits(1)
	second.awaitRunning("its copy", func() bool { return strings.Contains(second.output(), "following publication") })
	second.matches("accounts")
}

func TestAnIdleSlotKeepsNoLog(t *testing.T) {
	s := newStage(t, 1, accounts)
	f := s.follow()
	f.catchUp()
	s.sql(`CREATE TABLE busy AS SELECT generate_series(1, 300000)`)
	position := s.position()
	f.awaitRunning("the slot has moved on", func() bool {
		s.sql(`CHECKPOINT`, `DELETE FROM busy WHERE ctid = (SELECT min(ctid) FROM busy)`)
		return len(s.texts(fmt.Sprintf(`SELECT '' FROM pg_replication_slots WHERE restart_lsn > '%v'`, position))) == 1
	})
}

func TestItDoesNotHoldUpCommitsAsASynchronousStandby(t *testing.T) {
	s := newStage(t, 1, accounts)
	f := s.follow()
	f.catchUp()
	s.sql(`ALTER SYSTEM SET synchronous_standby_names = '*'`, `SELECT pg_reload_conf()`)
	s.await("the setting", func() bool { return len(s.texts(`SELECT '' FROM pg_stat_replication WHERE sync_state = 'sync'`)) == 1 })
	go func() { _ = s.try(`UPDATE accounts SET balance = 0`) }() // it waits for a standby until the test ends
	f.exits(1, "synchronous_standby_names")
}

func TestASecondFollowerTakesOverFromOneThatHangs(t *testing.T) {
	s := newStage(t, 1, accounts)
	first := s.follow()
	first.catchUp()
	first.signal(syscall.SIGSTOP)
	s.sql(`UPDATE accounts SET balance = 1`)
	second := s.follow()
	second.catchUp()
	s.sql(`UPDATE accounts SET balance = 2`)
	first.signal(syscall.SIGCONT)
	first.exits(1)
	second.matches("accounts")
}

func TestAReleaseTakesEveryTransactionAndDropsTheSlot(t *testing.T) {
	s := newStage(t, 1, accounts)
	f := s.follow()
	f.catchUp()
	s.sql(`INSERT INTO accounts SELECT i FROM generate_series(1000, 30000) i`)
	s.start("sources", "release", source).exits(0)
	s.mustHave("accounts", s.rowsOf("accounts"))
	f.exits(0)
	must.Equal(t, "the slots", len(s.slots()), 0)
	must.Get(s.client.Commit(t.Context(), client.Put("accounts", []byte(`{"id":0}`))))
	s.follow().exits(1, "released")
	must.Equal(t, "the slots", len(s.slots()), 0)
}

func TestAFirstCopyGoesOnWhereItWas(t *testing.T) {
	// A row that cannot be held stops the copy at the end of its last span.
	s := newStage(t, 1, `CREATE TABLE big (id int PRIMARY KEY, n float8, filler text, body text); ALTER TABLE big ALTER body SET STORAGE EXTERNAL;
		INSERT INTO big SELECT i, CASE WHEN i = 200000 THEN 'NaN'::float8 ELSE 0 END, repeat('x', 300), CASE WHEN i % 1000 = 0 THEN repeat(md5(i::text), 200) END
		FROM generate_series(1, 200000) i; CREATE PUBLICATION bank FOR TABLE big`)
	s.follow().exits(1, "cannot be held")
	must.Equal(t, "the position", s.source().LSN, 0)
	s.sql(`UPDATE big SET n = 1 WHERE id % 500 = 0`, `UPDATE big SET id = -id WHERE id % 2000 = 0`, `UPDATE big SET id = id + 500000 WHERE id % 2000 = 1000`, `DELETE FROM big WHERE id % 777 = 0`)
	f := s.follow()
	f.matches("big")
	f.hasSaid("resuming the copy")
}
