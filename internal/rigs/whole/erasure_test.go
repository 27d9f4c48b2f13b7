package whole

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func filesWith(files vfs.FS, path string, text []byte) (found []string) {
	if must.Get(files.Stat(path)).IsDir() {
		for _, name := range must.Get(files.List(path)) {
			found = slices.Concat(found, filesWith(files, files.PathJoin(path, name), text))
		}
		return found
	}
	file := must.Get(files.Open(path))
	defer file.Close()
	if bytes.Contains(must.Get(io.ReadAll(file)), text) {
		return []string{path}
	}
	return nil
}

const droppedValue = "a value that was dropped"

// mustErase drops a column in the course of a story, and then looks for its value on every disk.
func mustErase(t *testing.T, o Options, story func(c *Cluster, drop func())) {
	Run(t, o, func(c *Cluster) {
		c.Clients.Rest(true)
		admin, ctx := c.connect(c.key), context.Background()
		defer admin.Close()
		c.check(admin.CreateTable(ctx, client.Table{Name: "erased", PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "memo", Type: "string"}}}))
		must.Get(admin.Commit(ctx, client.Put("erased", []byte(`{"id":1,"memo":"`+droppedValue+`"}`))))
		story(c, func() { must.Get(admin.AlterTable(ctx, "erased", dropMemo)) })
		time.Sleep(3 * time.Minute)
		for _, m := range c.Storage {
			var found []string
			m.EditDisk(func(files vfs.FS) { found = filesWith(files, Dir, []byte(droppedValue)) })
			if len(found) > 0 {
				c.Fatalf("three minutes after the drop, %v has the value in %v", m, found)
			}
		}
		c.Mend()
		var left struct{ Exports []client.Export }
		c.Must(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/exports", "", &left) })
		for _, e := range left.Exports {
			c.Must(func(m *Machine) error { return m.Call(http.MethodDelete, "/v1/exports/"+e.ID, "", nil) })
		}
	})
}

func TestADroppedValueLeavesAnIdleNodesDisk(t *testing.T) {
	mustErase(t, Options{Storage: 1}, func(_ *Cluster, drop func()) { drop() })
}

func TestADroppedValueLeavesDisksThatMissedTheDropOrLostPowerAfterIt(t *testing.T) {
	needLongTests(t)
	mustErase(t, Options{Storage: 3}, func(c *Cluster, drop func()) {
		time.Sleep(time.Second)
		c.Storage[0].PowerOff()
		drop()
		time.Sleep(30 * time.Second)
		cutPower(time.Second, c.Storage...)
	})
}

func TestADroppedValueLeavesANodeThatNoLongerHasItsRange(t *testing.T) {
	needLongTests(t)
	mustErase(t, Options{Storage: 4, DeadAfter: 20 * time.Second}, func(c *Cluster, drop func()) {
		time.Sleep(time.Second)
		cutPower(2*c.DeadAfter, c.holdersOf("erased")[0])
		time.Sleep(10 * time.Second)
		drop()
	})
}

// holdInHistory has the value's row replaced while an export sees it, and flushed. It returns how to end that export.
// Another table's rows and history share the files, and stay.
func (c *Cluster) holdInHistory() (release func()) {
	c.addCounter("counter")
	c.lease(time.Hour)
	c.Must(func(m *Machine) error {
		return m.Change(http.MethodPost, "/v1/txn", `{"ops":[{"op":"put","table":"counter","row":{"id":1,"n":1}}]}`, nil)
	})
	var e client.Export
	c.Must(func(m *Machine) error { return m.Call(http.MethodPost, "/v1/exports", `{"table":"erased"}`, &e) })
	c.Must(func(m *Machine) error {
		return m.Call(http.MethodPost, "/v1/txn", `{"ops":[{"op":"put","table":"erased","row":{"id":1,"memo":"another"}}]}`, nil)
	})
	for range 6 { // so that it reaches the lowest level
		c.flushAll()
	}
	return func() {
		c.Must(func(m *Machine) error { return m.Call(http.MethodDelete, "/v1/exports/"+e.ID, "", nil) })
	}
}

// flushAll restarts the storage nodes, each of which flushes its store as it stops.
func (c *Cluster) flushAll() {
	for _, m := range c.Storage {
		m.Stop()
		m.Start()
	}
	c.AwaitWhole()
}

func TestADroppedValueLeavesTheHistoryThatAnExportHeld(t *testing.T) {
	for name, story := range map[string]func(c *Cluster, release, drop func()){
		"released before the drop": func(_ *Cluster, release, drop func()) { release(); time.Sleep(time.Minute); drop() },
		"released after the drop":  func(_ *Cluster, release, drop func()) { drop(); time.Sleep(time.Minute); release() },
		"released before a restart": func(c *Cluster, release, drop func()) {
			drop()
			release()
			time.Sleep(time.Second)
			c.flushAll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			mustErase(t, Options{Storage: 1}, func(c *Cluster, drop func()) { story(c, c.holdInHistory(), drop) })
		})
	}
}

func TestADroppedValueLeavesTheDiskThoughItsTableIsDeletedBeforeItIsErased(t *testing.T) {
	mustErase(t, Options{Storage: 1}, func(c *Cluster, drop func()) {
		release := c.holdInHistory()
		drop()
		release()
		c.Must(func(m *Machine) error { return m.Change(http.MethodDelete, "/v1/tables/erased", "", nil) })
	})
}
