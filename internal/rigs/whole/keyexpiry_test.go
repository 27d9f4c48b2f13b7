package whole

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
)

// Reads go on for a while without the meta group, which is what would log that a secret has ended.
func TestANodeThatIsCutOffAcceptsNoSecretPastItsTime(t *testing.T) {
	secretsEndDuring(t, "has not heard from the meta group", func(leader *Machine, rest []*Machine) {
		leader.Pause()
		rest[0].Pause()
		rest[1].StallLog(6 * time.Second) // so it cannot vote for a successor
	})
}

func TestNoSecretOutlastsItsTimeWhileTheMetaGroupCannotLog(t *testing.T) {
	secretsEndDuring(t, "unavailable", func(leader *Machine, rest []*Machine) {
		for _, m := range append(rest, leader) {
			m.StallLog(6 * time.Second)
		}
	})
}

// secretsEndDuring has two secrets end just after a fault, which is given the meta leader and two more nodes that a read does not need.
func secretsEndDuring(t *testing.T, refusal string, fault func(leader *Machine, rest []*Machine)) {
	Run(t, Options{Storage: 5}, func(c *Cluster) {
		c.addCounter("counter")
		two, leader, rest := c.besideTheMetaLeader()
		m, end := two[0], time.Now().Add(2*time.Second)
		secret := func(path, body string) string {
			var key client.Key
			c.check(m.Change(http.MethodPost, path, body, &key))
			return key.Key
		}
		create := func(name string, expiry time.Time) string {
			return secret("/v1/keys", fmt.Sprintf(`{"name":%q,"role":"writer","expires_at":%q}`, name, expiry.Format(time.RFC3339Nano)))
		}
		read := func(secret string) error {
			return m.Call(http.MethodGet, counterRow, "", nil, "Authorization", "Bearer "+secret)
		}
		expiring, rotated := create("expiring", end), create("rotated", end.Add(time.Hour))
		successor := secret("/v1/keys/rotated/rotate", `{"overlap_s":2}`)
		overlapEnd := time.Now().Add(2 * time.Second)
		m.SetSkew(-time.Hour)

		time.Sleep(time.Until(end) - 100*time.Millisecond)
		c.check(read(expiring))
		c.check(read(rotated))
		fault(leader, rest)
		time.Sleep(time.Until(overlapEnd) + 1100*time.Millisecond)
		answers := make(chan error, 2)
		for _, ended := range []string{expiring, rotated} {
			go func() { answers <- read(ended) }()
		}
		c.check(read(successor))
		for range 2 {
			c.mustFail("a read with a secret that has ended", <-answers, refusal)
		}
	})
}
