package route

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

// room is some bytes of memory that are handed out in the order of asking. Whatever asks for more than all of them has the room to itself.
type room struct {
	free *semaphore.Weighted
	size int64
}

func newRoom(size int64) *room { return &room{semaphore.NewWeighted(size), size} }

func (r *room) tryTake(bytes int64) bool { return r.free.TryAcquire(min(bytes, r.size)) }

func (r *room) take(ctx context.Context, bytes int64, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return r.tryTake(bytes) || r.free.Acquire(ctx, min(bytes, r.size)) == nil
}

func (r *room) give(bytes int64) { r.free.Release(min(bytes, r.size)) }
