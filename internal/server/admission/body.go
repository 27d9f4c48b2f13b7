package admission

import (
	"context"
	"sync"
	"time"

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
	// leastLongBodyBytes is two of the longest, so that one slow upload does not stop all others. Each has room for one byte more, to see its end.
	leastLongBodyBytes = 2 * (16<<20 + 1)
	// Long bodies of up to modestBody also have maxModestBytes to themselves, so that they need not wait for the longest.
	modestBody, maxModestBytes = 2 << 20, 32 << 20

	// A body that has its room lags if lagTime passes in which it brings less than leastStep, or less than one
	// of steps equal parts. At that pace it could not arrive in the minute that a request has.
	lagTime          = 1500 * time.Millisecond
	leastStep, steps = 32 << 10, 40
	// lookEvery is how often the room of lagging bodies is taken back, while other bodies wait.
	lookEvery = 100 * time.Millisecond
)

var (
	// ErrTooManyBytes refuses a request for which there is no memory.
	ErrTooManyBytes = base.Errorf(base.Busy, "this node has too many bytes of requests in progress")
	errLagged       = base.Errorf(base.Busy, "the request's body was arriving too slowly, and other requests needed its room")
)

// Bodies is the memory that all requests' bodies share.
type Bodies struct {
	short        *Quota
	modest, long *semaphore.Weighted

	mu       sync.Mutex
	arriving map[*upload]struct{}
	waiting  int  // bodies, for room
	looking  bool // a look for lagging bodies is due
}

// upload is a long body that has its room. It is guarded by the mu of its Bodies.
type upload struct {
	interrupt func()
	stepped   time.Time // when it last brought a step
	step      int64
	next      int64 // the size that completes the next step
	lagged    bool
}

// NewBodies charges short bodies to a quota that the caller may use for other things too.
func NewBodies(short *Quota, scale memory.Scale) *Bodies {
	return &Bodies{
		short: short, modest: semaphore.NewWeighted(scale.Bytes(maxModestBytes)),
		long: semaphore.NewWeighted(max(scale.Bytes(MaxLongBodyBytes), leastLongBodyBytes)), arriving: map[*upload]struct{}{},
	}
}

// Room returns an empty room for one body. The caller must free it.
func (b *Bodies) Room() BodyRoom { return BodyRoom{all: b} }

// takeLong returns where it has taken room for a long body, or nil if there was none in time.
func (b *Bodies) takeLong(ctx context.Context, bytes int64) *semaphore.Weighted {
	if bytes <= modestBody && b.modest.TryAcquire(bytes) {
		return b.modest
	}
	b.countWaiting(1)
	defer b.countWaiting(-1)
	if acquire(ctx, b.long, bytes) {
		return b.long
	}
	return nil
}

func (b *Bodies) countWaiting(more int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting += more
	if b.waiting > 0 && !b.looking {
		b.looking = true
		time.AfterFunc(lookEvery, b.breakOffLagging)
	}
}

// breakOffLagging runs for as long as any body waits for room.
func (b *Bodies) breakOffLagging() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.looking = b.waiting > 0
	if !b.looking {
		return
	}
	for u := range b.arriving {
		if time.Since(u.stepped) > lagTime {
			delete(b.arriving, u)
			u.lagged = true
			u.interrupt()
		}
	}
	time.AfterFunc(lookEvery, b.breakOffLagging)
}

// BodyRoom is the memory that one request's body is charged with.
type BodyRoom struct {
	// Unsized says that the body's length is unknown, so that the whole that it may come to says nothing of the pace that it needs.
	Unsized bool

	all         *Bodies
	short, long int64
	from        *semaphore.Weighted // where long was taken
	upload      *upload
}

// Grow makes room for size bytes of a body that may come to whole, and reports whether there was any.
// interrupt must make the reading of the body fail, and must not block. It is called if the body lags while others wait.
func (r *BodyRoom) Grow(ctx context.Context, size, whole int64, interrupt func()) bool {
	switch {
	case size <= r.long:
		return true
	case size <= ShortBody:
		if !r.all.short.Take(size - r.short) {
			return false
		}
		r.short = size
		return true
	}
	from, bytes := r.all.modest, size
	// One of unknown length is probably modest. It holds none of the room for the longest until it needs that.
	if !r.Unsized || size > modestBody || !from.TryAcquire(size) {
		from, bytes = r.all.takeLong(ctx, whole), whole
		if from == nil {
			return false
		}
	}
	r.Free()
	r.long, r.from = bytes, from
	r.upload = &upload{interrupt: interrupt, stepped: time.Now(), step: max(leastStep, whole/steps)}
	if r.Unsized {
		r.upload.step = leastStep
	}
	r.all.mu.Lock()
	defer r.all.mu.Unlock()
	r.all.arriving[r.upload] = struct{}{}
	return true
}

// Received notes how much of the body has come, and whether any more will. It fails if the body has been broken off.
func (r *BodyRoom) Received(size int64, ended bool) error {
	u := r.upload
	if u == nil {
		return nil
	}
	r.all.mu.Lock()
	defer r.all.mu.Unlock()
	switch {
	case u.lagged:
		return errLagged
	case ended:
		delete(r.all.arriving, u)
	case size >= u.next:
		u.stepped, u.next = time.Now(), size+u.step
	}
	return nil
}

// Free gives the memory back.
func (r *BodyRoom) Free() {
	if r.short > 0 {
		r.all.short.Give(r.short)
	}
	if r.long > 0 {
		_ = r.Received(0, true) // whether it lagged no longer matters
		r.from.Release(r.long)
	}
	*r = BodyRoom{Unsized: r.Unsized, all: r.all}
}
