package cache

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// hotBytes bounds the renderings that stay in memory after use.
const hotBytes = 48 << 20

// hotSet keeps the last renderings in memory, so that partners who move together
// share one read of the disk, one check and one copy.
type hotSet struct {
	mu           sync.Mutex
	recent       *simplelru.LRU[*Entry, *piece.SharedFrames]
	bytes, limit int
}

func newHotSet(scale memory.Scale) (h *hotSet, err error) {
	h = &hotSet{limit: scale.Count(hotBytes)}
	h.recent, err = simplelru.NewLRU(math.MaxInt, func(_ *Entry, s *piece.SharedFrames) {
		h.bytes -= s.Bytes()
		s.LetGo()
	})
	return h, err
}

// lend makes b share a rendering's frames, and reports false if they are not in memory. From then on b must not be written to.
func (h *hotSet) lend(e *Entry, b *piece.Buffer) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	s, ok := h.recent.Get(e)
	if ok {
		b.Show(s)
	}
	return ok
}

// keep shares the rendering in b. From then on b must not be written to.
func (h *hotSet) keep(e *Entry, b *piece.Buffer) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.recent.Contains(e) {
		return
	}
	shared := b.Share()
	h.recent.Add(e, shared)
	for h.bytes += shared.Bytes(); h.bytes > h.limit; {
		h.recent.RemoveOldest()
	}
}

func (h *hotSet) drop(e *Entry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.recent.Remove(e)
}
