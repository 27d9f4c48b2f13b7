package whole

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/backup"
)

// backedUp is a table of several parts, and an empty one, beside the clients' own.
type backedUp struct {
	backup.Job
	c    *Cluster
	ctx  context.Context
	rows string
}

var ownTables = backup.Choice{Tables: []string{"empty", "notes"}, Replace: true}

func (c *Cluster) toBackUp(t *testing.T) *backedUp {
	b := &backedUp{c: c, ctx: context.Background(), Job: backup.Job{Location: t.TempDir() + "/b", Notify: func(string) {}, Progress: func(_, _ int64) {}}}
	b.Client = must.Get(client.New(client.Config{URLs: c.urls(), Key: c.key, DialContext: c.outside.dial, RetryFor: 10 * time.Minute}))
	var rows strings.Builder
	for id := range 3500 {
		fmt.Fprintf(&rows, `{"id":%d,"note":"%02000d","n":0}`+"\n", id, id)
	}
	b.rows = rows.String()
	def := client.Table{Name: "empty", PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "note", Type: "string"}, {Name: "n", Type: "int64"}}}
	b.must(b.Client.CreateTable(b.ctx, def))
	def.Name = "notes"
	load, err := b.Client.BeginLoad(b.ctx, client.LoadRequest{Table: def.Name, Definition: &def})
	b.must(err, b.Client.SendParts(b.ctx, load, []client.LoadPart{partOf("", "", b.rows)}, nil), b.Client.FinishLoad(b.ctx, load))
	return b
}

func (b *backedUp) must(errs ...error) {
	if err := errors.Join(errs...); err != nil {
		b.c.Fatalf("%v", err)
	}
}

func (b *backedUp) as(shard client.Shard) backup.Job {
	job := b.Job
	job.Shard = shard
	return job
}

func (b *backedUp) take(name string, shard client.Shard) error {
	_, err := backup.Take(b.ctx, b.as(shard), name)
	return err
}

func (b *backedUp) restore(choice backup.Choice, shard client.Shard) error {
	_, err := backup.Restore(b.ctx, b.as(shard), choice)
	return err
}

const laterRow = `{"id":9999,"note":"later","n":1}` + "\n"

func (b *backedUp) writeLater() {
	_, err := b.Client.Commit(b.ctx, client.Put("empty", []byte(laterRow)), client.Put("notes", []byte(laterRow)))
	b.must(err)
}

func (b *backedUp) want(empty, notes string) {
	for i, want := range []string{empty, notes} {
		var got strings.Builder
		e, err := b.Client.CreateExport(b.ctx, client.ExportRequest{Table: ownTables.Tables[i]})
		b.must(err, b.Client.Download(b.ctx, e, &got, client.DownloadOptions{}), b.Client.DeleteExport(b.ctx, e.ID))
		if got.String() != want {
			b.c.Fatalf("table %s has %d bytes, which are not the %d that it should have", e.Table, got.Len(), len(want))
		}
	}
}

func (b *backedUp) wantNothingHeld() {
	ofBackup := func(snapshot string) bool { return strings.HasPrefix(snapshot, "cluster-backup") }
	if slices.ContainsFunc(must.Get(b.Client.Snapshots(b.ctx)), func(s client.Snapshot) bool { return ofBackup(s.Name) }) ||
		slices.ContainsFunc(must.Get(b.Client.Exports(b.ctx)), func(e client.Export) bool { return ofBackup(e.Snapshot) && e.Reason == "" }) {
		b.c.Fatalf("the backup's instant is still held")
	}
}

func (b *backedUp) parts() []string { return must.Get(filepath.Glob(b.Location + "/tables/notes/*")) }

func TestShardsBackUpAndRestoreThroughTheLossOfANode(t *testing.T) {
	eachSeed(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		b := c.toBackUp(t)
		defer b.Client.Close()
		for _, m := range c.Machines() {
			m.SetDelay(5 * time.Millisecond) // so that each step takes time
		}
		shared := func(do func(client.Shard) error) {
			var machines errgroup.Group
			victim := c.Pick(append(c.Machines(), c.Oracle()))
			for i := range 8 {
				machines.Go(func() error { return do(client.Shard{I: i, N: 8}) })
				c.Linger(100 * time.Millisecond)
			}
			c.Linger(600 * time.Millisecond)
			[]func(){victim.Kill, victim.PowerOff, victim.Pause}[c.Rand.IntN(3)]()
			b.must(machines.Wait())
			victim.Resume()
			victim.Start()
			c.AwaitWhole()
		}
		end := c.Clients.BackingUp()
		shared(func(s client.Shard) error { return b.take("n", s) })
		end()
		b.wantNothingHeld()
		b.writeLater()
		shared(func(s client.Shard) error { return b.restore(ownTables, s) })
		b.want("", b.rows)
	})
}

func TestACutDamagedOrMixedUpBackupReplacesNothing(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		b := c.toBackUp(t)
		defer b.Client.Close()
		b.must(b.take("", client.Shard{}))
		b.writeLater()
		other := *b
		other.Location = t.TempDir()
		must.Get(b.Client.CreateKey(b.ctx, client.Key{Name: "later", Role: "reader"}))
		b.must(other.take("", client.Shard{}))

		cut := func(text []byte) []byte { return text[:len(text)-9] }
		flip := func(text []byte) []byte { text[len(text)-9] ^= 1; return text }
		swap := func(old, with string) func([]byte) []byte {
			return func(text []byte) []byte { return bytes.Replace(text, []byte(old), []byte(with), 1) }
		}
		from := func(path string) func([]byte) []byte {
			return func([]byte) []byte { return must.Get(os.ReadFile(path)) }
		}
		dropTable := func(text []byte) []byte {
			first, second := gjson.GetBytes(text, "content.tables.0"), gjson.GetBytes(text, "content.tables.1")
			return slices.Delete(text, first.Index, second.Index)
		}
		manifest, keys, last := b.Location+"/backup.json", b.Location+"/keys.json", slices.Max(b.parts())
		for _, d := range []struct {
			path, why string
			damage    func([]byte) []byte
		}{
			{last, "bytes, not", cut}, {last, "is damaged", flip}, {last, "no such file", nil}, {last, last, from(b.parts()[0])},
			{manifest, "is damaged", cut}, {manifest, "its own SHA-256", swap(`"note"`, `"nota"`)}, {manifest, "lacks backup.json", nil},
			{manifest, "needs a later release", swap(`"format": 1`, `"format": 4`)}, {manifest, "from another backup", from(other.Location + "/backup.json")},
			{manifest, "its own SHA-256", dropTable},
			{keys, "is damaged", cut}, {keys, "no such file", nil}, {keys, "from another backup", from(other.Location + "/keys.json")},
		} {
			whole := must.Get(os.ReadFile(d.path))
			b.must(os.Remove(d.path))
			if d.damage != nil {
				b.must(os.WriteFile(d.path, d.damage(bytes.Clone(whole)), 0o600))
			}
			_, err := backup.Verify(b.ctx, b.Location, nil)
			c.mustFail("a check", err, d.why)
			c.mustFail("a restore", b.restore(ownTables, client.Shard{}), d.why)
			b.must(os.WriteFile(d.path, whole, 0o600))
		}
		c.mustFail("a restore", b.restore(backup.Choice{}, client.Shard{}), "pass --replace")
		c.mustFail("a restore", b.restore(backup.Choice{Tables: []string{"notes", "x"}, Replace: true}, client.Shard{}), `no table was restored: the backup has no table "x"`)
		c.mustFail("a backup over it", b.take("", client.Shard{}), "has a finished backup")
		b.want(laterRow, b.rows+laterRow)
		b.must(b.restore(ownTables, client.Shard{}))
		b.want("", b.rows)
	})
}

func TestABackupAndARestoreGoOnWhereTheyStopped(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		b := c.toBackUp(t)
		defer b.Client.Close()
		half := client.Shard{I: 1, N: 2}
		b.must(b.take("lapsed", half), b.Client.DeleteSnapshot(b.ctx, "cluster-backup-lapsed"))
		c.mustFail("the other shard", b.take("lapsed", client.Shard{I: 2, N: 2}), "no longer holds the instant")
		c.mustFail("another name", b.take("n", half), `unfinished backup named "lapsed"`)
		stale := b.parts()[0]
		b.must(b.take("", client.Shard{}))
		if slices.Contains(b.parts(), stale) {
			c.Fatalf("a backup that began again has kept %s", stale)
		}

		b.Location += "2"
		b.must(b.take("n", half))
		c.mustFail("a restore", b.restore(ownTables, client.Shard{}), "never finished")
		must.Get(b.Client.CreateExport(b.ctx, client.ExportRequest{Table: "notes", Snapshot: "cluster-backup-n"})) // as a run that is killed leaves
		early := b.parts()
		before := must.Get(os.Stat(early[0]))
		b.writeLater()
		b.must(b.take("", client.Shard{}))
		if !os.SameFile(before, must.Get(os.Stat(early[0]))) {
			c.Fatalf("%s was fetched again", early[0])
		}
		b.wantNothingHeld()
		b.must(filepath.Walk(b.Location, func(path string, info fs.FileInfo, err error) error {
			if err == nil && (info.Mode()&0o077 != 0 || strings.Contains(path, "unfinished")) {
				return fmt.Errorf("the backup has %s, with mode %v", path, info.Mode())
			}
			return err
		}))

		b.must(b.restore(ownTables, half), os.WriteFile(early[0], make([]byte, before.Size()), 0o600)) // which must not be read again
		time.Sleep(2 * time.Minute)
		b.want(laterRow, b.rows+laterRow)
		b.must(b.restore(ownTables, client.Shard{}))
		b.want("", b.rows)
	})
}

func TestABackupHasTheColumnsOfItsInstantAndAReplacedTableKeepsItsOwn(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		b := c.toBackUp(t)
		defer b.Client.Close()
		alter := func(change string) { b.must(c.Storage[0].Change("PATCH", "/v1/tables/notes", change, nil)) }
		alter(`{"add_columns":[{"name":"before","type":"bool"}]}`)
		b.must(b.take("n", client.Shard{I: 1, N: 2}))
		alter(`{"drop_columns":["n"],"add_columns":[{"name":"after","type":"bool"}]}`)
		b.must(b.take("n", client.Shard{I: 2, N: 2}))
		c.mustFail("a restore", b.restore(ownTables, client.Shard{}), `lacks the columns ["after"]`)
		nulling := ownTables
		nulling.NullMissing = true
		b.must(b.restore(nulling, client.Shard{}))
		b.want("", strings.ReplaceAll(b.rows, `"n":0`, `"before":null,"after":null`))

		b.must(b.Client.DeleteTable(b.ctx, "notes"), os.Remove(b.Location+"/keys.json"), b.restore(backup.Choice{Tables: []string{"notes"}, NoKeys: true}, client.Shard{}))
		b.want("", strings.ReplaceAll(b.rows, `"n":0`, `"n":0,"before":null`))
	})
}

func TestShardsDoNotTakeAnEarlierBackupForTheirOwn(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		b := c.toBackUp(t)
		defer b.Client.Close()
		half := client.Shard{I: 1, N: 2}
		b.must(b.take("nightly", half), b.take("nightly", client.Shard{I: 2, N: 2}))
		c.mustFail("the next night", b.take("nightly", half), "has a finished backup")
		b.must(b.take("nightly", client.Shard{I: 999, N: 1000})) // it has no part, so nobody waited for it
	})
}

func TestARestoreBringsADroppedColumnBackOnlyIfAsked(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		b := c.toBackUp(t)
		defer b.Client.Close()
		b.must(b.take("", client.Shard{}), c.Storage[0].Change("PATCH", "/v1/tables/notes", `{"drop_columns":["n"],"add_columns":[{"name":"n","type":"int64"}]}`, nil))
		wantRefusal := func() {
			if err := b.restore(ownTables, client.Shard{}); !strings.Contains(fmt.Sprint(err), `column "n" of table "notes" may have been dropped and added again`) {
				c.Fatalf("the restore gave %v", err)
			}
		}
		wantRefusal()
		b.want("", strings.ReplaceAll(b.rows, `"n":0`, `"n":null`))

		reviving := ownTables
		reviving.ReviveColumns = true
		b.must(b.restore(reviving, client.Shard{}))
		b.want("", b.rows)
		wantRefusal() // although the table has been replaced

		b.Location += "-after-the-drop"
		b.must(b.take("", client.Shard{}))
		b.writeLater()
		b.must(b.restore(ownTables, client.Shard{}))
		b.want("", b.rows)
	})
}

func TestABackupHasATableThatWasCreatedJustBeforeItsInstant(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		b, written := c.toBackUp(t), make(chan client.Timestamp, 1)
		defer b.Client.Close()
		late := must.Get(b.Client.Table(b.ctx, "empty"))
		late.Name = "late"
		time.AfterFunc(10*time.Millisecond, func() { // while the meta leader waits for other requests that could share the instant
			must.Do(b.Client.CreateTable(b.ctx, late))
			written <- must.Get(b.Client.Commit(b.ctx, client.Put("late", []byte(laterRow)), client.Put("notes", []byte(laterRow))))
		})
		taken, err := backup.Take(b.ctx, b.Job, "")
		b.must(err)
		if <-written < taken.SnapshotTS && !slices.Contains(taken.Tables, "late") {
			c.Fatalf("the backup has half of a transaction, in the tables %v", taken.Tables)
		}
	})
}

func TestABackupGetsItsInstantWhileTablesKeepComing(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.Clients.Rest(true)
		b, done := c.toBackUp(t), make(chan error, 1)
		defer b.Client.Close()
		for _, m := range c.Machines() {
			m.SetDelay(5 * time.Millisecond)
		}
		go func() { _, err := b.Client.BeginBackup(b.ctx, client.BackupRequest{Snapshot: "all"}); done <- err }()
		for i, next := 0, must.Get(b.Client.Table(b.ctx, "empty")); len(done) == 0; i++ {
			next.Name = fmt.Sprint("next", i)
			if i == 30 {
				c.Fatalf("the backup is still waiting")
			}
			b.must(b.Client.CreateTable(b.ctx, next))
		}
		b.must(<-done, b.Client.DeleteSnapshot(b.ctx, "all"))
	})
}

func TestTablesCanBeDeletedOnceALongBackupHasEnded(t *testing.T) {
	needLongTests(t)
	eachSeed(t, Options{Storage: 1}, func(c *Cluster) {
		b, end := c.toBackUp(t), c.Clients.BackingUp()
		defer b.Client.Close()
		b.must(b.take("n", client.Shard{I: 1, N: 2}))
		time.Sleep(2 * time.Minute) // in which the clients begin to delete tables
		b.must(b.take("n", client.Shard{I: 2, N: 2}))
		end()
	})
}

func TestANamedBackupBeginsAgainOnceItsLeaseHasRunOut(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		b, first, second := c.toBackUp(t), client.Shard{I: 1, N: 2}, client.Shard{I: 2, N: 2}
		defer b.Client.Close()
		b.LeaseSeconds = new(20.0)
		b.must(b.take("n", first))
		time.Sleep(30 * time.Second)
		stale := b.parts()[0]
		b.writeLater()
		for range 2 {
			c.mustFail("the last shard", b.take("n", second), "run shards 1/2 again")
		}
		b.must(b.take("n", first))
		if slices.Contains(b.parts(), stale) {
			c.Fatalf("a backup that began again has kept %s", stale)
		}
		b.wantNothingHeld()
		b.must(b.restore(ownTables, client.Shard{}))
		b.want(laterRow, b.rows+laterRow)
		b.Location += "2"
		c.mustFail("the name of a finished backup", b.take("n", first), "finished or deleted")
	})
}

func TestANamedBackupKeepsPartsThatMayStillBeNeeded(t *testing.T) {
	dir, first, second := t.TempDir(), client.Shard{I: 1, N: 2}, client.Shard{I: 2, N: 2}
	var kept []string
	for _, story := range []func(*backedUp){
		func(b *backedUp) {
			b.must(b.take("n", first))
			kept = b.parts()
			time.Sleep(30 * time.Second)
			b.must(b.take("n", first))
		},
		func(b *backedUp) { b.c.mustFail("a shard at another cluster", b.take("n", second), "another cluster") },
	} {
		Run(t, Options{Storage: 1}, func(c *Cluster) {
			c.Clients.Rest(true)
			b := c.toBackUp(t)
			defer b.Client.Close()
			b.Location, b.LeaseSeconds = dir, new(20.0)
			story(b)
			if !slices.Equal(b.parts(), kept) {
				c.Fatalf("the folder has %v, and had %v", b.parts(), kept)
			}
		})
	}
}
