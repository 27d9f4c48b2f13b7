package whole

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/backup"
)

// sourceStory has a source "pg" with the tables "left" and "right". Its transaction N has the LSN N, and sets row 1 of both to N.
type sourceStory struct {
	*Cluster
	ctx   context.Context
	admin *client.Client
	// hasty gives up on a 503 within a second.
	hasty *client.Client
}

var sourceTables = []string{"left", "right"}

func tellOfSource(t *testing.T, story func(*sourceStory)) { tellOfSourceOn(t, 3, story) }

func tellOfSourceOn(t *testing.T, nodes int, story func(*sourceStory)) {
	Run(t, Options{Seed: *firstSeed, Storage: nodes, Export: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		hasty := must.Get(client.New(client.Config{URLs: c.urls(), Key: c.key, DialContext: c.outside.dial, RetryFor: time.Second}))
		s := &sourceStory{Cluster: c, ctx: context.Background(), admin: c.connect(c.key), hasty: hasty}
		defer s.admin.Close()
		defer s.hasty.Close()
		defer c.Clients.BackingUp()()
		story(s)
		s.clearSource()
	})
}

// clearSource leaves no instant behind.
func (s *sourceStory) clearSource() {
	snapshots, err := s.admin.Snapshots(s.ctx)
	s.check(err)
	for _, snapshot := range snapshots {
		if snapshot.Source != nil {
			s.check(s.admin.DeleteSnapshot(s.ctx, snapshot.Name))
		}
	}
	s.check(s.admin.DeleteSource(s.ctx, "pg"))
}

func at(n int) client.LogPosition { return client.LogPosition{LSN: client.LSN(n), Time: time.Now()} }

func setRow(table string, n int) client.Op {
	return client.Put(table, fmt.Appendf(nil, `{"id":1,"n":%d}`, n))
}

func counterNamed(name string) client.Table { return modelTable{}.definition(name) }

func (s *sourceStory) follow(req client.SourceRequest) *client.Follower {
	req.Name, req.Tables = "pg", sourceTables
	f, err := s.admin.Follow(s.ctx, req)
	s.check(err)
	return f
}

func (s *sourceStory) split(f *client.Follower, upTo client.LogPosition) context.Context {
	writing, err := f.Split(s.ctx, upTo)
	s.check(err)
	return writing
}

func (s *sourceStory) write(ctx context.Context, table string, n int) error {
	_, err := s.admin.Commit(ctx, setRow(table, n))
	return err
}

// copied returns the follower of a source that is whole at transaction 1.
func (s *sourceStory) copied() *client.Follower {
	f := s.follow(client.SourceRequest{})
	writing := s.split(f, at(1))
	for _, table := range sourceTables {
		s.check(s.admin.CreateTable(writing, counterNamed(table)))
	}
	s.apply(f, at(1))
	return f
}

func (s *sourceStory) apply(f *client.Follower, p client.LogPosition) {
	s.check(f.Commit(s.ctx, p, setRow("left", int(p.LSN)), setRow("right", int(p.LSN))))
}

func (s *sourceStory) want(what string, err error, code client.Code) {
	if err == nil || client.CodeOf(err) != code {
		s.Fatalf("%s gives %v, and should give %s", what, err, code)
	}
}

func (s *sourceStory) export(as *client.Client, req client.ExportRequest) (client.Export, string, error) {
	e, err := as.CreateExport(s.ctx, req)
	if err != nil {
		return e, "", err
	}
	var rows strings.Builder
	s.check(as.Download(s.ctx, e, &rows, client.DownloadOptions{}))
	s.check(as.DeleteExport(s.ctx, e.ID))
	return e, rows.String(), nil
}

// wantAt checks that exports of both tables have transaction n, and say so.
func (s *sourceStory) wantAt(req client.ExportRequest, n int) (last client.Export) {
	for _, req.Table = range sourceTables {
		e, rows, err := s.export(s.admin, req)
		s.check(err)
		if rows != fmt.Sprintf("{\"id\":1,\"n\":%d}\n", n) || e.Source == nil || e.Source.Name != "pg" || e.Source.LSN != client.LSN(n) || !e.SnapshotTime.Equal(e.Source.Time) {
			s.Fatalf("the export %+v has %q at %+v, and should have transaction %d", req, rows, e.Source, n)
		}
		last = e
	}
	return last
}

func (s *sourceStory) wantNoInstant(when string) {
	_, _, err := s.export(s.hasty, client.ExportRequest{Table: "left"})
	s.want("an export "+when, err, client.Unavailable)
	_, err = s.hasty.CreateSnapshot(s.ctx, client.SnapshotRequest{Name: "early", Tables: sourceTables})
	s.want("a snapshot "+when, err, client.Unavailable)
}

func (s *sourceStory) readSeveral() (scanErr, readErr error) {
	_, scanErr = s.hasty.Scan(s.ctx, client.ScanRequest{Table: "left"})
	_, readErr = s.hasty.Read(s.ctx, client.RowKey{Table: "left", Key: []byte(`{"id":1}`)}, client.RowKey{Table: "right", Key: []byte(`{"id":1}`)})
	return scanErr, readErr
}

func TestASourceGivesOnlyWholeInstants(t *testing.T) {
	tellOfSource(t, func(s *sourceStory) {
		f := s.follow(client.SourceRequest{LeaseSeconds: new(60.0)})
		writing := s.split(f, at(1))
		for _, table := range sourceTables {
			s.check(s.admin.CreateTable(writing, counterNamed(table)))
			s.check(s.write(writing, table, 1))
		}
		s.wantNoInstant("before the first copy is whole")
		s.check(f.Commit(s.ctx, at(1)))
		s.wantAt(client.ExportRequest{}, 1)
		s.apply(f, at(2))
		s.wantAt(client.ExportRequest{}, 2)

		writing = s.split(f, at(3))
		s.check(s.write(writing, "left", 3))
		s.wantAt(client.ExportRequest{}, 2)
		_, err := s.admin.CreateSnapshot(s.ctx, client.SnapshotRequest{Name: "within", Tables: sourceTables})
		s.check(err)
		scanErr, readErr := s.readSeveral()
		s.want("a scan within a transaction", scanErr, client.Unavailable)
		s.want("a read of several keys within a transaction", readErr, client.Unavailable)
		_, err = s.admin.Get(s.ctx, "left", []byte(`{"id":1}`))
		s.check(err)

		time.Sleep(70 * time.Second)
		s.wantNoInstant("once the follower's pin has ended")
		s.wantAt(client.ExportRequest{Snapshot: "within"}, 2)
		if source, err := s.admin.Source(s.ctx, "pg"); err != nil || source.State != "stopped" || source.LSN != 2 || source.LagSeconds < 70 {
			s.Fatalf("a silent follower leaves %+v, %v", source, err)
		}

		second := s.follow(client.SourceRequest{})
		s.want("a write of the first follower", s.write(writing, "right", 9), client.Deposed)
		s.want("a position short of the first's writes", second.Commit(s.ctx, at(2)), client.OutOfTurn)
		_, err = second.Resume(s.ctx)
		s.check(err)
		writing = s.split(second, at(3))
		s.check(s.write(writing, "right", 3))
		s.check(second.Commit(s.ctx, at(3)))
		s.want("a write of a split that has ended", s.write(writing, "right", 9), client.OutOfTurn)
		s.wantAt(client.ExportRequest{}, 3)
		scanErr, readErr = s.readSeveral()
		s.check(scanErr)
		s.check(readErr)
		_, err = f.Resume(s.ctx)
		s.want("the first follower's return", err, client.Deposed)
	})
}

func TestOnlyTheFollowerChangesASourcesTables(t *testing.T) {
	tellOfSource(t, func(s *sourceStory) {
		f := s.copied()
		s.check(s.admin.CreateTable(s.ctx, counterNamed("other")))
		_, alterErr := s.admin.AlterTable(s.ctx, "left", client.TableChange{Add: []client.Column{{Name: "a", Type: "string", Nullable: true}}})
		_, loadErr := s.admin.BeginLoad(s.ctx, client.LoadRequest{Table: "left", Replace: true, DiscardWrites: true})
		_, restoreErr := s.admin.BeginRestore(s.ctx, client.RestoreRequest{ID: "r", Tables: []client.Table{counterNamed("left")}, Replace: true})
		_, mixedErr := s.admin.Commit(s.ctx, setRow("other", 9), setRow("left", 9))
		_, purgeErr := s.admin.DeleteRows(s.ctx, client.DeleteRowsRequest{Table: "left", Where: []client.Condition{{Column: "n", Op: ">", Value: []byte("0")}}})
		for what, err := range map[string]error{
			"a write": s.write(s.ctx, "left", 9), "a write to two tables": mixedErr, "an alteration": alterErr, "a load": loadErr, "a restore": restoreErr,
			"a purge": purgeErr, "a deletion": s.admin.DeleteTable(s.ctx, "left"),
		} {
			s.want(what, err, client.SourceOwned)
		}
		mixed := []string{"left", "other"}
		_, err := s.admin.CreateSnapshot(s.ctx, client.SnapshotRequest{Name: "mixed", Tables: mixed})
		s.want("a mixed snapshot", err, client.BadRequest)
		_, err = s.admin.CreateSchedule(s.ctx, client.ScheduleRequest{Name: "mixed", Tables: mixed, Cron: "@daily"})
		s.want("a mixed schedule", err, client.BadRequest)
		_, err = s.admin.StartExports(s.ctx, client.NewIdempotencyKey(), client.ExportRequest{Table: "other"}, client.ExportRequest{Table: "left"})
		s.want("mixed exports", err, client.BadRequest)
		_, err = s.admin.Follow(s.ctx, client.SourceRequest{Name: "rival", Tables: []string{"left"}, Adopt: true})
		s.want("a second source of a table", err, client.AlreadyExists)
		s.want("taking a table that exists", f.SetTables(s.ctx, []string{"left", "right", "other"}, false), client.AlreadyExists)

		writing := s.split(f, at(2))
		s.want("the follower's write to another table", s.write(writing, "other", 9), client.Deposed)
		_, err = s.admin.ReleaseSource(s.ctx, "pg", client.ReleaseRequest{Force: true})
		s.want("releasing within a transaction", err, client.InUse)
		s.apply(f, at(2))
		s.want("releasing unasked", f.Release(s.ctx), client.ConditionFailed)

		released := make(chan client.Source)
		go func() {
			source, _ := s.admin.ReleaseSource(s.ctx, "pg", client.ReleaseRequest{})
			released <- source
		}()
		Await(time.Minute, func() bool { source, _ := f.Refresh(s.ctx); return source.Releasing })
		time.Sleep(30 * time.Second)
		s.apply(f, at(3))
		s.check(f.Release(s.ctx))
		if source := <-released; !source.Released || source.LSN != 3 {
			s.Fatalf("the release gives %+v", source)
		}
		s.want("a write after the release", f.Commit(s.ctx, at(4), setRow("left", 4)), client.Deposed)
		_, err = s.admin.Follow(s.ctx, client.SourceRequest{Name: "pg", Tables: sourceTables, Adopt: true})
		s.want("following after the release", err, client.Deposed)
		_, err = s.admin.Commit(s.ctx, setRow("other", 9), setRow("left", 9))
		s.check(err)

		s.check(s.admin.DeleteSource(s.ctx, "pg"))
		f = s.follow(client.SourceRequest{Adopt: true})
		s.want("a write to an adopted table", s.write(s.ctx, "left", 9), client.SourceOwned)
		s.wantNoInstant("of an adopted table")
		s.apply(f, at(7))
		s.wantAt(client.ExportRequest{}, 7)
	})
}

func TestASourceStopsForItsSchedule(t *testing.T) {
	tellOfSource(t, func(s *sourceStory) {
		f := s.copied()
		schedule, err := s.admin.CreateSchedule(s.ctx, client.ScheduleRequest{Name: "often", Tables: sourceTables, Cron: "@every 1m"})
		s.check(err)
		due, latest := schedule.NextAt, client.ExportRequest{Snapshot: "often"}
		time.Sleep(time.Until(due) + time.Second)
		s.want("passing the time", f.Commit(s.ctx, at(3), setRow("left", 3)), client.SnapshotDue)
		_, err = f.Split(s.ctx, at(3))
		s.want("splitting past the time", err, client.SnapshotDue)
		if !f.Source().Due.Equal(due) {
			s.Fatalf("the follower is to stop at %v, and not at %v", f.Source().Due, due)
		}
		s.apply(f, client.LogPosition{LSN: 2, Time: due})
		s.apply(f, at(3))
		if e := s.wantAt(latest, 2); !e.Source.Time.Equal(due) || e.LateSeconds != 0 {
			s.Fatalf("the snapshot for %v is of %v, and %v s late", due, e.Source.Time, e.LateSeconds)
		}

		due = due.Add(time.Minute)
		time.Sleep(time.Until(due) + 10*time.Second)
		latest.Table = "left"
		_, _, err = s.export(s.hasty, latest)
		s.want("an export while the follower is behind", err, client.Unavailable)
		s.apply(f, client.LogPosition{LSN: 4, Time: due})
		_, _, err = s.export(s.admin, latest)
		s.want("an export of a late snapshot", err, client.SnapshotLate)
		latest.MaxLateSeconds = new(3600.0)
		s.wantAt(latest, 4)

		time.Sleep(time.Minute)
		_, err = f.Leap(s.ctx, at(5))
		s.check(err)
		s.apply(f, at(5))
		_, _, err = s.export(s.hasty, latest)
		s.want("an export for a time that was given up", err, client.Unavailable)
		s.check(s.admin.DeleteSchedule(s.ctx, "often"))
	})
}

func TestABackupTakesEachSourceAtItsOwnPosition(t *testing.T) {
	tellOfSource(t, func(s *sourceStory) {
		f := s.copied()
		_, err := s.admin.Follow(s.ctx, client.SourceRequest{Name: "new", Tables: []string{"later"}})
		s.check(err)
		backUp := func(name string, n int) {
			b, err := s.admin.BeginBackup(s.ctx, client.BackupRequest{Snapshot: name})
			s.check(err)
			e, found := s.wantAt(client.ExportRequest{Snapshot: name}, n), 0
			for _, table := range b.Tables {
				if table.Source.Equal(e.Source) && table.SnapshotTS == e.SnapshotTS && table.Rows == 1 {
					found++
				}
			}
			listed, err := s.admin.Snapshots(s.ctx)
			s.check(err)
			listed = slices.DeleteFunc(listed, func(other client.Snapshot) bool { return other.Name != name })
			if len(listed) != 1 || listed[0].SnapshotTS != b.SnapshotTS || len(listed[0].Tables) != len(b.Tables) {
				s.Fatalf("backup %s is listed as %+v", name, listed)
			}
			if found != 2 || len(b.Tables) == 2 || fmt.Sprint(b.MissingSources) != "[new]" {
				s.Fatalf("backup %s has the tables %+v, and lacks the sources %v", name, b.Tables, b.MissingSources)
			}
		}
		backUp("first", 1)
		s.apply(f, at(2))
		s.check(s.write(s.split(f, at(3)), "left", 3))
		backUp("second", 2)
		if _, rows, err := s.export(s.admin, client.ExportRequest{Table: "left", Snapshot: "second", Since: "first"}); rows != `{"_op":"upsert","id":1,"n":2}`+"\n" {
			s.Fatalf("the changes between two backups are %q, %v", rows, err)
		}
		job := backup.Job{Client: s.admin, Location: t.TempDir() + "/backup", Notify: func(string) {}, Progress: func(_, _ int64) {}}
		_, err = backup.Take(s.ctx, job, "")
		s.check(err)
		s.check(s.admin.DeleteSnapshot(s.ctx, "first"))
		s.check(s.admin.DeleteSnapshot(s.ctx, "second"))
		_, _, err = s.export(s.admin, client.ExportRequest{Table: "left", Snapshot: "second"})
		s.want("an export of a backup that has ended", err, client.SnapshotExpired)
	})
}

func TestEveryInstantOfASourceIsWholeInAStorm(t *testing.T) {
	needLongTests(t)
	for seed := *firstSeed; seed < *firstSeed+*lives; seed++ {
		outcome := Run(t, Options{Seed: seed, Storage: 4, Export: 1}, func(c *Cluster) {
			c.Clients.FollowSource()
			for range 4 {
				c.Storm(6, c.Machines())
				c.Mend()
				c.AwaitWhole()
				time.Sleep(20 * time.Second)
			}
		})
		t.Logf("seed %d checked %d instants", seed, outcome.SourceInstants)
		if outcome.SourceInstants < 10 {
			t.Errorf("only %d instants were checked", outcome.SourceInstants)
		}
	}
}

func TestASourceIsCopiedAgainAfterARecovery(t *testing.T) {
	needLongTests(t)
	for _, ofMeta := range []bool{false, true} {
		tellOfSourceOn(t, map[bool]int{false: 5, true: 3}[ofMeta], func(s *sourceStory) {
			f := s.copied()
			s.check(f.SetNote(s.ctx, "copied"))
			s.AwaitWhole()
			time.Sleep(20 * time.Second)
			defer s.Clients.Recovering()()
			lost := s.holdersOf("left")[:2]
			ids := s.idsOf(lost)
			for _, m := range lost {
				m.PowerOff()
			}
			time.Sleep(10 * time.Second)
			if ofMeta {
				s.recoverMeta(ids...)
			} else {
				for _, id := range ids {
					s.GiveUp(id)
				}
			}
			s.replaceAndHeal(lost)
			_, err := f.Resume(s.ctx)
			s.want("the follower's next step", err, client.Deposed)
			s.wantNoInstant("after a recovery")
			f = s.follow(client.SourceRequest{})
			if source := f.Source(); source.LSN != 0 || source.Note != "" {
				s.Fatalf("the next follower is given %+v", source)
			}
			s.apply(f, at(2))
			s.wantAt(client.ExportRequest{}, 2)
		})
	}
}

func TestTheTablesOfALostSourceCanBeKeptAsTheyAre(t *testing.T) {
	tellOfSource(t, func(s *sourceStory) {
		s.check(s.write(s.split(s.copied(), at(2)), "left", 2))
		source, err := s.admin.ReleaseSource(s.ctx, "pg", client.ReleaseRequest{AsIs: true})
		s.check(err)
		e, rows, err := s.export(s.admin, client.ExportRequest{Table: "left"})
		if err != nil || !source.Split || e.Source != nil || rows != `{"id":1,"n":2}`+"\n" {
			s.Fatalf("the release of %+v leaves %q at %+v: %v", source, rows, e.Source, err)
		}
	})
}
