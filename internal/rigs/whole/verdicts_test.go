package whole

import (
	"testing"
	"time"
)

func TestVerdictsAreForgottenOnceNoRangeNeedsThem(t *testing.T) {
	needLongTests(t)
	const swept = "forgot the verdicts"
	Run(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) {
		for i, m := range c.Storage {
			for _, each := range c.Storage {
				each.SetDelay(10 * time.Millisecond)
			}
			c.Clients.Burst(uint64(i))
			time.Sleep(time.Duration(40*(i+1)) * time.Millisecond)
			m.PowerOff()
			time.Sleep(5 * time.Second)
			c.Mend()
			c.AwaitWhole()
		}
		c.Clients.Rest(true)
		if !Await(20*time.Minute, func() bool { return c.Logged(swept) > 0 }) {
			c.Fatalf("no verdict has been forgotten")
		}
		if time.Sleep(90 * time.Second); c.Logged(swept) != 1 {
			c.Fatalf("the ranges were woken again, with no verdict left")
		}
		c.Clients.Rest(false)
	})
}
