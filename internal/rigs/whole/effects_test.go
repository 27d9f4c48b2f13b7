package whole

import (
	"context"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/slicetest"
)

// An observer whose rows differed from its totals would have the voters scan.
func TestObserversAdoptEffectsThroughFaultsAndServeEveryInstant(t *testing.T) {
	needLongStories(t)
	eachSeed(t, Options{Storage: 3, Export: 2, DeadAfter: neverDead}, func(c *Cluster) {
		s := c.newSliced(2_000)
		c.awaitObservers(2)
		const adoptions, writes = "observer_entries_adopted_total", 100
		for _, fault := range []func(){
			func() { c.Export[0].Kill(); time.Sleep(2 * time.Second); c.Export[0].Start() },
			func() { m := c.Storage[c.Rand.IntN(3)]; m.Kill(); time.Sleep(2 * time.Second); m.Start() },
			func() { c.Cut(c.Export[1], c.Storage[c.Rand.IntN(3)]); time.Sleep(4 * time.Second); c.Heal() },
		} {
			fault()
			s.put(200)
			c.AwaitWhole()
			c.Clients.Rest(true) // so that only the writes below are counted
			time.Sleep(5 * time.Second)
			before := c.sumOf(adoptions, c.Export...)
			again := client.Op{Op: "put", Table: "mixed", Row: slicetest.Row(s.def, s.Rand)} // new rows would split ranges, which begin unrecorded
			for range writes {
				_, err := s.client.Commit(context.Background(), again)
				s.check(err)
				time.Sleep(30 * time.Millisecond)
			}
			time.Sleep(2 * time.Second) // for the last stretch to end
			if adopted := c.sumOf(adoptions, c.Export...) - before; adopted < 2*writes*9/10 {
				c.Fatalf("two observers have adopted %d entries for %d writes", adopted, writes)
			}
			c.Clients.Rest(false)
			if scanned := s.scannedInANight(c.Storage, func() {}); scanned != 0 {
				c.Fatalf("the voters scanned %d bytes", scanned)
			}
		}
		s.end()
	})
}
