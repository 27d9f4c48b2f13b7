package following

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

var pgbenchRate = flag.Int("pgbench", 0, "the transactions a second of TestEveryExportEqualsTheSourceUnderPgbench, which takes minutes, and is skipped without this")

// pgbenchKeys has each table's key. pgbench gives its history none, so that is added.
var pgbenchKeys = map[string]string{"pgbench_accounts": "aid", "pgbench_branches": "bid", "pgbench_history": "hid", "pgbench_tellers": "tid"}

func (s *stage) pgbench(args ...string) {
	s.Helper()
	if out, err := s.pg.Client("pgbench", args...).CombinedOutput(); err != nil {
		s.Errorf("pgbench: %v\n%s", err, out)
	}
}

func (s *stage) initPgbench(accounts int) {
	s.pgbench("--initialize", "--quiet", fmt.Sprint("--scale=", max(accounts/100_000, 1)))
	s.sql(`ALTER TABLE pgbench_history ADD hid bigserial PRIMARY KEY; CREATE PUBLICATION bank FOR TABLE pgbench_accounts, pgbench_branches, pgbench_history, pgbench_tellers`)
}

func TestEveryExportEqualsTheSourceUnderPgbench(t *testing.T) {
	if *pgbenchRate == 0 {
		t.Skip("pass -pgbench RATE to run it")
	}
	s := newStage(t, 3, `SELECT`)
	s.sql(`SELECT pg_create_logical_replication_slot('reference', 'test_decoding')`)
	s.initPgbench(*largeRows)
	tr := &trial{stage: s, random: rand.New(rand.NewPCG(*seed, 0))}
	replay := pgbenchReplay{map[string]map[string]string{}, map[string]*totals{}}
	for table := range pgbenchKeys {
		tr.tables = append(tr.tables, table)
		replay.truncate(table)
	}
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() {
		for wait.For(ctx, 100*time.Millisecond) == nil { // it fails with the server, and each run begins by truncating the history
			_ = s.pg.Client("pgbench", "--protocol=prepared", "--client=4", "--time=30", fmt.Sprint("--rate=", *pgbenchRate)).Run()
		}
	})
	load.Go(func() { tr.download(ctx) })
	tr.followThroughFaults(func(round int) {
		tr.commitAndAwaitSplit([]string{
			`UPDATE pgbench_accounts SET abalance = abalance + 1`,
			`INSERT INTO pgbench_history (bid, aid, delta, mtime) SELECT bid, aid, abalance, now() FROM pgbench_accounts`,
			`LOCK pgbench_accounts; DELETE FROM pgbench_accounts WHERE aid % 2 = 0; INSERT INTO pgbench_accounts SELECT aid + 1, bid, 7, 'new' FROM pgbench_accounts`,
		}[(round+int(*seed))%3])
	})
	stop()
	load.Wait()
	tr.follower.matches()
	(&reference{stage: s, totals: replay.totals}).judgeBy(replay.apply, tr.seen)
	t.Logf("the log had %s transactions", s.texts(`SELECT pg_current_xact_id()::text`)[0])
}

// pgbenchReplay has each table's lines by their keys.
type pgbenchReplay struct {
	lines  map[string]map[string]string
	totals map[string]*totals
}

func (r pgbenchReplay) truncate(table string) {
	r.lines[table], r.totals[table] = map[string]string{}, new(totals)
}

// apply takes a line such as: table public.pgbench_branches: UPDATE: bid[integer]:1 bbalance[integer]:-5 filler[character]:null. No key ever changes.
func (r pgbenchReplay) apply(change string) {
	parts := strings.SplitN(strings.ReplaceAll(strings.TrimPrefix(change, "table "), "public.", ""), ": ", 3)
	if parts[1] == "TRUNCATE" {
		for table := range strings.SplitSeq(parts[0], ", ") {
			r.truncate(table)
		}
		return
	}
	var key string
	var members []string
	for table, rest := parts[0], parts[2]; rest != ""; {
		var name, kind, value string
		name, rest, _ = strings.Cut(rest, "[")
		kind, rest, _ = strings.Cut(rest, "]:")
		if rest[0] != '\'' {
			value, rest, _ = strings.Cut(rest, " ")
		} else {
			value, rest, _ = strings.Cut(rest[1:], "'")
			if strings.HasPrefix(kind, "timestamp") {
				value = must.Get(time.Parse("2006-01-02 15:04:05.999999", value)).Format("2006-01-02T15:04:05.000000Z")
			}
			value, rest = `"`+value+`"`, strings.TrimPrefix(rest, " ")
		}
		if name == pgbenchKeys[table] {
			key = value
		}
		members = append(members, `"`+name+`":`+value)
	}
	lines, sum := r.lines[parts[0]], r.totals[parts[0]]
	if parts[1] != "INSERT" {
		sum.add(lines[key], -1)
		delete(lines, key)
	}
	if parts[1] != "DELETE" {
		lines[key] = "{" + strings.Join(members, ",") + "}\n"
		sum.add(lines[key], 1)
	}
}
