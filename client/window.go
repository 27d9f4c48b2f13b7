package client

import (
	"context"
	"sync"
	"time"
)

const (
	// An adaptive window holds at least leastWindow pieces. It grows with the number of nodes, up to a limit in pieces and one in bytes.
	// Homes are drawn at random, so with only a few pieces for each, the unluckiest node keeps all the rest waiting.
	leastWindow     = 4
	piecesPerNode   = 8
	leastNodes      = 4 // one URL may be a load balancer's, with any number of nodes behind it
	maxWindowPieces = 256
	maxWindowBytes  = 512 << 20

	// It grows while pieces take under quickPiece, and shrinks while they take over slowPiece. So it holds
	// a few seconds' worth, whether the link or the cluster sets the pace. A client cannot tell which does.
	quickPiece, slowPiece = 2 * time.Second, 4 * time.Second
)

// window bounds the pieces that have been asked for and not yet written.
//
// Each node sends only as fast as its live traffic allows, so a wide window is needed to keep them all at work.
// But on a full link or a full cluster it only makes each piece take longer.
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

func newWindow(opts DownloadOptions) *window {
	w := &window{fixed: opts.Parallel > 0, least: leastWindow, changed: make(chan struct{}, 1), holders: map[string]bool{}}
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
			return ended(ctx)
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

// leave makes room once a piece has been written. awaited says that the writer had to wait for the piece.
func (w *window) leave(p Piece, took time.Duration, awaited bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pieces, w.bytes = w.pieces-1, w.bytes-p.Bytes
	switch {
	case w.fixed:
	case took > slowPiece:
		w.limit = max(w.limit-1, w.least)
	case awaited && took < quickPiece:
		w.limit = min(w.limit+1, piecesPerNode*max(len(w.holders), leastNodes), maxWindowPieces)
	}
	select {
	case w.changed <- struct{}{}:
	default:
	}
}
