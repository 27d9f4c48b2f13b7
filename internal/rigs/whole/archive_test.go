package whole

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// eachSeedWithArchives is eachSeed for a story that can meet the open bug which stops a recovery. Any other failure fails the test.
func eachSeedWithArchives(t *testing.T, o Options, story func(*Cluster)) {
	for o.Seed = *firstSeed; o.Seed < *firstSeed+max(*lives, 1); o.Seed++ {
		t.Run(fmt.Sprint(o.Seed), func(t *testing.T) {
			known.Sometimes(t, "unreadable-archive", func() error {
				outcome := Try(t, o, story)
				err := outcome.Failure()
				if err != nil && len(outcome.Broken) == 0 && strings.Contains(err.Error(), "could not describe its replicas: pebble: malformed manifest") {
					return known.Broken("%v", err)
				}
				return err
			})
		})
	}
}
