package load

import (
	"sync"
	"time"
)

// commitTime is how long a commit should take at most. It is well within the client's and the nodes' time limits.
const commitTime = 5 * time.Second

// window limits the commits that are on their way. They share the link, so on a slow one
// too many at once would all run out of time, although each alone would get through.
type window struct {
	mu           sync.Mutex
	changed      sync.Cond
	size, inside int
}

func newWindow(size int) *window {
	w := &window{size: size}
	w.changed.L = &w.mu
	return w
}

// enter waits for a place.
func (w *window) enter() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.inside >= w.size {
		w.changed.Wait()
	}
	w.inside++
}

// leave gives a place back. The window shrinks at once to what the link carries in [commitTime] at this pace, or grows by one.
func (w *window) leave(took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	carried := time.Duration(w.inside) * commitTime / max(took, time.Millisecond)
	w.size, w.inside = max(1, min(int(carried), w.size+1)), w.inside-1
	w.changed.Broadcast()
}
