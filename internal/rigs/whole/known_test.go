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

// The range's third member missed the write. The two nodes that have no replica of it run throughout, and saw the others' logs go further.
func TestNodesOutsideARangeNoticeThatTwoOfItsDisksWentBack(t *testing.T) {
	needLongStories(t)
	var read int
	var err error
	Try(t, Options{Storage: 5}, func(c *Cluster) { // the clients' writes may be lost too
		c.Clients.Rest(true)
		c.addCounter("counter")
		c.AwaitWhole()
		holders := c.holdersOf("counter")
		pair := holders[:2]
		holders[2].PowerOff()
		images := []Image{pair[0].Image(), pair[1].Image()}
		if _, err = commitOnce(pair, "one", addOne("counter")); err != nil {
			return
		}
		time.Sleep(4 * time.Second)
		for i, m := range pair {
			m.PutBack(images[i])
		}
		c.Mend()
		read, err = countIn(c.Storage, "counter", 1)
	})
	known.Bug(t, "two-old-disks", func() error {
		if err == nil && read != 1 {
			return known.Broken("the count is %d, after 1 was acknowledged", read)
		}
		return err
	})
}
