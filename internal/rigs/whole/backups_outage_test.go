package whole

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// tableThatOutlasts adds counters until one has a majority without some machines.
func (c *Cluster) tableThatOutlasts(lost []*Machine) string {
	for i := range 20 {
		name := fmt.Sprint("sound", i)
		c.addCounter(name)
		if c.check(c.WholeWithin(2 * time.Minute)); len(Without(c.holdersOf(name), lost...)) >= 2 {
			return name
		}
	}
	c.Fatalf("every table needs %v", lost)
	return ""
}

func TestABackupSavesTheOtherTablesWhileARangeIsDown(t *testing.T) {
	known.Bug(t, "down-range-stops-backup", shownBy(t, Options{Storage: 5, DeadAfter: neverDead}, func(c *Cluster) error {
		b := c.toBackUp(t)
		b.Client.Close()
		b.Client = must.Get(client.New(client.Config{URLs: c.urls(), Key: c.key, DialContext: c.outside.dial, RetryFor: time.Minute}))
		defer b.Client.Close()
		time.Sleep(time.Minute) // for replicas to stop moving
		two := c.holdersOf("counter")[:2]
		sound := c.tableThatOutlasts(two)
		saved := func() bool { return len(must.Get(filepath.Glob(b.Dir+"/tables/"+sound+"/*"))) > 0 }
		for _, m := range two {
			m.Stop()
		}
		time.Sleep(30 * time.Second)
		if _, err := countIn(Without(c.Storage, two...), sound, 1); err != nil {
			return err
		}
		if serves(Without(c.Storage, two...)[0], counterRow) == nil {
			c.Fatalf("the counter's range is not down")
		}
		refusal := b.take("", client.Shard{})
		if saved() {
			return nil
		}
		for _, m := range two {
			m.Start()
		}
		c.check(c.WholeWithin(2 * time.Minute))
		if b.must(b.take("", client.Shard{})); !saved() {
			c.Fatalf("even a whole cluster's backup lacks table %s", sound)
		}
		return known.Broken("the backup saved nothing of table %s, which served: %v", sound, refusal)
	}))
}
