// Package uplink keeps a client from sending more at once than its link carries.
package uplink

import (
	"sync"
	"time"
)

// requestTime is how long a request should take at most. It is well within the client's and the nodes' time limits.
const requestTime = 5 * time.Second

// Window limits the senders, each of which has one request on its way. They share the link, so on
// a slow one too many at once would all run out of time, although each alone would get through.
type Window struct {
	mu           sync.Mutex
	changed      sync.Cond
	size, inside int
}

// NewWindow returns a window that has room for so many senders at first.
func NewWindow(size int) *Window {
	w := &Window{size: size}
	w.changed.L = &w.mu
	return w
}

// Enter waits for a place.
func (w *Window) Enter() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.inside >= w.size {
		w.changed.Wait()
	}
	w.inside++
}

// Note takes the time of a request. The window shrinks at once to what the link carries in [requestTime] at this pace, or grows by one.
func (w *Window) Note(took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	carried := time.Duration(w.inside) * requestTime / max(took, time.Millisecond)
	w.size = max(1, min(int(carried), w.size+1))
	w.changed.Broadcast()
}

// Leave gives a place back.
func (w *Window) Leave() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inside--
	w.changed.Broadcast()
}
