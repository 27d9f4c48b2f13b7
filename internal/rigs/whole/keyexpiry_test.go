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
	Run(t, Options{Storage: 5}, func(c *Cluster) {
		c.addCounter("counter")
		two, _ := c.countersMajority()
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
		c.Isolate(two...)
		time.Sleep(time.Until(overlapEnd) + 1100*time.Millisecond)
		answers := make(chan error, 2)
		for _, ended := range []string{expiring, rotated} {
			go func() { answers <- read(ended) }()
		}
		c.check(read(successor))
		for range 2 {
			c.mustFail("a read with a secret that has ended", <-answers, "has not heard from the meta group")
		}
	})
}
