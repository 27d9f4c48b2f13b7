package whole

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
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
