package following

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// ledger has a million accounts. A transfer writes four rows, and half of its accounts are among the first hundredth.
const ledger = `CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(18, 2), owner text, opened timestamptz);
	INSERT INTO accounts SELECT i, 1000, md5(i::text) || md5((-i)::text), now() FROM generate_series(1, 1000000) i;
	CREATE TABLE entries (id bigserial PRIMARY KEY, account int, amount numeric(18, 2), booked timestamptz, memo text);
	CREATE TABLE marks (id int PRIMARY KEY, n int); INSERT INTO marks VALUES (0, 0); CREATE PUBLICATION bank FOR TABLE accounts, entries, marks;
	CREATE FUNCTION transfer() RETURNS void LANGUAGE plpgsql AS $$ DECLARE a int = 1 + 999999 * random() ^ 6.64; b int = 1 + 999999 * random() ^ 6.64; BEGIN
		UPDATE accounts SET balance = balance - 1.5 WHERE id = least(a, b); UPDATE accounts SET balance = balance + 1.5 WHERE id = greatest(a, b);
		INSERT INTO entries (account, amount, booked, memo) VALUES (a, -1.5, now(), md5(a::text)), (b, 1.5, now(), md5(b::text)); END $$;
	CREATE PROCEDURE transfers(count int) LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..count LOOP PERFORM transfer(); COMMIT; END LOOP; END $$;
	ALTER DATABASE postgres SET synchronous_commit = off`

func newBenchStage(b *testing.B, load string) *stage {
	if load != "pgbench" {
		return newStage(b, 3, ledger)
	}
	s := newStage(b, 3, `CREATE TABLE marks (id int PRIMARY KEY, n int); INSERT INTO marks VALUES (0, 0)`)
	s.initPgbench(1_000_000)
	s.sql(`ALTER PUBLICATION bank ADD TABLE marks`)
	return s
}

// BenchmarkCatchingUp times a first copy, and then a backlog of a million rows beside pg_recvlogical, which reads a copy of the same slot and keeps nothing.
func BenchmarkCatchingUp(b *testing.B) {
	for _, backlog := range []struct{ name, statement string }{
		{"transfers", `CALL transfers(250000)`},
		{"update", `UPDATE accounts SET balance = balance - 0.25`},
		{"insert", `INSERT INTO entries (account, amount, booked, memo) SELECT id, 0.25, now(), owner FROM accounts`},
		{name: "pgbench"},
	} {
		b.Run(backlog.name, func(b *testing.B) {
			s := newBenchStage(b, backlog.name)
			timed := func(unit string, do func()) {
				began := time.Now()
				do()
				b.ReportMetric(time.Since(began).Seconds(), unit)
			}
			var f *process
			catchUp := func() {
				f = s.follow()
				f.catchUp()
			}
			timed("copy-s", catchUp)
			f.stop()
			if backlog.name == "pgbench" {
				s.pgbench("--no-vacuum", "--protocol=prepared", "--client=4", "--transactions=62500")
			}
			s.sql(backlog.statement, fmt.Sprintf(`SELECT pg_copy_logical_replication_slot('%s', 'peer')`, s.slots()[0]))
			peer := s.pg.Client("pg_recvlogical", "--dbname=postgres", "--slot=peer", "--start", "--no-loop", "--file=/dev/null", "--fsync-interval=0",
				"--endpos="+s.position().String(), "-o", "proto_version=1", "-o", "publication_names="+source)
			timed("pg_recvlogical-s", func() { must.Get(peer.Output()) })
			timed("follow-s", catchUp)
			f.stop()
			b.ReportMetric((f.cmd.ProcessState.UserTime() + f.cmd.ProcessState.SystemTime()).Seconds(), "follower-cpu-s")
			b.ReportMetric(0, "ns/op")
			timed("verify-s", func() { s.verify().exits(0) })
		})
	}
}

// BenchmarkLag writes 20,000 rows a second for a minute, and times how long after its commit a point read shows a transaction.
func BenchmarkLag(b *testing.B) {
	b.Run("transfers", func(b *testing.B) { timeLag(b, newBenchStage(b, "transfers"), (*stage).makeTransfers) })
	b.Run("pgbench", func(b *testing.B) {
		timeLag(b, newBenchStage(b, "pgbench"), func(s *stage, _ context.Context) int64 {
			s.pgbench("--no-vacuum", "--protocol=prepared", "--client=16", "--jobs=2", fmt.Sprint("--rate=", transfersPerSecond), fmt.Sprint("--time=", lagLength.Seconds()))
			return must.Get(strconv.ParseInt(s.texts(`SELECT count(*)::text FROM pgbench_history`)[0], 10, 64))
		})
	})
}

const transfersPerSecond, lagLength = 5000, time.Minute

// makeTransfers returns how many it has made.
func (s *stage) makeTransfers(ctx context.Context) int64 {
	const writers = 4
	var load sync.WaitGroup
	var transfers atomic.Int64
	began := time.Now()
	for range writers {
		load.Go(func() {
			must.Do(s.withConn(func(conn *pgx.Conn) error {
				for n := 0; wait.For(ctx, time.Until(began.Add(time.Duration(n)*writers*time.Second/transfersPerSecond))) == nil; n += 5 {
					must.Get(conn.Exec(s.Context(), `CALL transfers(5)`))
					transfers.Add(5)
				}
				return nil
			}))
		})
	}
	load.Wait()
	return transfers.Load()
}

// timeLag takes a writer that returns its count of transactions, each of four rows.
func timeLag(b *testing.B, s *stage, write func(*stage, context.Context) int64) {
	s.sql(`ALTER DATABASE postgres SET synchronous_commit = on`)
	f := s.follow()
	f.catchUp()
	ctx, stop := context.WithTimeout(b.Context(), lagLength)
	defer stop()
	var load sync.WaitGroup
	var transfers int64
	load.Go(func() { transfers = write(s, ctx) })
	committed := make(chan time.Time, 1<<16)
	load.Go(func() {
		defer close(committed)
		must.Do(s.withConn(func(conn *pgx.Conn) error {
			for wait.For(ctx, rand.N(20*time.Millisecond)) == nil {
				sent := time.Now()
				must.Get(conn.Exec(b.Context(), `UPDATE marks SET n = n + 1`))
				committed <- sent
			}
			return nil
		}))
	})
	var lags []time.Duration
	var shown int64
	for at := range committed {
		for shown <= int64(len(lags)) {
			time.Sleep(2 * time.Millisecond)
			shown = gjson.GetBytes(must.Get(s.client.Get(b.Context(), "marks", []byte(`{"id":0}`))).Row, "n").Int()
		}
		lags = append(lags, time.Since(at))
	}
	load.Wait()
	slices.Sort(lags)
	for unit, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(float64(lags[int(share*float64(len(lags)-1))].Milliseconds()), unit)
	}
	b.ReportMetric(4*float64(transfers)/lagLength.Seconds(), "rows/s")
	b.ReportMetric(0, "ns/op")
	s.verify().exits(0)
}
