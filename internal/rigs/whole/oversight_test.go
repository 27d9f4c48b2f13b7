package whole

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
)

func TestStatusCountsEveryRangeWhileTheMetaGroupIsDown(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 5}, func(c *Cluster) {
		c.addCounter("counter")
		c.AwaitWhole()
		before := c.Status()
		emptiest := slices.MinFunc(before.Nodes, func(a, b client.Node) int { return a.Replicas - b.Replicas })
		var left *Machine
		for _, m := range c.Storage {
			if m.advertises(emptiest) {
				left = m
			} else {
				m.Kill()
			}
		}
		time.Sleep(5 * time.Second)
		for _, when := range []string{"at first", "after a restart"} {
			var during client.Status
			c.check(left.callWithSecret(http.MethodGet, "/v1/status", "", &during))
			if during.Ranges < before.Ranges || !slices.ContainsFunc(during.Outages, func(o client.Outage) bool { return o.Table == "counter" }) {
				c.Fatalf("%s, status counts %d of %d ranges, and has the outages %+v", when, during.Ranges, before.Ranges, during.Outages)
			}
			left.Stop()
			left.Start()
			time.Sleep(5 * time.Second)
		}
		c.Mend()
	})
}

// The export's own node serves throughout, so no request of its partner's can have been lost.
func TestAnAbandonedExportEndsThoughTheMetaLeaderKeepsChanging(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3, Export: 1}, func(c *Cluster) {
		c.addCounter("counter")
		var e client.Export
		c.check(c.Export[0].Call(http.MethodPost, "/v1/exports", `{"table":"counter","idle_s":20}`, &e))
		for range 4 {
			c.Oracle().Restart()
			time.Sleep(12 * time.Second)
		}
		c.Must(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/exports/"+e.ID, "", &e) })
		if e.State == "active" {
			c.Fatalf("an export with an idle limit of 20 s is active after 48 s without use")
		}
		c.Must(func(m *Machine) error { return m.Call(http.MethodDelete, "/v1/exports/"+e.ID, "", nil) })
	})
}

func TestAnAbandonedExportEndsThoughItsOwnNodeKeepsRestarting(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		own := c.Oracle()
		var e client.Export
		c.check(own.Call(http.MethodPost, "/v1/exports", `{"table":"counter","idle_s":20}`, &e))
		for range 4 {
			own.Restart()
			time.Sleep(12 * time.Second)
		}
		c.Must(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/exports/"+e.ID, "", &e) })
		if e.State == "active" {
			c.Fatalf("an export with an idle limit of 20 s is active after 48 s without use")
		}
		c.Must(func(m *Machine) error { return m.Call(http.MethodDelete, "/v1/exports/"+e.ID, "", nil) })
	})
}

// The partner may have come while its node was down.
func TestARestartOfAnExportsOwnNodeStartsItsIdleTimeAgain(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		Run(t, Options{Seed: 1, Storage: nodes}, func(c *Cluster) {
			c.addCounter("counter")
			own := c.Oracle()
			var e client.Export
			c.check(own.Call(http.MethodPost, "/v1/exports", `{"table":"counter","idle_s":20}`, &e))
			_, file, _ := strings.Cut(e.URL, "/download/")
			c.check(own.Call(http.MethodGet, "/download/"+file, "", nil))
			time.Sleep(16 * time.Second)
			cutPower(0, own)
			time.Sleep(16 * time.Second)
			c.wantLease("/download/"+file, served)
			c.release("/download/" + file)
		})
	}
}

// The node that serves the request is the meta leader, and dies before it has reported anything.
func TestAUseJustBeforeAFailoverStartsTheIdleTimeAgain(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		leader := c.Oracle()
		var e client.Export
		c.check(Without(c.Storage, leader)[0].Call(http.MethodPost, "/v1/exports", `{"table":"counter","idle_s":30}`, &e))
		_, rest, _ := strings.Cut(e.URL, "/download/")
		path := "/download/" + rest
		time.Sleep(28 * time.Second)
		c.check(leader.Call(http.MethodGet, path, "", nil))
		cutPower(0, leader)
		time.Sleep(25 * time.Second)
		c.wantLease(path, served)
		c.release(path)
	})
}

func TestANodeBehindASlowLinkIsMarkedAsSlow(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) {
		slow := c.Storage[2]
		slow.SetDelay(40 * time.Millisecond)
		marked := Await(30*time.Second, func() bool {
			return slices.ContainsFunc(c.Status().Nodes, func(n client.Node) bool { return slow.advertises(n) && n.Yielding == "slow" })
		})
		if !marked {
			c.Fatalf("after 30 s, a node whose messages take 40 ms may still lead")
		}
		slow.SetDelay(0)
	})
}
