package whole

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
)

// splitClocks leaves two nodes of three, of which one has a wrong clock. The meta leader has never heard the third.
func (c *Cluster) splitClocks(skew time.Duration) (wrong, away *Machine) {
	c.addCounter("counter")
	away = c.Oracle()
	wrong = Without(c.Storage, away)[0]
	wrong.SetSkew(skew)
	away.PowerOff()
	time.Sleep(failoverTime)
	return wrong, away
}

// The outage ends within the lease as the wrong clock dated that.
func TestOneClockThatIsAheadAtTheGrantLengthensNoLease(t *testing.T) {
	needLongTests(t)
	for _, setRight := range []bool{false, true} {
		Run(t, Options{Storage: 3}, func(c *Cluster) {
			const length, skew, outage = 40 * time.Second, 50 * time.Second, time.Minute
			wrong, _ := c.splitClocks(skew)
			path := c.lease(length)
			if setRight {
				time.AfterFunc(outage/2, func() { wrong.SetSkew(0) })
			}
			c.Clients.Rest(true)
			cutPower(outage, c.Storage...)
			c.wantLease(path, map[bool]string{false: ended, true: unsure}[setRight])
			c.Clients.Rest(false)
			time.Sleep(length)
			c.wantLease(path, ended)
			wrong.SetSkew(0)
		})
	}
}

func TestALeaseThatWasGrantedUnderSplitClocksIsSettledByTheThird(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		wrong, away := c.splitClocks(-6 * time.Hour)
		path, end := c.lease(50*time.Second), time.Now().Add(50*time.Second)
		away.Start()
		c.AwaitWhole()
		time.Sleep(time.Second)
		wrong.SetSkew(0)
		cutPower(10*time.Second, c.Storage...)
		c.wantLeaseToEndAt(path, end)
	})
}

func TestOneClockOfTwoThatIsBehindKeepsNoKeyAlive(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		wrong, away := c.splitClocks(-time.Hour)
		var key client.Key
		c.check(wrong.Change(http.MethodPost, "/v1/keys", fmt.Sprintf(`{"name":"brief","role":"admin","expires_at":%q}`, time.Now().Add(2*time.Second).Format(time.RFC3339Nano)), &key))
		read := func() error {
			return wrong.Call(http.MethodGet, counterRow, "", nil, "Authorization", "Bearer "+key.Key)
		}
		c.check(read())
		var e client.Export
		c.check(wrong.Call(http.MethodPost, "/v1/exports", `{"table":"counter"}`, &e, "Authorization", "Bearer "+key.Key))
		_, file, _ := strings.Cut(e.URL, "/download/")
		time.Sleep(3100 * time.Millisecond)
		c.mustFail("a read while the clocks are split", read(), unsure)
		c.mustFail("a download of its export", wrong.Call(http.MethodGet, "/download/"+file, "", nil), unsure)
		away.Start()
		c.AwaitWhole()
		time.Sleep(time.Second)
		c.mustFail("a read once the third clock is heard", read(), ": 401 ")
		wrong.SetSkew(0)
	})
}
