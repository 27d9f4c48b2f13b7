package admission

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// Bounds on the memory of bodies.
const (
	// ShortBody is the size at which a body starts to count as long. The first ShortBody bytes of a body are charged as
	// they arrive, so a client that announces a long body and sends nothing holds no memory. After that the body waits
	// until there is room for all of it. Otherwise many bodies would each get a part of the room, and none could finish.
	ShortBody        = 128 << 10
	MaxLongBodyBytes = 96 << 20
	// leastLongBodyBytes is two of the longest, so that one slow upload does not stop all others.
	leastLongBodyBytes = 32 << 20
)

// ErrTooManyBytes refuses a request for which there is no memory.
var ErrTooManyBytes = base.Errorf(base.Busy, "this node has too many bytes of requests in progress")

// Bodies is the memory that all requests' bodies share.
type Bodies struct {
	short *Quota
	long  *semaphore.Weighted
}

// NewBodies charges short bodies to a quota that the caller may use for other things too.
func NewBodies(short *Quota, scale memory.Scale) Bodies {
	return Bodies{short, semaphore.NewWeighted(max(scale.Bytes(MaxLongBodyBytes), leastLongBodyBytes))}
}

// Room returns an empty room for one body. The caller must free it.
func (b Bodies) Room() BodyRoom { return BodyRoom{all: b} }

// BodyRoom is the memory that one request's body is charged with.
type BodyRoom struct {
	all         Bodies
	short, long int64
}

// Grow makes room for size bytes of a body that may come to whole, and reports whether there was any.
func (r *BodyRoom) Grow(ctx context.Context, size, whole int64) bool {
	switch {
	case r.long > 0:
	case size <= ShortBody && r.all.short.Take(size-r.short):
		r.short = size
	case size > ShortBody && acquire(ctx, r.all.long, whole):
		r.Free()
		r.long = whole
	default:
		return false
	}
	return true
}

// Free gives the memory back.
func (r *BodyRoom) Free() {
	if r.short > 0 {
		r.all.short.Give(r.short)
	}
	if r.long > 0 {
		r.all.long.Release(r.long)
	}
	r.short, r.long = 0, 0
}
