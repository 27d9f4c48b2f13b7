package whole

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestARecoveryWaitsUntilEveryRunningNodeHasTheSameRelease(t *testing.T) {
	eachSeed(t, Options{Storage: 5, Export: 1, DeadAfter: 30 * time.Second}, func(c *Cluster) {
		c.rollTo(nextRelease, c.Export...)
		gone := c.loseInTurn(func(m *Machine) { m.PowerOff() })
		time.Sleep(c.DeadAfter + 5*time.Second)
		refused := 0
		for _, table := range c.lastingTables() {
			var state struct{ Plan string }
			err := c.Export[0].Call(http.MethodGet, "/v1/tables/"+table+"/recovery", "", &state)
			if err != nil && strings.Contains(err.Error(), "the same one on every running node") {
				refused++
			}
			if state.Plan != "" {
				c.Fatalf("%s has a plan from nodes of two releases", table)
			}
		}
		if refused == 0 {
			c.Fatalf("no recovery was refused")
		}
		c.Export[0].install(thisRelease)
		c.loseForGood(slices.Clone(gone))
		c.recoverAll(func() {})
		c.MustServe(failoverTime)
	})
}
