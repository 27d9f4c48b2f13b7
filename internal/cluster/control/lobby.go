package control

import (
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// applicant is an export that has been asked for.
type applicant struct {
	id    meta.ExportID
	table base.TableID
	lease time.Duration
}

// lobby holds the exports that have been admitted, but are still waiting for their instant or for their entry in the catalog.
// Without it, each request of a rush would be judged as if it were the only one.
type lobby struct {
	mu      sync.Mutex
	waiting []applicant
}

// enter calls judge for one request at a time. The applicant that judge returns, if any, is in the lobby until it leaves.
func (b *lobby) enter(judge func(others []applicant) *applicant) (leave func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	admitted := judge(slices.Clone(b.waiting))
	if admitted == nil {
		return func() {}
	}
	b.waiting = append(b.waiting, *admitted)
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		i := slices.Index(b.waiting, *admitted)
		b.waiting = slices.Delete(b.waiting, i, i+1)
	}
}
