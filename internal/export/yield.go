package export

import (
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A download of an export that yields pauses for yieldPause before it begins, and between its writes.
// A pause slows the rendering for it too, which a smaller share of the pace would not. It is short enough for every client to wait out.
const yieldPause = 8 * time.Second

// SetYielding names the exports that must leave the cluster to the others. The service keeps the slice.
func (s *Service) SetYielding(ids []meta.ExportID) { s.yielding.Store(&ids) }

func (d *download) yields() bool {
	ids := d.file.service.yielding.Load()
	return ids != nil && slices.Contains(*ids, d.file.export.ID)
}

// yield makes one pause, which ends early once the export need not yield.
func (d *download) yield(ctx context.Context) error {
	for began := time.Now(); d.yields() && time.Since(began) < yieldPause; {
		if wait.For(ctx, watchEvery) != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}
