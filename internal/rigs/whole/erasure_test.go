package whole

import (
	"bytes"
	"context"
	"io"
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

// mustErase drops a column in the course of a story, and then looks for its value on every disk.
func mustErase(t *testing.T, o Options, story func(c *Cluster, drop func())) {
	const secret = "a value that was dropped"
	Run(t, o, func(c *Cluster) {
		c.Clients.Rest(true)
		admin, ctx := c.connect(c.key), context.Background()
		defer admin.Close()
		c.check(admin.CreateTable(ctx, client.Table{Name: "erased", PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "memo", Type: "string"}}}))
		must.Get(admin.Commit(ctx, client.Put("erased", []byte(`{"id":1,"memo":"`+secret+`"}`))))
		story(c, func() { must.Get(admin.AlterTable(ctx, "erased", dropMemo)) })
		time.Sleep(3 * time.Minute)
		for _, m := range c.Storage {
			var found []string
			if m.EditDisk(func(files vfs.FS) { found = filesWith(files, Dir, []byte(secret)) }); len(found) > 0 {
				c.Fatalf("three minutes after the drop, %v has the value in %v", m, found)
			}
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
