package whole

import (
	"context"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/slicetest"
)

// mustAdopt repeats a transaction while the other clients rest, since their pins are never recorded. Its rows stay the same, since new ones would split ranges.
func (s *sliced) mustAdopt(tables ...string) {
	const commits, observers = 100, 2
	counts := func() (adopted, applied int) {
		return s.sumOf("observer_entries_adopted_total", s.Export...), s.sumOf("observer_entries_applied_total", s.Export...)
	}
	var again []client.Op
	for _, table := range tables {
		again = append(again, client.Op{Op: "put", Table: table, Row: slicetest.Row(s.def, s.Rand)})
	}
	adoptedBefore, appliedBefore := counts()
	for range commits {
		_, err := s.client.Commit(context.Background(), again...)
		s.check(err)
		time.Sleep(30 * time.Millisecond)
	}
	time.Sleep(2 * time.Second) // for the last stretch to end
	adopted, applied := counts()
	adopted, applied = adopted-adoptedBefore, applied-appliedBefore
	if adopted < observers*commits*len(tables)*9/10 || adopted <= 4*applied {
		s.Fatalf("for %d commits to %v, the observers have adopted %d entries, and applied %d", commits, tables, adopted, applied)
	}
}

// An observer whose rows differed from its totals would count a mismatch, and have the other one or the voters scan.
func TestObserversAdoptEffectsThroughFaultsAndServeEveryInstant(t *testing.T) {
	needLongStories(t)
	eachSeed(t, Options{Storage: 3, Export: 2, DeadAfter: neverDead}, func(c *Cluster) {
		s := c.newSliced(2_000)
		beside := s.def
		beside.Name = "beside"
		c.check(s.client.CreateTable(context.Background(), beside))
		c.awaitObservers(2)
		for _, fault := range []func(){
			func() { c.Export[0].Kill(); time.Sleep(2 * time.Second); c.Export[0].Start() },
			func() { m := c.Storage[c.Rand.IntN(3)]; m.Kill(); time.Sleep(2 * time.Second); m.Start() },
			func() { c.Cut(c.Export[1], c.Storage[c.Rand.IntN(3)]); time.Sleep(4 * time.Second); c.Heal() },
		} {
			fault()
			s.put(200)
			c.AwaitWhole()
			c.Clients.Rest(true)
			time.Sleep(5 * time.Second)
			s.mustAdopt("mixed")
			s.mustAdopt("mixed", "beside")
			c.Clients.Rest(false)
			s.pullSlices(4, func() {}) // of the instant before the fault
			if scanned := s.scannedInANight(c.Storage, func() {}); scanned != 0 {
				c.Fatalf("the voters scanned %d bytes", scanned)
			}
			if mismatches := c.sumOf("export_mismatches_total", c.Export...); mismatches != 0 {
				c.Fatalf("%d of the observers' scans did not match their totals", mismatches)
			}
		}
		s.end()
	})
}
