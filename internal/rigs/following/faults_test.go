package following

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

var (
	largeRows = flag.Int("rows", 40_000, "the rows of a large transaction")
	rounds    = flag.Int("rounds", 2, "how often each fault is injected")
	seed      = flag.Uint64("seed", 1, "the seed of the faults")
)

var bankTables = []string{"accounts", "docs", "history"}

const bank = `CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, body text); INSERT INTO accounts SELECT i, 0, md5(i::text) FROM generate_series(1, %d) i;
	CREATE TABLE history (id bigserial PRIMARY KEY, balance bigint, body text);
	CREATE TABLE docs (id int PRIMARY KEY, balance bigint, body text); ALTER TABLE docs ALTER body SET STORAGE EXTERNAL; CREATE SEQUENCE doc_ids START 1000;
	INSERT INTO docs SELECT i, 0, repeat(md5(i::text), 100) FROM generate_series(1, 50) i; CREATE PUBLICATION bank FOR ALL TABLES`

// trial has a follower under load, and all that partners have got meanwhile.
type trial struct {
	*stage
	tables   []string
	follower *process
	random   *rand.Rand

	mu   sync.Mutex
	seen []sighting
}

func TestEveryExportEqualsTheSourceThroughKills(t *testing.T) {
	s := newStage(t, 3, fmt.Sprintf(bank, *largeRows))
	reference := newReference(s)
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	tr := &trial{stage: s, tables: bankTables, random: rand.New(rand.NewPCG(*seed, 0))}
	for range 3 {
		load.Go(func() { tr.transfer(ctx) })
	}
	load.Go(func() { tr.download(ctx) })
	tr.followThroughFaults(tr.commitLarge)
	stop()
	load.Wait()
	tr.follower.matches(bankTables...)
	reference.judge(tr.seen)
}

// followThroughFaults kills the follower during its copy, and then injects each fault during a large transaction.
func (tr *trial) followThroughFaults(commitLarge func(round int)) {
	tr.follower = tr.follow()
	tr.follower.awaitRunning("its copy", func() bool { return strings.Contains(tr.follower.output(), "copying table") })
	tr.killFollower()
	tr.follower.catchUp()
	faults := []func(){tr.killFollower, tr.hangFollower, tr.killNode, tr.killPostgres, tr.killEverything}
	for round := range *rounds * len(faults) {
		commitLarge(round)
		faults[round%len(faults)]()
		tr.follower.catchUp()
		tr.awaitSightings()
		tr.verify().exits(0)
	}
}

// transfer makes small transactions, among which a few keys are far busier than the rest.
func (tr *trial) transfer(ctx context.Context) {
	account := func() int { return 1 + rand.N(1+rand.N(1+rand.N(*largeRows))) }
	for ctx.Err() == nil {
		_ = tr.withConn(func(conn *pgx.Conn) (err error) { // PostgreSQL may be down, or find a deadlock
			for err == nil && wait.For(ctx, 2*time.Millisecond) == nil {
				amount, doc := rand.N(100), fmt.Sprintf("id = (SELECT id FROM docs ORDER BY id OFFSET %d LIMIT 1)", rand.N(50))
				extra := []string{"UPDATE docs SET balance = balance + 1 WHERE " + doc, "UPDATE docs SET id = nextval('doc_ids') WHERE " + doc, "", "", "", "", "", "", "", ""}
				_, err = conn.Exec(ctx, fmt.Sprintf(`UPDATE accounts SET balance = balance - %d WHERE id = %d; UPDATE accounts SET balance = balance + %[1]d WHERE id = %[3]d;
					INSERT INTO history (balance, body) VALUES (%[1]d, 'transfer'); %[4]s`, amount, account(), account(), extra[rand.N(len(extra))]))
			}
			return err
		})
		_ = wait.For(ctx, 50*time.Millisecond)
	}
}

// download exports the tables at one instant, again and again.
func (tr *trial) download(ctx context.Context) {
	for i := 0; wait.For(ctx, 100*time.Millisecond) == nil; i++ {
		name := fmt.Sprint("partner-", i)
		if _, err := tr.client.CreateSnapshot(ctx, client.SnapshotRequest{Name: name, Tables: tr.tables}); err != nil {
			continue
		}
		for _, table := range tr.tables {
			if export, text, err := tr.stage.download(client.ExportRequest{Table: table, Snapshot: name}); err == nil {
				tr.mu.Lock()
				tr.seen = append(tr.seen, sighting{table: table, at: *export.Source, totals: totalsOf(text)})
				tr.mu.Unlock()
			}
		}
		_ = tr.client.DeleteSnapshot(ctx, name)
	}
}

func (tr *trial) sightings() int {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return len(tr.seen)
}

// awaitSightings waits for all the tables of an instant that is asked for from now on.
func (tr *trial) awaitSightings() {
	enough := tr.sightings() + 2*len(tr.tables)
	tr.await("some exports", func() bool { return tr.sightings() >= enough })
}

func (tr *trial) commitLarge(round int) {
	tr.commitAndAwaitSplit("LOCK accounts, history, docs; " + []string{
		`UPDATE docs SET id = -id; UPDATE accounts SET balance = balance - 1; UPDATE docs SET id = -id, balance = 0`,
		fmt.Sprintf(`INSERT INTO history (balance, body) SELECT i, 'fee' FROM generate_series(1, %d) i; UPDATE docs SET balance = 7`, *largeRows),
		`TRUNCATE history; INSERT INTO history (balance, body) SELECT balance, 'closing' FROM accounts; DELETE FROM history WHERE id % 2 = 0`,
	}[round%3])
}

// commitAndAwaitSplit returns while the follower is inside a large transaction, unless that goes by unseen.
func (tr *trial) commitAndAwaitSplit(statements string) {
	tr.await("a large transaction", func() bool { return tr.try(statements) == nil })
	position := tr.position()
	tr.follower.awaitRunning("a split", func() bool { found := tr.source(); return found.Split || found.LSN >= position })
	time.Sleep(time.Duration(tr.random.IntN(*largeRows*5)) * time.Microsecond)
}

func (tr *trial) killFollower() {
	tr.follower.kill()
	if tr.source().LSN != 0 {
		tr.awaitSightings() // the last whole instant stays available
	}
	tr.follower = tr.follow()
}

func (tr *trial) hangFollower() {
	first := tr.follower
	first.signal(syscall.SIGSTOP)
	tr.follower = tr.follow()
	tr.follower.catchUp()
	first.signal(syscall.SIGCONT)
	first.exits(1)
}

func (tr *trial) killNode() {
	node := tr.cluster.Nodes()[tr.random.IntN(3)]
	node.Kill()
	tr.follower.catchUp()
	tr.ok(node.Restart(tr.Context()))
	tr.await("every replica", func() bool {
		status, err := tr.client.Status(tr.Context())
		return err == nil && status.UnderReplicated == 0
	})
}

func (tr *trial) killPostgres() {
	tr.pg.Crash()
	tr.pg.Restart()
}

func (tr *trial) killEverything() {
	tr.pg.Crash()
	for _, node := range tr.cluster.Nodes() {
		node.Kill()
	}
	for _, node := range tr.cluster.Nodes() {
		tr.ok(node.Start())
	}
	tr.ok(tr.cluster.WaitReady(tr.Context()))
	tr.pg.Restart()
}

func TestAScheduledSnapshotHasExactlyTheTransactionsUpToItsTime(t *testing.T) {
	s := newStage(t, 1, fmt.Sprintf(bank, *largeRows))
	reference := newReference(s)
	tr := &trial{stage: s, tables: bankTables, random: rand.New(rand.NewPCG(*seed, 0)), follower: s.follow()}
	tr.follower.catchUp()
	must.Get(s.client.CreateSchedule(t.Context(), client.ScheduleRequest{Name: "often", Tables: bankTables, Cron: "@every 5s"}))
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() { tr.transfer(ctx) })
	taken := func() []client.Snapshot { return must.Get(s.client.Snapshots(t.Context())) }
	tr.follower.awaitRunning("a snapshot", func() bool { return len(taken()) > 0 })

	// The follower is away over a scheduled time, on each side of which a table is truncated.
	tr.commitLarge(2)
	tr.follower.kill()
	due := s.source().Due
	s.await("the scheduled time", func() bool { return time.Now().After(due) })
	s.await("a truncation", func() bool { return s.try(`TRUNCATE history`) == nil })
	tr.follower = s.follow()
	tr.follower.catchUp()
	stop()
	load.Wait()
	count := len(taken())
	tr.follower.awaitRunning("a snapshot while all is quiet", func() bool { return len(taken()) > count })
	tr.follower.hasNotSaid("no snapshot")

	for _, snapshot := range taken() {
		for _, table := range bankTables {
			_, text, err := s.download(client.ExportRequest{Table: table, Snapshot: snapshot.Name, MaxLateSeconds: new(3600.0)})
			s.ok(err)
			tr.seen = append(tr.seen, sighting{table: table, at: *snapshot.Source, scheduled: true, totals: totalsOf(text)})
		}
	}
	reference.judge(tr.seen)
}
