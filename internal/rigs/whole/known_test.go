package whole

import (
	"net/http"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// The third voter has run throughout, so its count shows that the lease has run out.
func TestAVoterThatKeptRunningShowsAnOutageThatTwoWrongClocksHide(t *testing.T) {
	const outage = 25 * time.Second
	var answer error
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		path, wrong := c.lease(20*time.Second), c.Storage[:2]
		for _, m := range wrong {
			m.SetSkew(-outage)
		}
		cutPower(outage, wrong...)
		c.MustServe(HealTime)
		answer = wrong[0].Call(http.MethodGet, path, "", nil)
	})
	known.Bug(t, "clock-behind-revives-lease", func() error {
		if answer == nil {
			return known.Broken("an export is served after its lease ran out in an outage")
		}
		return nil
	})
}
