package route

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

func TestOnlyALeaderWithManySlowCommandsIsSwamped(t *testing.T) {
	const quick, unanswered, few, slow base.NodeID = 1, 2, 3, 4
	var r Router
	for node, commands := range map[base.NodeID]int{quick: 1000, unanswered: 1000, few: swampedCommands, slow: swampedCommands + 10} {
		for range commands {
			r.backlogs.sent(node)
		}
	}
	for node, took := range map[base.NodeID]time.Duration{quick: swampedAfter, unanswered: 0, few: time.Minute, slow: time.Second} {
		r.backlogs.ended(node, took)
	}
	for range 10 {
		if got := r.Overloaded(); !slices.Equal(got, []base.NodeID{slow}) {
			t.Fatalf("swamped: %v", got)
		}
		r.backlogs.ended(slow, time.Millisecond)
	}
	if got := r.Overloaded(); got != nil {
		t.Errorf("still swamped after catching up: %v", got)
	}
}
