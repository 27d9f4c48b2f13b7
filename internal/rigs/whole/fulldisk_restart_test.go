package whole

import (
	"regexp"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

func TestTwoNodesServeAfterAPowerCutThoughTheThirdHasNoRoom(t *testing.T) {
	known.Bug(t, "full-disk-halts-after-power-cut", shownBy(t, Options{Storage: 3, DeadAfter: neverDead}, func(c *Cluster) error {
		full := c.Storage[2]
		full.Harmed = true
		full.LeaveNoRoomFor(regexp.MustCompile(`.`))
		cutPower(0, c.Storage...)
		time.Sleep(time.Minute)
		refusal := serves(c.Storage[0], counterRow)
		if refusal == nil {
			return nil
		}
		full.LeaveNoRoomFor(nil)
		full.Start()
		c.check(c.WholeWithin(2 * time.Minute))
		return known.Broken("a minute after all nodes were started, and until the third had room: %v", refusal)
	}))
}
