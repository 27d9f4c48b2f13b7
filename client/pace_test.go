package client

import (
	"testing"
	"time"
)

func TestPiecesMoveOffANodeWithAQueue(t *testing.T) {
	var p *pace
	busy, free := &node{}, &node{}
	diverted := func() (count int) {
		for range 10 {
			if n, arrived := p.choose(busy, free); n == free {
				count++
				arrived()
			}
		}
		return count
	}
	for _, c := range []struct {
		busy, free time.Duration
		want       int
	}{
		{3 * time.Second, time.Second, 9}, // all but one
		{1500 * time.Millisecond, time.Second, 0},
		{100 * time.Millisecond, time.Millisecond, 0},
	} {
		p = newPace()
		p.record(busy, c.busy)
		p.record(free, c.free)
		if got := diverted(); got != c.want {
			t.Errorf("with pieces taking %v and %v, %d of 10 took a second hop, want %d", c.busy, c.free, got, c.want)
		}
	}
}

// In a large cluster a partner seldom has two pieces on their way from one node.
func TestALaggingNodeIsSparedThoughNothingIsAskedOfIt(t *testing.T) {
	p, slow, free := newPace(), &node{}, &node{}
	p.record(slow, 3*time.Second)
	p.record(free, time.Second)
	asked := map[*node]int{}
	for range 9 {
		n, arrived := p.choose(slow, free)
		asked[n]++
		arrived()
	}
	if asked[slow] != 3 {
		t.Errorf("the slow node was asked for %d of 9 pieces, want 3", asked[slow])
	}
}
