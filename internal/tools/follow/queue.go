package follow

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
)

// pieceBytes is about what a piece takes in memory besides its changes.
const pieceBytes = 128

// queue has the pieces that have come and are not yet applied: about two batches at most, so that one is read while the other is written.
type queue struct {
	grown, shrunk chan struct{}

	mu     sync.Mutex
	pieces []changes.Piece
	size   size
	seen   int // how many of them await has returned
}

func newQueue() *queue { return &queue{grown: make(chan struct{}, 1), shrunk: make(chan struct{}, 1)} }

// add returns once there is room for another piece.
func (q *queue) add(ctx context.Context, p changes.Piece) error {
	p.Bytes += pieceBytes
	q.mu.Lock()
	q.pieces, q.size = append(q.pieces, p), q.size.plus(&p)
	q.mu.Unlock()
	wait.Signal(q.grown)
	for q.isFull() {
		select {
		case <-q.shrunk:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (q *queue) isFull() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.size.exceeds(size{2 * parallel.rows, 2 * parallel.bytes})
}

// await returns all of the pieces once there are some, or if more is set some new ones, or after a time limit. They are valid until the next drop.
func (q *queue) await(ctx context.Context, more bool, limit time.Duration) ([]changes.Piece, error) {
	timer := time.NewTimer(limit)
	defer timer.Stop()
	for expired := false; ctx.Err() == nil; {
		q.mu.Lock()
		pieces, seen := q.pieces, q.seen
		q.seen = len(pieces)
		q.mu.Unlock()
		if expired || len(pieces) > seen || len(pieces) > 0 && !more {
			return pieces, nil
		}
		select {
		case <-q.grown:
		case <-timer.C:
			expired = true
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// drop removes the first few pieces.
func (q *queue) drop(count int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	dropped := sizeOf(q.pieces[:count])
	q.size = size{q.size.rows - dropped.rows, q.size.bytes - dropped.bytes}
	q.pieces, q.seen = slices.Clone(q.pieces[count:]), q.seen-count
	wait.Signal(q.shrunk)
}
