package control

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// A node stops serving if its catalog is [ViewTime] behind, so the catalog grows no faster than the nodes fetch it.
const (
	unfetchedBytes = 512 << 10
	// slightBytes is enough for an ordinary key or table, which never waits.
	slightBytes = 4 << 10
	// growthWait is less than any caller's patience, so that no request waits twice at once.
	growthWait = leastPatience / 2
)

// admitGrowth waits until the nodes lack little enough of the catalog for some more bytes. Call grown once the command has been applied.
func (l *Leader) admitGrowth(ctx context.Context, bytes int64) (grown func(), refusal *base.Error) {
	if bytes <= slightBytes {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, growthWait)
	defer cancel()
	bytes = min(bytes, unfetchedBytes)
	if l.unfetched.Acquire(ctx, bytes) != nil {
		return nil, base.Errorf(base.Busy, "the nodes are still fetching the last large definitions")
	}
	return func() {
		var version meta.CatalogVersion
		l.inspect(func(m *meta.Machine) { version = m.Catalog.Version })
		go func() {
			_ = l.awaitNodes(l.ctx, version) // it fails only when the term is over
			l.unfetched.Release(bytes)
		}()
	}, nil
}
