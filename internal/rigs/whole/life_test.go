package whole

import (
	"flag"
	"fmt"
	"log/slog"
	"strings"
	"testing"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the random lives")
	lives     = flag.Uint64("lives", 0, "how many lives to run, in place of the usual number")
	length    = flag.Int("length", 3, "episodes in each life")
	verbose   = flag.Bool("debug", false, "have the nodes log all that they can")
	only      = flag.String("episodes", "", "the names of the episodes to draw from, separated by commas (default all)")
)

func TestRandomLives(t *testing.T) {
	episodes := Episodes
	if *only != "" {
		episodes = Named(strings.Split(*only, ",")...)
	}
	for seed := *firstSeed; seed < *firstSeed+*lives; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			options := RandomOptions(seed)
			if *verbose {
				options.LogLevel = slog.LevelDebug
			}
			outcome := Run(t, options, func(c *Cluster) { c.Live(*length, episodes) })
			if t.Failed() {
				t.Logf("replay: go test ./internal/rigs/whole -run TestRandomLives -count 10 -seed %d -lives 1 -length %d -episodes '%s'", seed, *length, *only)
			}
			if len(outcome.Stuck) > 0 && outcome.Logged.Of("cannot go on") == 0 {
				t.Logf("these goroutines have outlived their nodes:\n\n%s", strings.Join(outcome.Stuck, "\n\n"))
			}
		})
	}
}
