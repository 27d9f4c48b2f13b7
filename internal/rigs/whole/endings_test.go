package whole

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// The power goes when some endings are in the meta group's log, and no briefing has shown them.
func TestExportsThatEndJustBeforeAPowerCutAreAudited(t *testing.T) {
	const exports = 70
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		leader := c.Oracle()
		c.check(leader.Change(http.MethodPost, "/v1/snapshots", `{"name":"s","tables":["counter"]}`, nil))
		var e client.Export
		ids, end := make([]string, exports), time.Now().Add(20*time.Second)
		for i := range ids {
			c.check(leader.Call(http.MethodPost, "/v1/exports", fmt.Sprintf(`{"table":"counter","snapshot":"s","lease_s":%.3f}`, time.Until(end).Seconds()), &e))
			ids[i] = e.ID
		}
		for time.Sleep(time.Until(end)); e.State == "active"; time.Sleep(time.Millisecond) {
			c.check(leader.Call(http.MethodGet, "/v1/exports/"+e.ID, "", &e))
		}
		cutPower(0, c.Storage...)
		lines := func(id string) int {
			return bytes.Count(must.Get(os.ReadFile(filepath.Join(c.dir, "log"))), []byte("export ended audit=true export="+id))
		}
		unlogged := func() int {
			return len(slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return lines(id) > 0 }))
		}
		if !Await(20*time.Second, func() bool { return unlogged() == 0 }) {
			c.Fatalf("no node has logged the ending of %d exports", unlogged())
		}
		time.Sleep(10 * time.Second)
		before := lines(e.ID)
		cutPower(0, c.Storage...)
		c.Must(func(m *Machine) error { return m.Change(http.MethodDelete, "/v1/snapshots/s", "", nil) })
		if lines(e.ID) != before {
			c.Fatalf("an ending was logged again 10 s later, after a restart")
		}
	})
}
