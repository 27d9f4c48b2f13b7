package whole

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/backup"
)

func TestARestoreThatIsRunAgainDoesWhatItIsAskedNow(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		b := c.toBackUp(t)
		defer b.Client.Close()
		alter := func(change string) error { return c.Storage[0].Change("PATCH", "/v1/tables/notes", change, nil) }
		b.must(b.take("", client.Shard{}), alter(`{"drop_columns":["n"]}`), b.restore(ownTables, client.Shard{I: 1, N: 2}))
		b.must(alter(`{"add_columns":[{"name":"n","type":"int64"}]}`))
		c.mustFail("a restore", b.restore(ownTables, client.Shard{}), "--revive-columns")
		b.want("", strings.ReplaceAll(b.rows, `"n":0`, `"n":null`))

		reviving := ownTables
		reviving.ReviveColumns = true
		b.must(b.restore(reviving, client.Shard{}))
		b.want("", b.rows)
	})
}

func TestARestoreErasesNoColumnUnasked(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		b := c.toBackUp(t)
		defer b.Client.Close()
		addTo := func(table string) error {
			return c.Storage[0].Change("PATCH", "/v1/tables/"+table, `{"add_columns":[{"name":"added","type":"int64"}]}`, nil)
		}
		b.must(b.take("", client.Shard{}), addTo("empty"), b.restore(ownTables, client.Shard{})) // it has nothing to lose
		b.must(b.restore(ownTables, client.Shard{I: 1, N: 2}), addTo("notes"))
		for _, shard := range []client.Shard{{}, {I: 2, N: 2}} {
			c.mustFail("a restore", b.restore(ownTables, shard), `lacks the columns ["added"] of table "notes"`)
		}
		nulling := ownTables
		nulling.NullMissing = true
		b.must(b.restore(nulling, client.Shard{}))
		b.want("", strings.ReplaceAll(b.rows, "}\n", `,"added":null}`+"\n"))
	})
}

func TestTheLastShardOfARestoreNamesThoseWhoseWorkWasLost(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		b, first, second := c.toBackUp(t), client.Shard{I: 1, N: 2}, client.Shard{I: 2, N: 2}
		defer b.Client.Close()
		b.must(b.take("", client.Shard{}))
		b.writeLater()
		b.LeaseSeconds = new(10.0)
		b.must(b.restore(ownTables, first))
		time.Sleep(20 * time.Second)
		for range 2 {
			c.mustFail("the last shard", b.restore(ownTables, second), "run shards 1/2 again")
		}
		b.want(laterRow, b.rows+laterRow)
		b.must(b.restore(ownTables, first))
		b.want("", b.rows)
	})
}

// backUpOneRound runs a continuous backup until it has covered the present.
func (b *backedUp) backUpOneRound() {
	ctx, stop := context.WithCancel(b.ctx)
	defer stop()
	b.must(backup.Continue(ctx, b.Job, backup.Pace{Every: time.Second, Keep: backup.DefaultKeep, Covered: func(backup.Round) { stop() }}))
}

func (b *backedUp) deleteContinuous() {
	known, err := b.Client.Backups(b.ctx)
	b.must(err)
	b.must(b.Client.DeleteBackup(b.ctx, known.Backups[0].ID))
}

func TestARestoreDiscardsNothingThatIsDoneWhileItReadsTheBackup(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		b := c.toBackUp(t)
		defer b.Client.Close()
		b.backUpOneRound()
		b.deleteContinuous()
		b.must(os.Remove(b.Location + "/latest.json")) // so that the restore has something to say as it reads the journal
		underWay, err := b.Client.BeginLoad(b.ctx, client.LoadRequest{Table: "notes", Replace: true})
		b.must(err, b.Client.SendParts(b.ctx, underWay, []client.LoadPart{partOf("", "", "")}, nil))
		for _, meanwhile := range []func(){func() { b.must(b.Client.FinishLoad(b.ctx, underWay)) }, b.writeLater} {
			b.Notify = func(message string) {
				if strings.Contains(message, "may have had later instants") {
					meanwhile()
				}
			}
			c.mustFail("a restore", b.restore(ownTables, client.Shard{}), "--discard-writes")
			b.Notify = func(string) {}
			c.mustFail("its next run", b.restore(ownTables, client.Shard{}), "--discard-writes")
			loads, err := b.Client.Loads(b.ctx)
			b.must(err, b.Client.AbandonLoad(b.ctx, loads[0].ID))
		}
		b.want(laterRow, laterRow)
		b.must(b.restore(ownTables, client.Shard{}))
		b.want("", b.rows)
	})
}

func TestARestoreThatHasFinishedDiscardsNoWriteWhenItIsRunAgain(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		b := c.toBackUp(t)
		defer b.Client.Close()
		folder := b.Location
		b.must(b.take("", client.Shard{}))
		for location, goOn := range map[string]func(){folder: func() {}, folder + "-continuous": b.backUpOneRound} {
			b.Location = location
			goOn()
			b.must(b.restore(ownTables, client.Shard{}), b.restore(ownTables, client.Shard{})) // the second has nothing to discard
			goOn()
			b.writeLater()
			c.mustFail("another run", b.restore(ownTables, client.Shard{}), "restored from this backup already")
			b.want(laterRow, b.rows+laterRow)
			discarding := ownTables
			discarding.DiscardWrites = true
			b.must(b.restore(discarding, client.Shard{}))
			b.want("", b.rows)
		}
		b.deleteContinuous()
	})
}

func TestARestoreWhoseLoadsHaveLapsedDiscardsNoWriteSinceItsFirstShard(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		b := c.toBackUp(t)
		defer b.Client.Close()
		b.must(b.take("", client.Shard{}))
		b.LeaseSeconds = new(5.0)
		b.must(b.restore(ownTables, client.Shard{I: 1, N: 2}))
		b.writeLater()
		time.Sleep(time.Minute)
		c.mustFail("a late shard", b.restore(ownTables, client.Shard{I: 2, N: 2}), "--discard-writes")
		c.mustFail("the whole restore", b.restore(ownTables, client.Shard{}), "--discard-writes")
		b.want(laterRow, b.rows+laterRow)
	})
}

func TestARestoreThatDoesNotFinishLeavesTheGuardsOfOthers(t *testing.T) {
	for name, firstRun := range map[string]client.Shard{"finished": {}, "begun": {I: 1, N: 2}} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{Storage: 1}, func(c *Cluster) {
				c.Clients.Rest(true)
				b, other := c.toBackUp(t), new(backedUp)
				defer b.Client.Close()
				*other = *b
				other.Location += "-other"
				b.must(b.take("", client.Shard{}), other.take("", client.Shard{}), b.restore(ownTables, firstRun))
				b.writeLater()
				b.must(other.restore(ownTables, client.Shard{I: 1, N: 2}))
				c.mustFail("the first restore", b.restore(ownTables, client.Shard{}), "--discard-writes")
				b.want(laterRow, b.rows+laterRow)
				b.must(other.restore(ownTables, client.Shard{}))
				b.want("", b.rows)
			})
		})
	}
}
