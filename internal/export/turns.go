package export

import (
	"context"
	"sync"
)

// rouseBytes of cache traffic cost about as much as beginning one answer.
const rouseBytes = 256 << 10

// turns orders those who fill a cache.
type turns struct {
	// rouse returns when there is room for one more of those who waited for a piece to go on.
	// Forty who all began their answers at once would keep live requests waiting for milliseconds.
	rouse func(context.Context) error

	mu      sync.Mutex
	byPiece map[pieceID]*fillers
}

// fillers are those who want to render one piece.
type fillers struct {
	turn  chan struct{}
	count int
}

// await lets one caller at a time render a piece, at whatever instant, so that each can use
// what the last one left. They go in the order in which they came.
func (t *turns) await(ctx context.Context, piece pieceID) (done func(), err error) {
	t.mu.Lock()
	if t.byPiece == nil {
		t.byPiece = map[pieceID]*fillers{}
	}
	f := t.byPiece[piece]
	if f == nil {
		f = &fillers{turn: make(chan struct{}, 1)}
		t.byPiece[piece] = f
	}
	f.count++
	t.mu.Unlock()
	leave := func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if f.count--; f.count == 0 {
			delete(t.byPiece, piece)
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

// fillInTurn calls fill, unless someone else caches the piece first.
func (c *cache) fillInTurn(ctx context.Context, fill fillFunc, req request, b *buffer) (*contents, error) {
	done, err := c.turns.await(ctx, req.piece())
	if err != nil {
		return nil, err
	}
	defer done()
	if c.exact(req) != nil {
		return nil, c.turns.rouse(ctx)
	}
	b.frames = b.frames[:0]
	return fill(ctx, req, b)
}

func (s *Service) rouse(ctx context.Context) error { return s.charge(ctx, fromCache, rouseBytes) }
