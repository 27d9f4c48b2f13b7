package following

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

var episodes = flag.Int("episodes", 30, "the runs of random transactions in TestEveryExportEqualsTheSourceThroughMigrations")

// The publication names one table, and has two through their schema, which lets them be unlogged. The partitions are outside it.
const migrated = `CREATE SCHEMA live; CREATE SCHEMA side; GRANT USAGE ON SCHEMA live TO follower; CREATE TYPE mood AS ENUM ('x');
	CREATE TABLE named (id int PRIMARY KEY, a int, b text); CREATE TABLE live.loose (LIKE named INCLUDING ALL);
	CREATE TABLE live.parted (LIKE named INCLUDING ALL) PARTITION BY RANGE (id); CREATE TABLE side.rest PARTITION OF live.parted DEFAULT;
	INSERT INTO named SELECT i, i, 'first' FROM generate_series(0, 59, 3) i; INSERT INTO live.loose TABLE named; INSERT INTO live.parted TABLE named;
	ALTER TABLE pgbench_history ADD hid bigserial PRIMARY KEY;
	CREATE PUBLICATION bank FOR TABLE named, pgbench_branches, pgbench_history, pgbench_tellers, TABLES IN SCHEMA live WITH (publish_via_partition_root)`

// In a step, $T is the table, $A and $B are names of columns, $P is a partition for the keys in $RANGE, which $IN selects, and $N is a new number.
const (
	someKeys    = `id % 3 = $N % 3`
	insertRows  = `INSERT INTO $T (id) SELECT generate_series($N % 7, 59, 7) ON CONFLICT DO NOTHING;`
	writeColumn = `UPDATE $T SET $A = '$N' WHERE ` + someKeys + `;`
	attach      = `ALTER TABLE $T ATTACH PARTITION $P FOR VALUES $RANGE;`
	detach      = `ALTER TABLE $T DETACH PARTITION $P;`
	makeAlike   = `CREATE TABLE $P (LIKE $T);`
	moveOut     = `WITH moved AS (DELETE FROM side.rest WHERE $IN RETURNING *) INSERT INTO $P SELECT * FROM moved;`
	makeEmpty   = `DELETE FROM side.rest WHERE $IN; CREATE TABLE $P PARTITION OF $T FOR VALUES $RANGE;`
)

var (
	stepsOfRows = []string{
		insertRows, writeColumn, `DELETE FROM $T WHERE id % 5 = $N % 5`, `UPDATE $T SET id = 59 - id WHERE id % 11 = $N % 11`, `TRUNCATE $T;` + insertRows,
	}
	stepsOfColumns = []string{
		`ALTER TABLE $T ADD $A int`, `ALTER TABLE $T ADD $A text;` + writeColumn, `ALTER TABLE $T ADD $A int DEFAULT $N`, `ALTER TABLE $T DROP $A`,
		`ALTER TABLE $T RENAME $A TO $B`, `ALTER TABLE $T ALTER $A TYPE bigint USING $A + 1`, `ALTER TABLE $T ALTER $A TYPE varchar`,
		`ALTER TABLE $T ADD $A int;` + writeColumn + `ALTER TABLE $T RENAME $A TO $B`,
		`ALTER TABLE $T ADD $A int;` + writeColumn + `ALTER TABLE $T RENAME $A TO $B; ALTER TABLE $T ADD $A int`,
		`ALTER TABLE $T RENAME $B TO $A;` + writeColumn + `ALTER TABLE $T DROP $A; ALTER TABLE $T ADD $A int`,
		`ALTER TABLE $T ADD $A cidr; UPDATE $T SET $A = '10.0.0.1/32'; ALTER TABLE $T ALTER $A TYPE inet`,
		`ALTER TABLE $T ADD $A mood; UPDATE $T SET $A = enum_last($A)`, `ALTER TYPE mood ADD VALUE 'v$N'`,
		`DO $$ BEGIN EXECUTE format('ALTER TYPE mood RENAME VALUE %L TO ''r$N''', enum_last(NULL::mood)); END $$`,
	}
	stepsOfFiles = []string{
		`ALTER TABLE $T SET UNLOGGED;` + insertRows + `ALTER TABLE $T SET LOGGED`, `TRUNCATE $T; ALTER TABLE $T SET UNLOGGED;` + insertRows + `ALTER TABLE $T SET LOGGED`,
		`CLUSTER $T USING $NAME_pkey`,
	}
	stepsOfPartitions = []string{
		makeEmpty, makeEmpty + insertRows, makeEmpty + insertRows + `TRUNCATE $P`, `DELETE FROM side.rest WHERE $IN;` + makeAlike + attach,
		makeAlike + moveOut + attach, makeAlike + moveOut, attach, `TRUNCATE $P`, detach + `DELETE FROM $P WHERE ` + someKeys + `;` + attach,
	}
	// A partition that has brought rows must be seen before it leaves. TestAPartitionThatBringsRowsAndLosesThemUnseen has the other case.
	stepsOfLeaving = []string{detach, `DROP TABLE $P`}

	migratedTables = map[string]string{"named": "named", "loose": "live.loose", "parted": "live.parted"}
	pgbenchTables  = []string{"pgbench_branches", "pgbench_history", "pgbench_tellers"}
)

// state has the rows that PostgreSQL's tables had after a transaction, whose commit lies between two positions.
type state struct {
	from, by client.LSN
	rows     map[string][]string
	cause    string
}

type copied struct {
	table string
	at    client.LSN
	rows  []string
}

// migrator is the only writer of its tables.
type migrator struct {
	*trial
	conn   *pgx.Conn
	number int
	states []state
	copies []copied // under trial.mu
}

func TestEveryExportEqualsTheSourceThroughMigrations(t *testing.T) {
	s := newStage(t, 1, `SELECT`)
	s.sql(`SELECT pg_create_logical_replication_slot('reference', 'test_decoding')`)
	s.pgbench("--initialize", "--quiet")
	s.sql(migrated)
	m := &migrator{trial: &trial{stage: s, random: rand.New(rand.NewPCG(*seed, 0)), follower: s.follow()}}
	m.tables = append([]string{"named", "loose", "parted"}, pgbenchTables...)
	m.conn = must.Get(pgx.Connect(t.Context(), s.pg.URL("test", "postgres")))
	defer m.conn.Close(context.Background())
	m.noteState(0, "the beginning")
	m.follower.catchUp()
	must.Get(s.client.CreateSchedule(t.Context(), client.ScheduleRequest{Name: "often", Tables: m.tables, Cron: "@every 1s"}))

	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	pgbench := s.pg.Client("pgbench", "--no-vacuum", "--client=2", "--time=86400", "--rate=50")
	s.ok(pgbench.Start())
	load.Go(func() {
		<-ctx.Done()
		_, _ = pgbench.Process.Kill(), pgbench.Wait()
	})
	load.Go(func() {
		for wait.For(ctx, 200*time.Millisecond) == nil {
			m.copyPresent("partner")
		}
	})
	for range *episodes {
		m.episode()
	}
	stop()
	load.Wait()
	m.judge()
}

// episode changes one table, since a fresh copy of another would keep the source from being whole where this one is wrong.
func (m *migrator) episode() {
	table := m.tables[m.random.IntN(len(migratedTables))]
	steps := slices.Concat(stepsOfRows, stepsOfColumns, stepsOfFiles)
	if table == "parted" {
		steps = slices.Concat(stepsOfRows, stepsOfColumns[:4], stepsOfPartitions, stepsOfPartitions)
	}
	away := m.random.IntN(3) > 0
	if away {
		m.follower.kill()
	}
	if table == "parted" && m.random.IntN(3) == 0 {
		m.commit(table, stepsOfLeaving)
	}
	for range 1 + m.random.IntN(3) {
		for committed := false; !committed; {
			committed = m.commit(table, steps)
		}
		if away && m.random.IntN(3) == 0 {
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) // so that a scheduled time lies among the transactions which the follower has missed
		}
	}
	if away {
		m.follower = m.follow()
	}
	m.follower.catchUp()
	m.await("an export", func() bool { return m.copyPresent("episode") })
	for _, snapshot := range must.Get(m.client.Snapshots(m.Context())) {
		if strings.HasPrefix(snapshot.Name, "often@") {
			m.copySnapshot(snapshot.Name, true)
		}
	}
}

// commit tries a transaction of one or two random steps, some of which are subtransactions.
func (m *migrator) commit(table string, steps []string) bool {
	var statements []string
	for range 1 + m.random.IntN(2) {
		m.number++
		names, part := m.random.Perm(5), 10*m.random.IntN(6)
		step := strings.NewReplacer("$T", migratedTables[table], "$NAME", table, "$A", string(rune('a'+names[0])), "$B", string(rune('a'+names[1])),
			"$N", fmt.Sprint(m.number), "$P", fmt.Sprint("side.part", part), "$RANGE", fmt.Sprintf("FROM (%d) TO (%d)", part, part+10),
			"$IN", fmt.Sprintf("id / 10 = %d", part/10)).Replace(steps[m.random.IntN(len(steps))])
		statements = append(statements, []string{"", "SAVEPOINT s;"}[m.random.IntN(2)]+step)
	}
	var from client.LSN
	text := strings.Join(statements, ";")
	err := pgx.BeginFunc(m.Context(), m.conn, func(tx pgx.Tx) error {
		_, err := tx.Exec(m.Context(), text)
		if err == nil {
			from = m.logEnd()
		}
		return err
	})
	if err == nil {
		m.noteState(from, text)
	}
	return err == nil
}

func (m *migrator) logEnd() client.LSN {
	var end pglogrepl.LSN
	m.ok(m.conn.QueryRow(m.Context(), `SELECT pg_current_wal_insert_lsn()::text`).Scan(&end))
	return client.LSN(end)
}

func (m *migrator) noteState(from client.LSN, cause string) {
	now := state{from: from, by: m.logEnd(), rows: map[string][]string{}, cause: cause}
	for table, relation := range migratedTables {
		now.rows[table] = normal(m.rowsOf(relation))
	}
	m.states = append(m.states, now)
}

func (m *migrator) copyPresent(prefix string) bool {
	name := fmt.Sprint(prefix, "-", rand.Uint32())
	_, err := m.client.CreateSnapshot(m.Context(), client.SnapshotRequest{Name: name, Tables: m.tables})
	return err == nil && m.copySnapshot(name, false)
}

// copySnapshot deletes the snapshot afterwards.
func (m *migrator) copySnapshot(name string, scheduled bool) bool {
	defer func() { _ = m.client.DeleteSnapshot(m.Context(), name) }()
	request := client.ExportRequest{Snapshot: name}
	if scheduled {
		request.MaxLateSeconds = new(3600.0)
	}
	for _, request.Table = range m.tables {
		export, text, err := m.stage.download(request)
		if scheduled && client.CodeOf(err) == client.SnapshotExpired { // the schedule keeps only its latest
			return true
		} else if err != nil {
			m.Errorf("exporting %s of %s: %v", request.Table, name, err)
			return true
		}
		m.mu.Lock()
		if migratedTables[request.Table] != "" {
			m.copies = append(m.copies, copied{request.Table, export.Source.LSN, normal(slices.Collect(strings.Lines(string(text))))})
		} else {
			m.seen = append(m.seen, sighting{table: request.Table, at: *export.Source, scheduled: scheduled, totals: totalsOf(text)})
		}
		m.mu.Unlock()
	}
	return true
}

func (m *migrator) judge() {
	for _, c := range m.copies {
		last := 0
		for last+1 < len(m.states) && m.states[last+1].from < c.at {
			last++
		}
		now, before := m.states[last], m.states[max(last-1, 0)]
		if !slices.Equal(c.rows, now.rows[c.table]) && (c.at >= now.by || !slices.Equal(c.rows, before.rows[c.table])) {
			for _, s := range m.states[max(last-3, 0):min(last+4, len(m.states))] {
				m.Logf("by %v: %s", s.by, s.cause)
			}
			m.Fatalf("an export of %s at %v has\n%v\nand PostgreSQL had\n%v", c.table, c.at, c.rows, now.rows[c.table])
		}
	}
	m.Logf("judged %d exports of the tables that %d transactions changed", len(m.copies), len(m.states)-1)

	replay := pgbenchReplay{map[string]map[string]string{}, map[string]*totals{}}
	for table := range pgbenchKeys {
		replay.truncate(table)
	}
	(&reference{stage: m.stage, totals: replay.totals}).judgeBy(func(change string) {
		if strings.HasPrefix(change, "table public.pgbench_") {
			replay.apply(change)
		}
	}, m.seen)
}
