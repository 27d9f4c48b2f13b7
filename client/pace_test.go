package client

import (
	"testing"
	"time"
)

func TestPiecesMoveOffANodeWithAQueue(t *testing.T) {
	p, busy, free := newPace(), &node{}, &node{}
	diverted := func() (count int) {
		for range 10 {
			if n, arrived := p.choose(busy, free); n == free {
				count++
				arrived()
			}
		}
		return count
	}
	if got := diverted(); got != 10-secondChoiceLead {
		t.Errorf("%d of 10 pieces left a node that answers none", got)
	}
	for range 20 {
		p.record(time.Millisecond)
	}
	if got := diverted(); got != 0 {
		t.Errorf("%d pieces took a second hop although pieces come quickly", got)
	}
}
