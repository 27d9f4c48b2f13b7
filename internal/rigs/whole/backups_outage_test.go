package whole

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/backup"
)

// tableThatOutlasts adds counters until one has a majority without some machines.
func (c *Cluster) tableThatOutlasts(lost []*Machine) string {
	for i := range 20 {
		name := fmt.Sprint("sound", i)
		c.addCounter(name)
		c.check(c.WholeWithin(2 * time.Minute))
		if len(Without(c.holdersOf(name), lost...)) >= 2 {
			return name
		}
	}
	c.Fatalf("every table needs %v", lost)
	return ""
}

func TestABackupSavesTheOtherTablesWhileARangeIsDown(t *testing.T) {
	for name, test := range map[string]struct {
		name   string
		shards []client.Shard
		alone  bool // only the first shard meets the outage
	}{
		"alone":                {shards: []client.Shard{{}}},
		"in shards":            {name: "night", shards: []client.Shard{{I: 0, N: 2}, {I: 1, N: 2}}},
		"in one of its shards": {name: "night", shards: []client.Shard{{I: 0, N: 2}, {I: 1, N: 2}}, alone: true},
	} {
		t.Run(name, func(t *testing.T) {
			err := shownBy(t, Options{Storage: 5, DeadAfter: neverDead}, func(c *Cluster) error {
				b := c.toBackUp(t)
				b.Client.Close()
				b.Client = must.Get(client.New(client.Config{URLs: c.urls(), Key: c.key, DialContext: c.outside.dial, RetryFor: time.Minute}))
				defer b.Client.Close()
				time.Sleep(time.Minute) // for replicas to stop moving
				two := c.holdersOf("counter")[:2]
				sound, others := c.tableThatOutlasts(two), Without(c.Storage, two...)
				earlier := *b
				earlier.Location = t.TempDir()
				b.must(earlier.take("", client.Shard{}))
				for _, m := range two {
					m.Stop()
				}
				time.Sleep(30 * time.Second)
				if serves(others[0], counterRow) == nil {
					c.Fatalf("the counter's range is not down")
				}
				if err := earlier.take("", client.Shard{}); err == nil || backup.IsIn(t.Context(), earlier.Location+"/partial") {
					c.Fatalf("a finished backup was not left alone: %v", err)
				}
				finishWhole := func() {
					for _, m := range two {
						m.Start()
					}
					c.check(c.WholeWithin(2 * time.Minute))
					for _, shard := range test.shards {
						b.must(b.take(test.name, shard))
					}
					if all := must.Get(backup.Verify(b.ctx, b.Location, nil)); all.Partial || !slices.Contains(all.Tables, sound) || !slices.Contains(all.Tables, "counter") {
						c.Fatalf("a whole cluster's backup is %+v", all)
					}
					b.wantNothingHeld()
				}
				if test.alone {
					if err := b.take(test.name, test.shards[0]); !backup.IsIn(t.Context(), b.Location+"/partial") {
						c.Fatalf("no partial backup was begun: %v", err)
					}
					finishWhole()
					if backup.IsIn(t.Context(), b.Location+"/partial") {
						return errors.New("the unfinished partial backup is left")
					}
					return nil
				}
				for _, shard := range slices.Repeat(test.shards, 2) {
					if err := b.take(test.name, shard); err == nil || !strings.Contains(err.Error(), b.Location+"/partial") {
						c.Fatalf("a run in the outage said %v", err)
					}
				}
				saved, err := backup.Verify(b.ctx, b.Location+"/partial", nil)
				if err != nil || !saved.Partial || !slices.Contains(saved.Tables, sound) || slices.Contains(saved.Tables, "counter") {
					return fmt.Errorf("with only the counter's table known to be down, the backup saved %v: %w", saved.Tables, err)
				}
				if _, err := backup.Verify(b.ctx, b.Location, nil); err == nil || !strings.Contains(err.Error(), b.Location+"/partial") {
					c.Fatalf("of the unfinished backup, verify said %v", err)
				}
				finishWhole()
				b.Location += "/partial"
				return b.restore(backup.Choice{Replace: true}, client.Shard{})
			})()
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}
