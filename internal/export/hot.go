package export

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// hotBytes bounds the renderings that stay in memory after use.
const hotBytes = 48 << 20

// hotSet keeps the last renderings in memory, so that partners who move together
// share one read of the disk, one check and one copy.
type hotSet struct {
	mu     sync.Mutex
	recent *simplelru.LRU[*entry, *sharedFrames]
	bytes  int
}

// sharedFrames are read by several buffers, and changed by none.
type sharedFrames struct {
	frames frames
	users  atomic.Int32
}

func (s *sharedFrames) letGo() {
	if s.users.Add(-1) == 0 {
		s.frames.recycle()
	}
}

func newHotSet() (h *hotSet, err error) {
	h = new(hotSet)
	h.recent, err = simplelru.NewLRU(math.MaxInt, func(_ *entry, s *sharedFrames) {
		h.bytes -= cap(s.frames)
		s.letGo()
	})
	return h, err
}

// lend makes b show a rendering, if that is in memory. From then on b must not be written to.
func (h *hotSet) lend(e *entry, b *buffer) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	s, ok := h.recent.Get(e)
	if ok {
		s.users.Add(1)
		b.frames.recycle()
		b.frames, b.shared = s.frames, s
	}
	return ok
}

// keep shares the rendering in b. From then on b must not be written to.
func (h *hotSet) keep(e *entry, b *buffer) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.recent.Contains(e) {
		return
	}
	b.shared = &sharedFrames{frames: b.frames}
	b.shared.users.Store(2)
	h.recent.Add(e, b.shared)
	for h.bytes += cap(b.frames); h.bytes > hotBytes; {
		h.recent.RemoveOldest()
	}
}

func (h *hotSet) drop(e *entry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.recent.Remove(e)
}
