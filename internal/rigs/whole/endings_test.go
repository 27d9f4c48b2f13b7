package whole

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// More of them end at once than the catalog goes on listing.
func TestExportsThatEndInAnOutageAreAudited(t *testing.T) {
	const exports = 70
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		c.addWideTables()
		m := c.Storage[0]
		for range exports {
			c.check(m.Call(http.MethodPost, "/v1/exports", `{"table":"counter","lease_s":60}`, new(client.Export)))
		}
		for _, m := range c.Storage {
			m.Kill()
		}
		time.Sleep(2 * time.Minute)
		before := c.Logged("export ended")
		for _, m := range c.Storage {
			m.SetDelay(50 * time.Millisecond)
			m.Start()
		}
		if !Await(20*time.Second, func() bool { return c.Logged("export ended")-before >= len(c.Storage)*exports }) {
			c.Fatalf("the nodes logged %d endings between them, of %d exports", c.Logged("export ended")-before, exports)
		}
	})
}

// addWideTables makes the catalog too large for one heartbeat.
func (c *Cluster) addWideTables() {
	var columns []string
	for i := range 1500 {
		columns = append(columns, fmt.Sprintf(`{"name":"a_column_with_a_rather_long_name_%d","type":"int64"}`, i))
	}
	for i := range 12 {
		body := fmt.Sprintf(`{"name":"wide%d","primary_key":["a_column_with_a_rather_long_name_0"],"columns":[%s]}`, i, strings.Join(columns, ","))
		c.Must(func(m *Machine) error { return m.Change(http.MethodPost, "/v1/tables", body, nil) })
	}
}

// exportMany makes exports whose leases end together. The catalog goes on listing only 64 that have ended.
func (c *Cluster) exportMany(through *Machine, exports int, end time.Time) []string {
	ids := make([]string, exports)
	for i := range ids {
		var e client.Export
		c.check(through.Call(http.MethodPost, "/v1/exports", fmt.Sprintf(`{"table":"counter","snapshot":"s","lease_s":%.3f}`, time.Until(end).Seconds()), &e))
		ids[i] = e.ID
	}
	return ids
}

func (c *Cluster) endingsLogged(id string) int {
	return bytes.Count(must.Get(os.ReadFile(filepath.Join(c.dir, "log"))), []byte("export ended audit=true export="+id))
}

// unaudited returns how many of some exports' endings no node logs within 20 s.
func (c *Cluster) unaudited(ids []string) int {
	left := slices.Clone(ids)
	Await(20*time.Second, func() bool {
		left = slices.DeleteFunc(left, func(id string) bool { return c.endingsLogged(id) > 0 })
		return len(left) == 0
	})
	return len(left)
}

func (c *Cluster) addCounterWithSnapshot() {
	c.addCounter("counter")
	c.check(c.Oracle().Change(http.MethodPost, "/v1/snapshots", `{"name":"s","tables":["counter"]}`, nil))
}

// The power goes when some endings are in the meta group's log, and no briefing has shown them.
func TestExportsThatEndJustBeforeAPowerCutAreAudited(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounterWithSnapshot()
		leader, end := c.Oracle(), time.Now().Add(20*time.Second)
		ids := c.exportMany(leader, 70, end)
		last := ids[len(ids)-1]
		time.Sleep(time.Until(end))
		for e := (client.Export{State: "active"}); e.State == "active"; time.Sleep(time.Millisecond) {
			c.check(leader.Call(http.MethodGet, "/v1/exports/"+last, "", &e))
		}
		cutPower(0, c.Storage...)
		if missed := c.unaudited(ids); missed > 0 {
			c.Fatalf("no node has logged the ending of %d exports", missed)
		}
		time.Sleep(10 * time.Second)
		before := c.endingsLogged(last)
		cutPower(0, c.Storage...)
		c.Must(func(m *Machine) error { return m.Change(http.MethodDelete, "/v1/snapshots/s", "", nil) })
		if c.endingsLogged(last) != before {
			c.Fatalf("an ending was logged again 10 s later, after a restart")
		}
	})
}

// A lease lasts at least as long as the pause between two saves of what is logged, so these exports are deleted.
// A save may still come while they last, so the power is cut until none has.
func TestExportsThatBeginAndEndJustBeforeAPowerCutAreAudited(t *testing.T) {
	needLongStories(t)
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.Clients.Rest(true)
		c.addCounterWithSnapshot()
		for cut := range 20 {
			c.AwaitWhole()
			time.Sleep(time.Duration(cut) * 130 * time.Millisecond)
			leader := c.Oracle()
			ids := c.exportMany(leader, 120, time.Now().Add(20*time.Second))
			var deleting sync.WaitGroup
			for _, id := range ids {
				deleting.Go(func() { _ = leader.Call(http.MethodDelete, "/v1/exports/"+id, "", nil) }) // the power may go first
			}
			for e := (client.Export{State: "active"}); e.State == "active"; time.Sleep(time.Millisecond) {
				c.check(leader.Call(http.MethodGet, "/v1/exports/"+ids[0], "", &e))
			}
			cutPower(0, c.Storage...)
			deleting.Wait()
			time.Sleep(20 * time.Second)
			if missed := c.unaudited(ids); missed > 0 {
				c.Fatalf("after power cut %d, no node has logged the ending of %d exports", cut+1, missed)
			}
		}
		c.Must(func(m *Machine) error { return m.Change(http.MethodDelete, "/v1/snapshots/s", "", nil) })
	})
}
