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
	"github.com/quarrytide/tidemark/internal/rigs/known"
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

func TestADroppedValueLeavesAnIdleNodesDisk(t *testing.T) {
	const secret = "a value that was dropped"
	var found []string
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.Clients.Rest(true)
		admin, ctx := c.connect(c.key), context.Background()
		defer admin.Close()
		c.check(admin.CreateTable(ctx, client.Table{Name: "erased", PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "memo", Type: "string"}}}))
		must.Get(admin.Commit(ctx, client.Put("erased", []byte(`{"id":1,"memo":"`+secret+`"}`))))
		must.Get(admin.AlterTable(ctx, "erased", dropMemo))
		time.Sleep(10 * time.Minute)
		c.Storage[0].EditDisk(func(files vfs.FS) { found = filesWith(files, Dir, []byte(secret)) })
	})
	known.Bug(t, "dropped-values-linger", func() error {
		if len(found) > 0 {
			return known.Broken("ten minutes after the drop, the value is in %v", found)
		}
		return nil
	})
}
