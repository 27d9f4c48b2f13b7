package whole

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/node"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

func (c *Cluster) leaderOfTable(table string) *Machine {
	leader := c.rangesOf(table)[0].Leader
	i := slices.IndexFunc(c.Storage, func(m *Machine) bool { return leader == "http://"+addrOf(m.Name()) })
	if i < 0 {
		c.Fatalf("table %s has no leader", table)
	}
	return c.Storage[i]
}

func TestNoWriteWaitsForAPinWhileTheLeadersLogStalls(t *testing.T) {
	const stall, prompt = 1300 * time.Millisecond, 300 * time.Millisecond
	known.Bug(t, "pin-waits-for-stalled-log", shownBy(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) error {
		table := "counter"
		for i := 0; c.leaderOfTable(table) == c.Oracle(); i++ { // so that the pin itself needs nothing of the stalled log
			table = fmt.Sprint("counter", i)
			c.addCounter(table)
			c.check(c.WholeWithin(2 * time.Minute))
		}
		writeInStall := func(beside func()) time.Duration {
			time.Sleep(20 * time.Second)
			leader := c.leaderOfTable(table)
			var working sync.WaitGroup
			defer working.Wait()
			leader.StallLog(stall)
			working.Go(beside)
			time.Sleep(prompt)
			began := time.Now()
			c.check(leader.Call(http.MethodPost, "/v1/txn", `{"ops":[`+addOne(table)+`]}`, nil))
			return time.Since(began)
		}
		if took := writeInStall(func() {}); took > prompt {
			c.Fatalf("a write took %v with no pin", took)
		}
		var unpinned error
		took := writeInStall(func() { unpinned = c.Storage[0].Call(http.MethodPost, "/v1/exports", `{"table":"`+table+`"}`, nil) })
		c.check(unpinned)
		if took > prompt {
			return known.Broken("a write took %v", took)
		}
		return nil
	}))
}

// outlivesPurges exports wide rows under a budget of half their size, changes the table, and deletes them in some purges at once.
func outlivesPurges(t *testing.T, purges int, dropped []string) func() error {
	const rows, rowBytes = 160, 5000
	return shownBy(t, Options{Seed: 1, Storage: 1}, func(c *Cluster) error {
		ctx, admin := context.Background(), c.connect(c.key)
		defer admin.Close()
		columns := []client.Column{{Name: "id", Type: "int64"}, {Name: "n", Type: "int64"}, {Name: "body", Type: "string"}}
		c.check(admin.CreateTable(ctx, client.Table{Name: "orders", PrimaryKey: []string{"id"}, Columns: columns}))
		for id := range rows {
			_, err := admin.Commit(ctx, client.Put("orders", fmt.Appendf(nil, `{"id":%d,"n":%d,"body":%q}`, id, id%purges, strings.Repeat("x", rowBytes))))
			c.check(err)
		}
		e, err := admin.CreateExport(ctx, client.ExportRequest{Table: "orders", StorageBudgetBytes: new(int64(rows * rowBytes / 2))})
		c.check(err)
		isActive := func() bool {
			time.Sleep(5 * time.Second)
			c.check(c.Storage[0].Call(http.MethodGet, "/v1/exports/"+e.ID, "", &e))
			return e.State == "active"
		}
		if dropped != nil {
			_, err = admin.AlterTable(ctx, "orders", client.TableChange{Drop: dropped})
			c.check(err)
		}
		if !isActive() {
			c.Fatalf("the export ended before the purge: %s", e.Reason)
		}
		purging, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		var all errgroup.Group
		for n := range purges {
			all.Go(func() error {
				_, err := admin.DeleteRows(purging, client.DeleteRowsRequest{Table: "orders", Where: []client.Condition{{Column: "n", Op: "=", Value: fmt.Append(nil, n)}}})
				return err
			})
		}
		if err := all.Wait(); purging.Err() == nil { // they should wait for the export
			c.check(err)
		}
		if !isActive() {
			return known.Broken("the export has ended, with the reason %q", e.Reason)
		}
		return nil
	})
}

func TestNoPurgeEndsAnExport(t *testing.T) {
	if err := outlivesPurges(t, 1, nil)(); err != nil {
		t.Fatal("one plain purge:", err)
	}
	t.Run("after a wide column was dropped", func(t *testing.T) { known.Bug(t, "purge-ends-export", outlivesPurges(t, 1, []string{"body"})) })
	t.Run("sixteen at once", func(t *testing.T) { known.Bug(t, "purge-ends-export", outlivesPurges(t, 16, nil)) })
}

func TestWritesThatWaitForHotRowsLeaveRoomForReadsOfAnotherTable(t *testing.T) {
	const hotTables, writesEach = 4, 400
	small := must.Get(memory.NewPlan(memory.LeastLimit, memory.LeastLimit, 16<<20))
	known.Bug(t, "overload-spreads", shownBy(t, Options{Seed: 1, Storage: 3, Tune: func(cfg *node.Config) { cfg.Memory = small }}, func(c *Cluster) error {
		for i := range hotTables {
			c.addCounter(fmt.Sprint("hot", i))
		}
		c.check(c.WholeWithin(2 * time.Minute))
		for _, m := range c.Storage[1:] {
			m.SetDelay(200 * time.Millisecond)
		}
		var writing sync.WaitGroup
		defer writing.Wait()
		for i := range hotTables * writesEach {
			body := `{"ops":[` + addOne(fmt.Sprint("hot", i%hotTables)) + `]}`
			writing.Go(func() { _ = c.Storage[0].Call(http.MethodPost, "/v1/txn", body, nil) }) // some may be refused
		}
		var err error
		for i := 0; i < 20 && err == nil; i++ {
			time.Sleep(time.Millisecond)
			err = c.Storage[0].Call(http.MethodGet, counterRow, "", nil)
		}
		if err != nil && strings.Contains(err.Error(), "too many requests in progress") {
			return known.Broken("%v", err)
		}
		return err
	}))
}

func TestACrashDuringARestartNeedsNoOperator(t *testing.T) {
	known.Bug(t, "restart-gaps", shownBy(t, Options{Seed: 1, Storage: 3}, func(c *Cluster) error {
		restarted := c.Storage[1]
		c.Storage[2].PowerOff()
		time.Sleep(5 * time.Second)
		restarted.Stop()
		restarted.Start()
		time.Sleep(300 * time.Millisecond) // it has claimed its farewell, and waits for the silent peer
		restarted.Restart()
		time.Sleep(5 * time.Second)
		return serves(c.Storage[0], counterRow)
	}))
}
