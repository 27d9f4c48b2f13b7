package whole

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/server/node"
)

// Work takes no time here, so no node would choose a pace.
func TestRandomLivesAtAPace(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*lives; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			options := RandomOptions(seed)
			options.Tune = func(cfg *node.Config) { cfg.FixedPace = 5 * time.Millisecond }
			Run(t, options, func(c *Cluster) { c.Live(*length, Episodes) })
		})
	}
}
