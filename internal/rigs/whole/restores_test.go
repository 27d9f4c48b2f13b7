package whole

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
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
