package whole

import (
	"testing"
	"time"
)

const swept = "forgot the verdicts"

// leaveVerdicts interrupts some transactions of each node.
func (c *Cluster) leaveVerdicts() {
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
}

func TestVerdictsAreForgottenOnceNoRangeNeedsThem(t *testing.T) {
	needLongTests(t)
	Run(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) {
		c.leaveVerdicts()
		c.Clients.Rest(true)
		if !Await(20*time.Minute, func() bool { return c.Logged(swept) > 0 }) {
			c.Fatalf("no verdict has been forgotten")
		}
		time.Sleep(90 * time.Second)
		if c.Logged(swept) != 1 {
			c.Fatalf("the ranges were woken again, with no verdict left")
		}
		c.Clients.Rest(false)
	})
}

func TestVerdictsAreForgottenThoughNoMetaLeaderLasts(t *testing.T) {
	needLongTests(t)
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		c.leaveVerdicts()
		c.Clients.Rest(true)
		for began := time.Now(); c.Logged(swept) == 0; time.Sleep(40 * time.Second) {
			if time.Since(began) > 25*time.Minute {
				c.Fatalf("no verdict has been forgotten in %d terms", c.Logged("leading the meta group"))
			}
			cutPower(time.Second, c.Storage...)
		}
		c.Clients.Rest(false)
	})
}
