package cache

import (
	"context"
	"os"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/system/host"
)

// Select puts some frames of a sorted batch into b: those that pick chooses by its index. It reports false if the batch is not cached, or is not sound.
// pick may keep the index. It gets nil if the caller knows the index already, by its length and [piece.IndexSum].
func (c *Cache) Select(ctx context.Context, req piece.Request, known piece.Tag, b *piece.Buffer, pick func(index []byte) (patch.Layout, error)) (found bool, err error) {
	e := c.exact(req)
	if e == nil {
		return false, nil
	}
	c.keepOpen(e.file)
	var index []byte
	if known != (piece.Tag{Bytes: e.indexLayout.Len(), Sum: e.index.Sum}) {
		if index, err = e.file.read(ctx, nil, e.indexLayout, c.disk); err == nil && piece.IndexSum(0, index) != e.index.Sum {
			err = piece.ErrDamaged
		}
	}
	b.Frames = b.Frames[:0]
	if err == nil {
		var chosen patch.Layout
		if chosen, err = pick(index); err != nil || len(chosen) == 0 {
			return true, err
		}
		// A sorted batch is never edited, so its frames begin its file.
		b.Frames, err = e.file.readFrames(ctx, piece.SpareBins.Grow(b.Frames, chosen.Len()), chosen, c.disk)
	}
	if err == nil {
		err = b.Frames.Check(b.Frames.PlainLen())
	}
	if err != nil {
		c.dropUnreadable(ctx, e, err)
	}
	return err == nil, context.Cause(ctx)
}

// mostKeptOpen bounds the files that the process keeps open between reads. Clients may take half of its limit, and a store that cannot open a file stops the node.
func mostKeptOpen() int32 { return int32(min(1024, host.OpenFileLimit()/8)) }

var keptOpen atomic.Int32

// keepOpen leaves a file open for as long as it is cached, if there is room. Each of hundreds of slices reads a few kilobytes of it, which takes less time than opening it.
func (c *Cache) keepOpen(file *cacheFile) {
	if file.kept.Load() != nil || file.held.Load() != nil || keptOpen.Load() >= c.mostKeptOpen {
		return
	}
	opened, err := os.Open(file.path)
	if err != nil {
		return // the reader meets it too
	}
	readNothingAhead(opened)
	c.mu.Lock()
	defer c.mu.Unlock()
	if file.users > 0 && file.kept.CompareAndSwap(nil, opened) {
		keptOpen.Add(1)
	} else {
		openFile{file: opened}.close()
	}
}

// closeKept undoes [Cache.keepOpen]. The caller holds the cache's mu.
func (c *cacheFile) closeKept() {
	if opened := c.kept.Swap(nil); opened != nil {
		keptOpen.Add(-1)
		openFile{file: opened}.close()
	}
}
