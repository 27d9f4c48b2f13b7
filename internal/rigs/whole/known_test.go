package whole

import (
	"net/http"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// Its machine has restarted too, so the wall clock is all that it has.
func TestALoneNodesWrongClockHidesNoOutage(t *testing.T) {
	const outage = 25 * time.Second
	var answer error
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.addCounter("counter")
		m, path := c.Storage[0], c.lease(20*time.Second)
		m.SetSkew(-outage)
		cutPower(outage, m)
		c.MustServe(HealTime)
		answer = m.Call(http.MethodGet, path, "", nil)
	})
	known.Bug(t, "clock-behind-revives-lease", func() error {
		if answer == nil {
			return known.Broken("an export is served after its lease ran out in an outage")
		}
		return nil
	})
}
