package whole

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/node"
)

// sumOf adds up the metrics whose names match a pattern, over some machines.
func (c *Cluster) sumOf(names string, machines ...*Machine) (sum int) {
	pattern := regexp.MustCompile(`(?m)^tidemark_(?:` + names + `) (\S+)$`)
	for _, m := range machines {
		var metrics []byte
		if !Await(outageTime, func() bool { return m.Call(http.MethodGet, "/metrics", "", &metrics) == nil }) {
			c.Fatalf("%v gives no metrics", m)
		}
		found := pattern.FindAllSubmatch(metrics, -1)
		if found == nil {
			c.Fatalf("%v has no metric %s", m, names)
		}
		for _, match := range found {
			sum += int(must.Get(strconv.ParseFloat(string(match[1]), 64)))
		}
	}
	return sum
}

// awaitObservers waits until the export nodes hold so many copies of each range.
func (c *Cluster) awaitObservers(each int) {
	c.AwaitWhole()
	time.Sleep(10 * time.Second)
	holds := func() bool {
		return c.sumOf("replicas", c.Export...) == each*c.Status().Ranges && c.sumOf("observers_missing", c.Export...) == 0
	}
	if !Await(time.Minute, holds) {
		c.Fatalf("%d ranges have %d observers, and not %d each", c.Status().Ranges, c.sumOf("replicas", c.Export...), each)
	}
}

// scannedInANight has partners take a whole copy and some slices of a new instant, while during runs. It returns the bytes that some voters scanned.
func (s *sliced) scannedInANight(voters []*Machine, during func()) int {
	const scans = "export_(?:rendered|scanned)_bytes_total"
	before := s.sumOf(scans, voters...)
	s.check(s.client.DeleteSnapshot(context.Background(), s.snapshot()))
	s.put(200)
	s.later = s.snapshot() + "-next"
	_, err := s.client.CreateSnapshot(context.Background(), client.SnapshotRequest{Name: s.snapshot(), Tables: []string{"mixed"}})
	s.check(err)
	s.whole, err = s.fetch(s.start(base.NDJSON, schema.Slice{}))
	s.check(err)
	s.pullSlices(8, during)
	csv, err := s.fetch(s.start(base.CSV, schema.Slice{}))
	s.check(err)
	if !bytes.Equal(csv, s.want(base.CSV, schema.Slice{})) {
		s.Fatalf("the two formats have other rows")
	}
	return s.sumOf(scans, voters...) - before
}

func TestALostZoneCostsTheVotersNoScan(t *testing.T) {
	for name, lose := range map[string]func(*Machine){"killed": (*Machine).Kill, "without power": (*Machine).PowerOff} {
		for _, when := range []string{"before the pin", "after the pin"} {
			t.Run(name+" "+when, func(t *testing.T) {
				eachSeed(t, Options{Storage: 3, Export: 3, Zones: 3, DeadAfter: neverDead}, func(c *Cluster) {
					c.Clients.Rest(true)
					s := c.newSliced(10_000)
					c.awaitObservers(2)
					zone := c.Rand.IntN(3)
					strike := func() { lose(c.Storage[zone]); lose(c.Export[zone]) }
					if when == "before the pin" {
						strike()
						strike = func() {}
					}
					if scanned := s.scannedInANight(Without(c.Storage, c.Storage[zone]), strike); scanned != 0 {
						c.Fatalf("the voters scanned %d bytes", scanned)
					}
					s.end()
				})
			})
		}
	}
}

func TestExportNodesComeAndGoAndTheVotersScanNothing(t *testing.T) {
	eachSeed(t, Options{Storage: 3, Export: 2, Zones: 3, DeadAfter: 10 * time.Second}, func(c *Cluster) {
		c.Clients.Rest(true)
		s := c.newSliced(10_000)
		for _, change := range []func(){
			func() { c.Add(meta.ExportNode).Start(); c.Add(meta.ExportNode).Start() },
			func() { c.Remove(c.ID(c.Export[0])); c.Retire(c.Export[0]) },
			func() { c.Export[0].PowerOff(); c.Export[0].Wipe(); c.Export[0].Start() },
			func() { c.Retire(c.Export[1]); time.Sleep(2 * c.DeadAfter) },
		} {
			c.awaitObservers(2)
			if scanned := s.scannedInANight(c.Storage, change); scanned != 0 {
				c.Fatalf("the voters scanned %d bytes", scanned)
			}
		}
		c.awaitObservers(2)
		s.end()
	})
}

func TestSecondObserversComeWhenTheUpgradeIsFinishedAndGoWhenTheOperatorSays(t *testing.T) {
	before := func(cfg *node.Config) { cfg.Release = base.SecondObserversSince - 1 }
	Run(t, Options{Storage: 3, Export: 2, Tune: before}, func(c *Cluster) {
		c.awaitObservers(1)
		c.rollTo(base.SecondObserversSince, c.Machines()...)
		c.awaitObservers(1)
		_, err := c.Storage[0].finishUpgrade()
		c.check(err)
		c.awaitObservers(2)
		for _, m := range c.Storage {
			m.Stop()
			m.Tune = func(cfg *node.Config) { cfg.Release, cfg.OneObserver = base.SecondObserversSince, true }
			m.Start()
			c.AwaitWhole()
		}
		c.awaitObservers(1)
	})
}

func TestARangeWithNoVoterLeftIsRecoveredFromTheObserverThatHasComeFurther(t *testing.T) {
	for behind := range 2 {
		t.Run(fmt.Sprint("export node ", behind, " is behind"), func(t *testing.T) {
			Run(t, Options{Storage: 6, Export: 2, DeadAfter: neverDead}, func(c *Cluster) {
				c.Clients.Rest(true)
				table := newMemos(c, 1)
				c.awaitObservers(2)
				late, current := c.Export[behind], c.ID(c.Export[1-behind])
				late.Stop()
				c.commit(memoOp(0, "later", ""))
				time.Sleep(time.Second)
				holders := c.holdersOf("memos")
				for _, m := range holders {
					c.Cut(late, m)
				}
				late.Start()
				for together := range slices.Chunk(holders, 2) {
					c.loseForGood(together)
					time.Sleep(outageTime) // for the meta group to replace them
				}
				c.Clients.Rest(false)
				lost := c.recoverTable("memos", func() {})
				if got, _ := table.current(0); got != "later" || len(lost) != 1 || !slices.Contains(lost[0].Sources, current) {
					c.Fatalf("the row is %.20q, after the recovery of %+v", got, lost)
				}
				c.recoverTables(func() {})
				c.awaitObservers(2)
			})
		})
	}
}

func TestAnAbsentExportNodeKeepsItsRangesWhileTheyHaveOtherObservers(t *testing.T) {
	const deadAfter, exportDeadAfter = 2 * time.Minute, 10 * time.Second
	soon := func(cfg *node.Config) { cfg.ExportDeadAfter = exportDeadAfter }
	Run(t, Options{Storage: 3, Export: 3, DeadAfter: deadAfter, Tune: soon}, func(c *Cluster) {
		c.Clients.Rest(true)
		s := c.newSliced(2000)
		c.awaitObservers(2)
		ranges, held := c.Status().Ranges, c.sumOf("replicas", c.Export[1:]...)
		if held == 2*ranges {
			c.Fatalf("the first export node observes nothing")
		}
		c.Export[0].Kill()
		time.Sleep(4 * exportDeadAfter)
		if now := c.sumOf("replicas", c.Export[1:]...); now != held {
			c.Fatalf("the others went from %d observers to %d, though every range had one", held, now)
		}
		c.Export[1].Kill()
		time.Sleep(4 * exportDeadAfter)
		if now := c.sumOf("replicas", c.Export[2]); now != ranges {
			c.Fatalf("the last node observes %d of %d ranges", now, ranges)
		}
		c.Export[1].Start()
		time.Sleep(deadAfter)
		if now := c.sumOf("replicas", c.Export[1:]...); now != 2*ranges {
			c.Fatalf("after the longer wait, %d ranges have %d observers", ranges, now)
		}
		c.Export[0].Start()
		s.end()
	})
}
