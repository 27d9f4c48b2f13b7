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
