package render

import (
	"context"
	"sync"

	"github.com/quarrytide/tidemark/internal/export/pace"
)

// While the table is being sorted, long renderings have one part in followingPart of their slots.
const followingPart = 8

// precedence lets sorted copies go ahead of long renderings. No slice, however small, has a first byte until the whole
// table is sorted, whereas a long download has its link's time in which to catch up.
type precedence struct {
	following chan struct{} // has a token for each rendering that began during a sort

	mu      sync.Mutex
	leading int
	over    chan struct{} // closed while leading is zero
}

func newPrecedence(slots int64) *precedence {
	p := &precedence{following: make(chan struct{}, max(1, slots/followingPart)), over: make(chan struct{})}
	close(p.over)
	return p
}

// MakeWay lets only a few long renderings begin until done is called.
func (n *Renderer) MakeWay() (done func()) { return n.sorts.lead() }

func (p *precedence) lead() (done func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.leading++; p.leading == 1 {
		p.over = make(chan struct{})
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.leading--; p.leading == 0 {
			close(p.over)
		}
	}
}

func (p *precedence) follow(ctx context.Context) (leave func(), _ error) {
	defer pace.Waiting(ctx)()
	p.mu.Lock()
	over := p.over
	p.mu.Unlock()
	select {
	case <-over:
		return func() {}, nil
	case p.following <- struct{}{}:
		return func() { <-p.following }, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
