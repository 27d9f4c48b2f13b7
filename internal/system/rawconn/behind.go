package rawconn

import (
	"sync"
	"sync/atomic"
)

// Backlog holds what a connection's socket has not taken yet, and sends it from a goroutine of its own.
// It has no limit, so writers must keep to one with [Backlog.Len] and [Backlog.Await]. A nil Backlog is always empty.
type Backlog struct {
	try   func([]byte) int
	write func([]byte) (int, error)
	size  atomic.Int64 // changed under mu

	mu      sync.Mutex
	moved   sync.Cond
	waiting []byte
	sent    int64
	err     error
}

func newBacklog(try func([]byte) int, write func([]byte) (int, error)) *Backlog {
	b := &Backlog{try: try, write: write}
	b.moved.L = &b.mu
	return b
}

// Write never waits for the peer.
func (b *Backlog) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.err != nil {
		return 0, b.err
	}
	rest := p
	if b.size.Load() == 0 {
		rest = p[b.try(p):]
		if len(rest) > 0 {
			go b.drain()
		}
	}
	b.waiting = append(b.waiting, rest...)
	b.size.Add(int64(len(rest)))
	return len(p), nil
}

func (b *Backlog) drain() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.waiting) > 0 && b.err == nil {
		some := b.waiting
		b.waiting = nil
		b.mu.Unlock()
		n, err := b.write(some)
		b.mu.Lock()
		b.sent, b.err = b.sent+int64(n), err
		b.size.Add(-int64(n))
		b.moved.Broadcast()
	}
}

// Len returns how many bytes the socket has yet to take.
func (b *Backlog) Len() int64 {
	if b == nil {
		return 0
	}
	return b.size.Load()
}

// Await returns once the socket has taken all that was written before the call, or has failed.
func (b *Backlog) Await() error {
	if b.Len() == 0 {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for end := b.sent + b.size.Load(); b.sent < end && b.err == nil; {
		b.moved.Wait()
	}
	return b.err
}
