package whole

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

func (m *Machine) isReady() bool { return m.Call(http.MethodGet, "/readyz", "", nil) == nil }

// wantDraining fails unless a node says that it should get no new calls, although it still serves.
func (c *Cluster) wantDraining(m *Machine, why string) {
	for path, status := range map[string]string{"/readyz": ": 503 ", "/readyz?drain=404": ": 404 ", "/readyz?drain=200": ": 400 "} {
		if err := m.Call(http.MethodGet, path, "", nil); err == nil || !strings.Contains(err.Error(), status) || status != ": 400 " && !strings.Contains(err.Error(), why) {
			c.Fatalf("%s gives %v, want%s", path, err, status)
		}
	}
	if err := m.Call(http.MethodGet, "/healthz", "", nil); err != nil {
		c.Fatalf("the node does not serve: %v", err)
	}
}

func TestOnlyANodeThatIsCutOffStopsBeingReady(t *testing.T) {
	Run(t, Options{Storage: 5}, func(c *Cluster) {
		for _, m := range c.Storage {
			others := Without(c.Storage, m)
			c.Isolate(m)
			if !Await(3*time.Second, func() bool { return !m.isReady() }) {
				c.Fatalf("%v is still ready", m)
			}
			for _, other := range others {
				if !other.isReady() {
					c.Fatalf("%v is not ready while %v is cut off", other, m)
				}
			}
			c.Heal()
			if !Await(HealTime, m.isReady) {
				c.Fatalf("%v is not ready again", m)
			}
			time.Sleep(10 * time.Second)
		}
	})
}

func TestASlowNodeIsNotReadyButServes(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		slow := c.Storage[1]
		slow.SetDelay(100 * time.Millisecond)
		if !Await(20*time.Second, func() bool { return !slow.isReady() }) {
			c.Fatalf("the slow node is still ready")
		}
		c.wantDraining(slow, "slower")
		if header, _ := slow.call(http.MethodGet, "/v1/tables", "", nil); header.Get(base.SlowHeader) != "true" {
			c.Fatalf("its answers do not say that it is slow")
		}
		slow.SetDelay(0)
		if !Await(time.Minute, slow.isReady) {
			c.Fatalf("it is not ready once it has recovered")
		}
	})
}
