package cache

import (
	"context"
	"sync"

	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
)

// answerBytes is the charge for beginning one answer, given as the bytes of cache traffic that cost about as much.
const answerBytes = 256 << 10

// turns orders the callers that want to fill a cache.
type turns struct {
	mu      sync.Mutex
	byPiece map[piece.ID]*fillers
}

// fillers are the callers that want to render one piece.
type fillers struct {
	turn  chan struct{}
	count int
}

// await lets one caller at a time render a piece, at whatever instant, so that each can use
// what the last one left. They go in the order in which they came.
func (t *turns) await(ctx context.Context, id piece.ID) (done func(), err error) {
	defer pace.Waiting(ctx)()
	t.mu.Lock()
	if t.byPiece == nil {
		t.byPiece = map[piece.ID]*fillers{}
	}
	f := t.byPiece[id]
	if f == nil {
		f = &fillers{turn: make(chan struct{}, 1)}
		t.byPiece[id] = f
	}
	f.count++
	t.mu.Unlock()
	leave := func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		f.count--
		if f.count == 0 {
			delete(t.byPiece, id)
		}
	}
	select {
	case f.turn <- struct{}{}:
		return func() { <-f.turn; leave() }, nil
	case <-ctx.Done():
		leave()
		return nil, context.Cause(ctx)
	}
}

// FillInTurn calls fill, unless someone else caches the piece first. fill may go on after ctx has ended.
func (c *Cache) FillInTurn(ctx context.Context, fill FillFunc, req piece.Request, b *piece.Buffer) (*piece.Contents, error) {
	id := req.Piece()
	if id.Columns {
		id.Format = 0 // the formats take turns too, since one's block serves the other
	}
	done, err := c.turns.await(ctx, id)
	if err != nil {
		return nil, err
	}
	defer done()
	if c.exact(req) != nil {
		// If forty partners' answers all began at once, they would keep live requests waiting for milliseconds.
		return nil, c.disk.pacer.Charge(ctx, pace.FromCache, answerBytes)
	}
	if holds := c.hot.lendUnwritten(req, b); holds != nil {
		return holds, nil
	}
	b.Frames = b.Frames[:0]
	return fill(ctx, req, b)
}

// Fillers returns how many callers have a turn, or are waiting for one. Tests use it.
func (c *Cache) Fillers() (count int) {
	c.turns.mu.Lock()
	defer c.turns.mu.Unlock()
	for _, f := range c.turns.byPiece {
		count += f.count
	}
	return count
}
