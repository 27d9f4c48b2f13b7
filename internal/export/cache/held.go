package cache

import (
	"bytes"
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/export/piece"
)

// Beside live traffic, writing to the disk is held to the pace that the other nodes' syncs allow, and every partner would wait for that.
// So while the node has memory to spare, a new file's first rendering is held there instead.

// heldFor is how long a held rendering must have been unused before it is moved to the disk.
const heldFor = time.Minute

// HoldUpTo sets how much memory may stand in for the disk.
func (c *Cache) HoldUpTo(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mostHeld = bytes
}

// hold keeps b in memory as the start of a new file, if there is reason and room to.
func (c *Cache) hold(file *cacheFile, b *piece.Buffer) bool {
	length := int64(len(b.Frames) + len(b.Index))
	c.mu.Lock()
	fits := c.heldBytes+length < c.mostHeld && c.disk.pacer.Limited()
	if fits {
		c.heldBytes += length
	}
	c.mu.Unlock()
	if fits {
		held := bytes.Join([][]byte{b.Frames, b.Index}, nil)
		piece.Frames(held[:len(b.Frames)]).Bind(file.path, 0)
		file.held.Store(&held)
	}
	return fits
}

// release frees a file's memory and its descriptor. The caller holds mu.
func (c *Cache) release(file *cacheFile) {
	file.closeKept()
	if held := file.held.Swap(nil); held != nil {
		c.heldBytes -= int64(len(*held))
	}
}

// WriteBack moves renderings that are out of use to the disk, until half of the memory is free for new ones.
func (c *Cache) WriteBack(ctx context.Context) {
	var due []*cacheFile
	excess := func() int64 {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.heldBytes - c.mostHeld/2
	}
	if excess() <= 0 {
		return
	}
	c.dropIf(func(e *Entry) bool {
		if e.file.held.Load() != nil && time.Since(c.infoOf(e).Used) >= heldFor {
			due = append(due, e.file)
		}
		return false
	})
	for _, file := range due {
		if excess() <= 0 || c.writeBack(ctx, file) != nil {
			return
		}
	}
}

func (c *Cache) writeBack(ctx context.Context, file *cacheFile) error {
	c.mu.Lock()
	held := file.held.Load()
	if held == nil {
		c.mu.Unlock()
		return nil
	}
	file.users++
	c.mu.Unlock()
	err := file.writeAt(ctx, 0, c.disk, *held)
	c.mu.Lock()
	if err == nil {
		c.release(file)
	}
	unused := c.letGo(nil, file)
	c.mu.Unlock()
	c.remove(unused)
	return err
}
