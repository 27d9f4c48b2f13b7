package client

import (
	"context"
	"sync"
	"time"
)

const (
	// A window that adapts holds from piecesPerNode pieces up to so many for each node, within the two limits.
	piecesPerNode   = 4
	maxWindowPieces = 64
	maxWindowBytes  = 192 << 20

	// A link is full if a piece takes this many times as long to arrive as to begin.
	fullLinkFactor = 4
	// queuedAfter is far longer than rendering a piece takes, so the node has a queue.
	queuedAfter = time.Second
)

// window bounds the pieces that have been asked for and not yet written.
//
// Consecutive pieces lie in one range, so few nodes can render them. A wide window reaches more,
// but on a full link or a busy cluster it only makes each piece take longer.
type window struct {
	fixed   bool
	least   int
	changed chan struct{} // for the one caller of enter

	mu      sync.Mutex
	limit   int
	pieces  int
	bytes   int64
	holders map[string]bool
}

// timing is how the last request for a piece went.
type timing struct {
	toBegin  time.Duration // until the answer began
	toArrive time.Duration // from then until it ended
}

func newWindow(opts DownloadOptions) *window {
	w := &window{fixed: opts.Parallel > 0, least: piecesPerNode, changed: make(chan struct{}, 1), holders: map[string]bool{}}
	switch {
	case w.fixed:
		w.least = opts.Parallel
	case opts.BytesPerSecond > 0:
		w.least = 1 // pieces that share a limit all end together, so progress would be confirmed late
	}
	w.limit = w.least
	return w
}

// enter waits for room for a piece.
func (w *window) enter(ctx context.Context, p Piece) error {
	for !w.tryEnter(p) {
		select {
		case <-w.changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (w *window) tryEnter(p Piece) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pieces >= w.limit || !w.fixed && w.bytes+p.Bytes > maxWindowBytes {
		return false
	}
	if w.pieces, w.bytes = w.pieces+1, w.bytes+p.Bytes; len(w.holders) < maxWindowPieces {
		w.holders[p.Node] = true
	}
	return true
}

// leave makes room once a piece has been written. awaited says that the writer was ready before it was.
func (w *window) leave(p Piece, t timing, awaited bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pieces, w.bytes = w.pieces-1, w.bytes-p.Bytes
	switch {
	case w.fixed:
	case t.toBegin > queuedAfter || t.toArrive > fullLinkFactor*t.toBegin:
		w.limit = max(w.limit-1, w.least)
	case awaited:
		w.limit = min(w.limit+piecesPerNode, piecesPerNode*len(w.holders), maxWindowPieces)
	}
	select {
	case w.changed <- struct{}{}:
	default:
	}
}
