package whole

import (
	"cmp"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// mustRefuse runs a story that ends with a request, and says that a promise is broken if that is served.
// The story may leave the rig's own tables without their nodes, so the rig's verdict does not count.
func mustRefuse(t *testing.T, o Options, what string, story func(*Cluster) error) error {
	var asked, served bool
	outcome := Try(t, o, func(c *Cluster) {
		c.Clients.Rest(true)
		c.addCounter("counter")
		asked, served = true, story(c) == nil
		c.Clients.Rest(false)
	})
	switch {
	case !asked:
		return cmp.Or(outcome.Err, errors.New("the story did not end"))
	case served:
		return known.Broken("%s is served", what)
	}
	return nil
}

// While one node of three is down, a wrong clock is one of only two.
func TestOneClockThatIsAheadAtTheGrantLengthensNoLease(t *testing.T) {
	needLongTests(t)
	known.Bug(t, "lease-one-clock", func() error {
		return mustRefuse(t, Options{Storage: 3}, "an export whose lease has run out", func(c *Cluster) error {
			const length, skew, outage = 40 * time.Second, 50 * time.Second, time.Minute // it ends within the lease as the wrong clock dated that
			away := c.Oracle()
			wrong := Without(c.Storage, away)[0]
			wrong.SetSkew(skew)
			away.PowerOff()
			time.Sleep(failoverTime)
			path := c.lease(length)
			cutPower(outage, c.Storage...)
			defer wrong.SetSkew(0)
			defer c.release(path)
			var err error
			Await(length, func() bool { err = away.Call(http.MethodGet, path, "", nil); return err == nil })
			return err
		})
	})
}
