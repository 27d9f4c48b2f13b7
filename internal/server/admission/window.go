package admission

import (
	"math"
	"time"
)

const (
	// In a small cluster, a window starts at usualWindow, which a healthy leader does not fill, and is never cut below minWindow.
	// Quick rounds raise it only to maxWindow, because the sharers of a hot key cost each other time that rounds do not show.
	minWindow, usualWindow, maxWindow = 32, 256, 512
	// A leader's rounds may take up to longestRound, so one that is merely slow is not held back.
	// But once they take queueingTarget longer than its quickest, its window stops growing, and if it is overloaded, shrinks.
	queueingTarget = 200 * time.Millisecond
	longestRound   = 500 * time.Millisecond
	// The quickest round is that of the last one or two baseSpans, so a leader that has become slow for another reason is soon judged by that.
	baseSpan = 2 * time.Second
	// A window changes once a round, and at most once in minPeriod.
	minPeriod = 100 * time.Millisecond
	// A leader is silent once it has given no answer for silentPeriods.
	silentPeriods = 3
	// A leader gets the sum of all nodes' windows. So beyond what its quick rounds have earned, they share usualInAll.
	usualInAll = 1536
)

// sizes are the least and the usual window of one node.
type sizes struct{ least, usual int }

func sizesAmong(nodes int) sizes {
	usual := min(max(usualInAll/nodes, minWindow/2), usualWindow)
	return sizes{least: usual * minWindow / usualWindow, usual: usual}
}

// window is an adaptive limit on the transactions that one node has under way at one leader. As in TCP Vegas, it shrinks while
// rounds take longer than their target and grows otherwise, so it settles where the leader is busy but its queue is short.
// Times are measured from any one origin.
type window struct {
	limit  int
	demand int // the most that were running or waiting in this period

	began, period time.Duration
	total         time.Duration // of this period's rounds
	rounds        int
	heard         time.Duration // when the leader last answered

	quickest  [2]time.Duration // in this baseSpan and the last
	baseBegan time.Duration
}

func newWindow(now time.Duration, limit int) window {
	return window{limit: limit, began: now, period: minPeriod, heard: now, baseBegan: now, quickest: [2]time.Duration{longestRound, longestRound}}
}

// answered takes in a Raft round that has just ended.
func (w *window) answered(now, round time.Duration, overloaded bool, size sizes) {
	if now-w.baseBegan > baseSpan {
		w.baseBegan, w.quickest = now, [2]time.Duration{round, w.quickest[0]}
	}
	w.quickest[0] = min(w.quickest[0], round)
	w.heard, w.total, w.rounds = now, w.total+round, w.rounds+1
	if now-w.began < w.period {
		return
	}
	mean := w.total / time.Duration(w.rounds)
	target := min(longestRound, min(w.quickest[0], w.quickest[1])+queueingTarget)
	if !overloaded {
		target = max(target, min(mean, longestRound))
	}
	// The roots damp the step, whose effect shows only a round later. Growth is the slower, since a queue is hard to take back.
	headroom := float64(target) / float64(max(mean, 1))
	step := max(math.Sqrt(headroom), 0.5)
	if headroom > 1 {
		step = min(math.Pow(headroom, 0.25), 1.5)
	}
	// Room that nobody has asked for is untried, and would let a flood in all at once.
	w.limit = max(size.least, min(int(math.Round(float64(w.limit)*step)), max(size.usual, 2*w.demand), max(w.limit, maxWindow)))
	w.began, w.period = now, min(max(mean, minPeriod), longestRound)
	w.total, w.rounds, w.demand = 0, 0, 0
}

// silent is for a window that is full. It reports whether the leader has died, hung or stalled.
func (w *window) silent(now time.Duration) bool { return now-w.heard > silentPeriods*w.period }
