package whole

import (
	"flag"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the random lives")
	lives     = flag.Uint64("lives", 1, "how many lives to run")
	length    = flag.Int("length", 3, "episodes in each life")
	only      = flag.String("episodes", "", "the names of the episodes to draw from, separated by commas (default all)")
	verbose   = flag.Bool("debug", false, "have the nodes log all that they can")
)

func TestRandomLives(t *testing.T) {
	episodes := Episodes
	if names := strings.Split(*only, ","); *only != "" {
		episodes = Named(names...)
		if len(episodes) != len(names) {
			t.Fatalf("not all of %q are episodes", names)
		}
	}
	for seed := *firstSeed; seed < *firstSeed+*lives; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			// It comes first, since a node that panics ends the process. It takes several tries, since a seed does not fix everything.
			t.Logf("to replay: go test ./internal/rigs/whole -run TestRandomLives -count 10 -seed %d -length %d -episodes '%s'", seed, *length, *only)
			options := RandomOptions(seed)
			if *verbose {
				options.LogLevel = slog.LevelDebug
			}
			outcome := Run(t, options, func(c *Cluster) {
				if seed%2 == 0 { // in the other lives, all ranges can go to sleep
					c.check(c.Clients.ChangeColumns())
				}
				if seed%4 == 0 {
					c.Clients.FollowSource()
				}
				c.Live(*length, episodes)
			})
			if len(outcome.Stuck) > 0 && outcome.Logged.Of("cannot go on") == 0 {
				t.Logf("these goroutines have outlived their nodes:\n\n%s", strings.Join(outcome.Stuck, "\n\n"))
			}
		})
	}
}

// rareBranches has what some episodes must make the nodes or the rig log. Without it, they would test nothing that the others do not.
var rareBranches = map[string][]string{
	"power-cut":          {"power cut in a sync", "the store lacks some replicas that have a log"},
	"can-stop":           {"can spare a node", "cannot spare a node"},
	"power-cut-one-dead": {"has vouched for this node's disk"},
	"pair-loses-member":  {"has given up a node"},
	"old-disk":           {"has lost entries that it acknowledged"},
	"long-absence":       {"an observer has fallen too far behind"},
	"old-disks-shown":    {"disk has gone back"},
	"old-founder":        {"setting this node's data aside"},
	"replacement":        {"setting this node's data aside"},
	"move-all":           {"the cluster has moved"},
	"twin":               {"starting again"},
	"drain":              {"drained and removed"},
}

func TestEachEpisodeKeepsThePromisesAndReachesItsRareBranches(t *testing.T) {
	if os.Getenv("TIDEMARK_LONG_TESTS") == "" {
		t.Skip("set TIDEMARK_LONG_TESTS=1 to run it")
	}
	const mostSeeds = 12
	for _, episode := range Episodes {
		t.Run(episode.Name, func(t *testing.T) {
			missing := slices.Clone(rareBranches[episode.Name])
			// A seed does not fix which branches are reached, so further ones are run until all have been. Each must pass.
			for seed := uint64(1); seed == 1 || len(missing) > 0 && seed <= mostSeeds && !t.Failed(); seed++ {
				outcome := Run(t, Options{Seed: seed, Storage: 1, Export: 1}, func(c *Cluster) { c.Live(2, []Episode{episode}) })
				missing = slices.DeleteFunc(missing, func(text string) bool { return outcome.Logged.Of(text) > 0 })
			}
			if len(missing) > 0 {
				t.Errorf("nothing logged %q", missing)
			}
		})
	}
}
