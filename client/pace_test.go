package client

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestPiecesMoveOffANodeWithAQueue(t *testing.T) {
	var p *pace
	busy, free := &node{}, &node{}
	diverted := func() (count int) {
		for range 10 {
			if e := p.choose(busy, free); e.node() == free {
				count++
				e.end()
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
		e := p.choose(slow, free)
		asked[e.node()]++
		e.end()
	}
	if asked[slow] != 3 {
		t.Errorf("the slow node was asked for %d of 9 pieces, want 3", asked[slow])
	}
}

func TestAWaitingPieceMovesToAnIdleSecondChoice(t *testing.T) {
	p, home, second := newPace(), &node{}, &node{}
	second.up.Store(true)
	p.record(second, 400*time.Millisecond)
	first, next := p.choose(home, second), p.choose(home, second)
	must.Equal(t, "a move before the second choice could have done better", first.move(700*time.Millisecond), false)
	must.Equal(t, "a move after that", first.move(time.Second), true)
	must.Equal(t, "the node to ask", first.node(), second)
	must.Equal(t, "a move to a node that is at work", next.move(time.Second), false)
	first.end()
	must.Equal(t, "a move of a piece that has arrived", first.move(time.Second), false)
	must.Equal(t, "a move once the node is idle again", next.move(time.Second), true)
}
