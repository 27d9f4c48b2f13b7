package following

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const entries = `CREATE TABLE entries (id int PRIMARY KEY); CREATE PUBLICATION bank FOR TABLE entries; SELECT pg_replication_origin_create('branch')`

// scheduled returns a follower that has caught up, and whose source has a schedule.
func scheduled(t *testing.T) *process {
	f := newStage(t, 1, entries).follow()
	f.catchUp()
	must.Get(f.client.CreateSchedule(t.Context(), client.ScheduleRequest{Name: "often", Tables: []string{"entries"}, Cron: "@every 2s"}))
	return f
}

// insertion is a transaction of one row, whose commit lies between two times.
type insertion struct{ from, by time.Time }

// judgeSnapshots requires each to have the insertions that were before its time, and none that were after it.
func (s *stage) judgeSnapshots(insertions []insertion) {
	for _, snapshot := range must.Get(s.client.Snapshots(s.Context())) {
		export, _, err := s.download(client.ExportRequest{Table: "entries", Snapshot: snapshot.Name, MaxLateSeconds: new(3600.0)})
		if client.CodeOf(err) == client.SnapshotExpired { // the schedule keeps only its latest
			continue
		}
		s.ok(err)
		var least, most int64
		for _, i := range insertions {
			if i.by.Before(snapshot.Source.Time) {
				least++
			}
			if i.from.Before(snapshot.Source.Time) {
				most++
			}
		}
		if export.Rows < least || export.Rows > most {
			s.Errorf("%s has %d rows, and PostgreSQL had %d to %d", snapshot.Name, export.Rows, least, most)
		}
	}
}

// replicate inserts rows until ctx ends, as the subscriber of a server whose clock is off would.
func (s *stage) replicate(ctx context.Context, off string) (insertions []insertion) {
	err := s.withConn(func(conn *pgx.Conn) error {
		_, err := conn.Exec(s.Context(), `SELECT pg_replication_origin_session_setup('branch')`)
		for err == nil && wait.For(ctx, 10*time.Millisecond) == nil {
			from := time.Now()
			_, err = conn.Exec(s.Context(), fmt.Sprintf(`SELECT pg_replication_origin_xact_setup('0/1', now() + '%s'); INSERT INTO entries VALUES (%d)`, off, len(insertions)))
			insertions = append(insertions, insertion{from, time.Now()})
		}
		return err
	})
	if err != nil {
		s.Error(err)
	}
	return insertions
}

func TestTheTimesOfReplicatedTransactionsMoveNoSnapshot(t *testing.T) {
	for _, off := range []string{"1 day", "-1 day"} {
		t.Run(off, func(t *testing.T) {
			f := scheduled(t)
			ctx, stop := context.WithCancel(t.Context())
			var load sync.WaitGroup
			defer load.Wait()
			defer stop()
			var insertions []insertion
			load.Go(func() { insertions = f.replicate(ctx, off) })
			f.awaitRunning("a snapshot amid the flow", func() bool { return len(must.Get(f.client.Snapshots(t.Context()))) > 0 })
			f.kill()
			time.Sleep(3 * time.Second) // has a scheduled time
			stop()
			load.Wait()
			f.follow().matches("entries")
			must.Equal(t, "whether the source's time is ahead", f.source().Time.After(time.Now()), false)
			f.judgeSnapshots(insertions)
		})
	}
}

func TestASnapshotWaitsForCommitsThatAreNotYetOnTheDisk(t *testing.T) {
	f := scheduled(t)
	writer := must.Get(strconv.Atoi(f.texts(`SELECT pid::text FROM pg_stat_activity WHERE backend_type = 'walwriter'`)[0]))
	f.ok(syscall.Kill(writer, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(writer, syscall.SIGCONT) }()
	var insertions []insertion
	for id := range 2 { // another process may happen to flush the log
		f.awaitRunning("a scheduled time to come", func() bool { return time.Until(f.source().Due) > time.Second })
		due, from := f.source().Due, time.Now()
		f.sql(fmt.Sprintf(`SET synchronous_commit = off; INSERT INTO entries VALUES (%d)`, id))
		insertions = append(insertions, insertion{from, time.Now()})
		f.awaitRunning("its snapshot", func() bool { return f.source().Due.After(due) })
	}
	f.judgeSnapshots(insertions)
}

func TestTheSourcesTimeGoesBackWithTheServersClock(t *testing.T) {
	s := newStage(t, 1, accounts)
	f := s.follow()
	f.catchUp()
	f.stop()
	was := s.source()
	earlier := must.Get(s.client.Follow(t.Context(), client.SourceRequest{Name: source, Tables: was.Tables}))
	s.ok(earlier.Commit(t.Context(), client.LogPosition{LSN: was.LSN, Time: was.Time.Add(24 * time.Hour)}))
	s.sql(`UPDATE accounts SET balance = 1`)
	f = s.follow()
	f.matches("accounts")
	f.hasNotSaid("afresh")
	must.Equal(t, "whether the source's time is ahead", s.source().Time.After(time.Now()), false)
}
