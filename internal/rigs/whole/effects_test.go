package whole

import (
	"testing"
	"time"
)

// An observer whose rows differed from its totals would have the voters scan.
func TestObserversAdoptEffectsThroughFaultsAndServeEveryInstant(t *testing.T) {
	needLongStories(t)
	eachSeed(t, Options{Storage: 3, Export: 2, DeadAfter: neverDead}, func(c *Cluster) {
		s := c.newSliced(2_000)
		c.awaitObservers(2)
		counts := func() (adopted, applied int) {
			return c.sumOf("observer_entries_adopted_total", c.Export...), c.sumOf("observer_entries_applied_total", c.Export...)
		}
		for _, fault := range []func(){
			func() { c.Export[0].Kill(); time.Sleep(2 * time.Second); c.Export[0].Start() },
			func() { m := c.Storage[c.Rand.IntN(3)]; m.Kill(); time.Sleep(2 * time.Second); m.Start() },
			func() { c.Cut(c.Export[1], c.Storage[c.Rand.IntN(3)]); time.Sleep(4 * time.Second); c.Heal() },
		} {
			fault()
			s.put(200)
			c.AwaitWhole()
			time.Sleep(5 * time.Second)
			adoptedBefore, appliedBefore := counts()
			time.Sleep(3 * time.Second)
			adopted, applied := counts()
			if adopted-adoptedBefore <= 4*(applied-appliedBefore) {
				c.Fatalf("the observers have adopted %d entries, and applied %d", adopted-adoptedBefore, applied-appliedBefore)
			}
			if scanned := s.scannedInANight(c.Storage, func() {}); scanned != 0 {
				c.Fatalf("the voters scanned %d bytes", scanned)
			}
		}
		s.end()
	})
}
