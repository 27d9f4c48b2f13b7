package whole

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/known"
)

func TestAnExportEndsWithTheWriteThatPassesItsBudget(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		m := c.Storage[0]
		var e client.Export
		c.check(m.Call(http.MethodPost, "/v1/exports", `{"table":"counter","storage_budget_bytes":1}`, &e))
		isActive := func() bool {
			c.check(m.Call(http.MethodGet, "/v1/exports/"+e.ID, "", &e))
			return e.State == "active"
		}
		time.Sleep(5 * time.Second)
		c.check(m.Call(http.MethodPost, "/v1/txn", `{"ops":[{"op":"put","table":"counter","row":{"id":1,"n":1}}]}`, nil))
		known.Bug(t, "soft-budget", func() error {
			if isActive() {
				return known.Broken("an export is active after a write that took it past its budget")
			}
			return nil
		})
		if !Await(4*time.Second, func() bool { return !isActive() }) {
			c.Fatalf("the export is active 4 s after that write")
		}
	})
}

func TestAnUnusedExportEndsThoughItIsPolledAndItsNodeKeepsRestarting(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		own := c.Oracle()
		poller := Without(c.Storage, own)[0]
		var e client.Export
		c.check(own.Call(http.MethodPost, "/v1/exports", `{"table":"counter","idle_s":20}`, &e))
		_, file, _ := strings.Cut(e.URL, "/download/")
		for range 5 {
			own.Restart()
			for range 12 {
				time.Sleep(time.Second)
				c.Must(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/exports/"+e.ID, "", &e) })
				_ = poller.Call(http.MethodHead, "/download/"+file, "", nil) // it fails once the export has ended
			}
		}
		if e.State == "active" {
			c.Fatalf("an export with an idle limit of 20 s is active after 60 s in which only its state was read")
		}
		c.Must(func(m *Machine) error { return m.Call(http.MethodDelete, "/v1/exports/"+e.ID, "", nil) })
	})
}
