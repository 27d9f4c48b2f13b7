package cache

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// hotBytes bounds the renderings that stay in memory after use, while the disk has room.
const hotBytes = 48 << 20

// hotSet keeps the last renderings in memory, so that partners who move together share one read of the disk, one check and one copy.
// It also has those that the disk had no room for. Otherwise a client that cannot wait for a whole rendering would never get a byte.
type hotSet struct {
	mu           sync.Mutex
	recent       *simplelru.LRU[hotKey, hotPiece]
	bytes, limit int
}

type hotKey struct {
	piece piece.ID
	ts    base.Timestamp
}

type hotPiece struct {
	entry  *Entry // it has no file if the disk had no room
	frames *piece.SharedFrames
}

func (e *Entry) hotKey() hotKey { return hotKey{e.piece, e.ts} }

func newHotSet(scale memory.Scale) (h *hotSet, err error) {
	h = &hotSet{limit: scale.Count(hotBytes)}
	h.recent, err = simplelru.NewLRU(math.MaxInt, func(_ hotKey, p hotPiece) {
		h.bytes -= p.frames.Bytes()
		p.frames.LetGo()
	})
	return h, err
}

// lend makes b share a rendering's frames, and reports false if they are not in memory. From then on b must not be written to.
func (h *hotSet) lend(e *Entry, b *piece.Buffer) bool {
	return h.lendIf(e.hotKey(), b, func(kept *Entry) bool { return kept == e }) != nil
}

// lendUnwritten is [hotSet.lend] for a rendering that the disk had no room for. It returns what b then holds, or nil.
func (h *hotSet) lendUnwritten(req piece.Request, b *piece.Buffer) *piece.Contents {
	return h.lendIf(hotKey{req.Piece(), req.TS}, b, func(e *Entry) bool { return e.file == nil && e.holds.Suit(req.Entitled) })
}

func (h *hotSet) lendIf(key hotKey, b *piece.Buffer, fits func(*Entry) bool) *piece.Contents {
	h.mu.Lock()
	defer h.mu.Unlock()
	p, ok := h.recent.Get(key)
	if !ok || !fits(p.entry) {
		return nil
	}
	b.Show(p.frames)
	return &p.entry.holds
}

// keep shares the rendering in b, however large it is, and may use some spare memory besides its own. From then on b must not be written to.
func (h *hotSet) keep(e *Entry, b *piece.Buffer, spare int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.recent.Remove(e.hotKey())
	shared := b.Share()
	for h.bytes += shared.Bytes(); int64(h.bytes-h.limit) > spare && h.recent.Len() > 0; {
		h.recent.RemoveOldest()
	}
	h.recent.Add(e.hotKey(), hotPiece{e, shared})
}

func (h *hotSet) drop(e *Entry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p, _ := h.recent.Peek(e.hotKey()); p.entry == e {
		h.recent.Remove(e.hotKey())
	}
}

// retainUnwritten is [Cache.Retain] for the renderings that the disk had no room for. No other instant can build on those.
func (h *hotSet) retainUnwritten(keep func(Info) bool) {
	h.mu.Lock()
	all := h.recent.Values()
	h.mu.Unlock()
	for _, p := range all {
		if e := p.entry; e.file == nil && !keep(Info{e.piece, e.ts, e.ts + 1, time.Time{}}) {
			h.drop(e)
		}
	}
}
