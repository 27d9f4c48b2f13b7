package node

import (
	"context"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

func TestDamageRestartsNoNodeThatWasToldToStop(t *testing.T) {
	for _, stopping := range []bool{false, true} {
		ctx, stop := context.WithCancel(t.Context())
		var restarts []bool
		n := &Node{folder: must.Get(folder.Open(vfs.Default, t.TempDir())), quitting: ctx.Done()}
		n.Logger, n.Die = slog.New(slog.DiscardHandler), func(restart bool, _ string) { restarts = append(restarts, restart) }
		must.Do(n.folder.Load())
		must.Do(n.folder.Update(func(id *folder.Identity) { id.Members = []meta.Node{{ID: 1}, {ID: 2}} }))
		if stopping {
			stop()
		}
		n.fail(folder.ErrBadBlock)
		must.Equal(t, "whether it starts again", restarts, []bool{!stopping})
		stop()
		n.folder.Close()
	}
}
