package client

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An adaptive window asks for at least leastWindow pieces at once, and grows with the number of nodes.
	// Homes are drawn at random, so with only a few pieces for each, the unluckiest node keeps all the rest waiting.
	leastWindow   = 4
	piecesPerNode = 12
	leastNodes    = 3 // one URL may be a load balancer's, with any number of nodes behind it
	maxAsked      = 256
	// connectionsPerNode is within a node's limit on the downloads of one export.
	connectionsPerNode = 96

	// Stripes may always bring the connections up to leastLent, since a small export is over before its link is known.
	leastLent = 20

	// It grows while pieces take under quickPiece, and shrinks while they take over slowPiece. So it asks for
	// a few seconds' worth, whether the link or the cluster sets the pace. A client cannot tell which does.
	quickPiece, slowPiece = 2 * time.Second, 4 * time.Second

	// While the writer has work, the window keeps in store what the writer takes in reserveTime, up to reserveBytes.
	reserveTime  = 1500 * time.Millisecond
	reserveBytes = 128 << 20
	// While the writer waits for one piece, the others go on arriving, up to these limits.
	maxWindowPieces = 4096
	maxWindowBytes  = 512 << 20

	// Pieces enter a third of the window at a time, so that those of one home can share a request.
	groupsPerWindow = 3
	// maxUnpacked is enough pieces to keep the cores busy that the quickest writer needs.
	maxUnpacked = 16
)

// window bounds the pieces that have been asked for and not yet written.
//
// Each node sends only as fast as its live traffic allows, so many pieces must be asked for to keep them all at work.
// But on a full link or a full cluster that only makes each piece take longer. Pieces that have arrived cost only memory,
// and little of that, since they stay packed until the writer is near.
type window struct {
	fixed   bool
	least   int
	changed chan struct{} // for the one caller of awaitRoom

	mu          sync.Mutex
	limit       int // on asked, as the pieces' times set it
	connections int // that the link needs, which overrides limit
	places      []*place
	near        int     // the first places, whose pieces may be turned into text
	asked       int     // places whose pieces have not arrived
	lent        int     // connections that carry stripes
	bytes       int64   // of all places
	density     float64 // the memory that the last piece took, for each byte of its text
	written     []time.Time
	holders     map[string]bool
}

// place is a piece's place in a window.
type place struct {
	near    chan struct{} // is closed when the piece may be unpacked
	bytes   int64         // of memory, which is an estimate until the piece arrives
	arrived bool
}

func newWindow(opts DownloadOptions) *window {
	w := &window{
		fixed: opts.Parallel > 0, least: leastWindow,
		changed: make(chan struct{}, 1), density: 1, holders: map[string]bool{},
	}
	switch {
	case w.fixed:
		w.least = opts.Parallel
	case opts.BytesPerSecond > 0:
		w.least = 1 // pieces that share a limit all end together, so progress would be confirmed late
	}
	w.limit = w.least
	return w
}

// awaitRoom returns how many pieces may enter, and how many of them may share a request.
func (w *window) awaitRoom(ctx context.Context) (pieces, perRequest int, _ error) {
	for {
		pieces, perRequest = w.room(time.Now())
		if pieces > 0 {
			return pieces, perRequest, nil
		}
		select {
		case <-w.changed:
		case <-ctx.Done():
			return 0, 0, ended(ctx)
		}
	}
}

func (w *window) room(now time.Time) (pieces, perRequest int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.fixed {
		return min(w.limit-len(w.places), 1), 1
	}
	for len(w.written) > 0 && now.Sub(w.written[0]) > reserveTime {
		w.written = w.written[1:]
	}
	most, mostBytes := maxWindowPieces, int64(maxWindowBytes)
	if len(w.places) > 0 && w.places[0].arrived {
		most, mostBytes = max(len(w.written), w.least), reserveBytes
	}
	if w.bytes > 0 {
		most = int(min(int64(most), mostBytes*int64(len(w.places))/w.bytes))
	}
	limit, group := max(w.limit, w.connections), 1
	perRequest = limit / max(w.connections, leastWindow)
	if perRequest > 1 && len(w.places) > 0 {
		group = max(min(limit, most)/groupsPerWindow, 1)
	}
	if min(limit-w.asked, most-len(w.places)) < group {
		return 0, 0
	}
	return group, max(perRequest, 1)
}

// enter gives a place to the next piece.
func (w *window) enter(p Piece) *place {
	w.mu.Lock()
	defer w.mu.Unlock()
	at := &place{near: make(chan struct{}), bytes: int64(w.density * float64(p.Bytes))}
	w.places = append(w.places, at)
	w.bringNear()
	w.asked, w.bytes = w.asked+1, w.bytes+at.bytes
	if len(w.holders) < maxAsked {
		w.holders[p.Node] = true
	}
	return at
}

// bringNear lets a piece be unpacked for each core.
func (w *window) bringNear() {
	for most := min(coresPerDownload(), len(w.places)); w.near < most; w.near++ {
		close(w.places[w.near].near)
	}
}

// downloads counts those of the whole process, since they share its cores. Text that is made before a core can write it only goes cold.
var downloads atomic.Int64

func coresPerDownload() int {
	const spare = 2 // for the piece that is being written, and the one that waits for it
	return min(max((runtime.GOMAXPROCS(0)+spare)/max(int(downloads.Load()), 1), 1), maxUnpacked)
}

// arrive notes that a piece has come, some time after it was last asked for, and how much memory it takes.
func (w *window) arrive(at *place, p Piece, bytes int64, took time.Duration) {
	defer w.change()()
	w.asked, w.bytes, w.density = w.asked-1, w.bytes+bytes-at.bytes, min(float64(bytes)/float64(p.Bytes), 1)
	at.arrived, at.bytes = true, bytes
	switch {
	case w.fixed:
	case took > slowPiece:
		w.limit = max(w.limit-1, w.least)
	case took < quickPiece:
		w.limit = min(w.limit+1, piecesPerNode*max(len(w.holders), leastNodes), maxAsked)
	}
}

// leave makes room once the first piece has been written.
func (w *window) leave(now time.Time) {
	defer w.change()()
	w.bytes, w.places, w.near = w.bytes-w.places[0].bytes, w.places[1:], w.near-1
	w.bringNear()
	if !w.fixed {
		w.written = append(w.written, now)
	}
}

// need says how many connections it takes to fill the link.
func (w *window) need(connections int) {
	defer w.change()()
	w.connections = min(connections, connectionsPerNode*len(w.holders), maxAsked)
}

// lend takes a connection for a stripe, if the pieces are too few to fill the link. The link's need is about twice the least that does.
func (w *window) lend() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.fixed || w.asked+w.lent >= max(w.connections/2, leastLent) {
		return false
	}
	w.lent++
	return true
}

func (w *window) takeBack() {
	defer w.change()()
	w.lent--
}

// change locks the window until done is called.
func (w *window) change() (done func()) {
	w.mu.Lock()
	return func() {
		w.mu.Unlock()
		select {
		case w.changed <- struct{}{}:
		default:
		}
	}
}
