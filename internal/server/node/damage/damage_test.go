package damage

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
		h := New(ctx, Config{Folder: must.Get(folder.Open(vfs.Default, t.TempDir())), Quitting: ctx.Done()})
		h.cfg.Logger, h.cfg.Die = slog.New(slog.DiscardHandler), func(restart, _ bool) { restarts = append(restarts, restart) }
		must.Do(h.cfg.Folder.Load())
		must.Do(h.cfg.Folder.Update(func(id *folder.Identity) { id.Members = []meta.Node{{ID: 1}, {ID: 2}} }))
		if stopping {
			stop()
		}
		h.Fail(folder.ErrBadBlock)
		must.Equal(t, "whether it starts again", restarts, []bool{!stopping})
		stop()
		h.cfg.Folder.Close()
	}
}
