package control

import (
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// longestStep is how far the host's clock may move between two looks, and still be believed.
//
// A process cannot tell a pause from a leap of its clock. After a longer step the leader therefore
// resigns, and the next term takes the time from most voters. A lone voter has nobody else to ask.
const longestStep = ViewTime

// hostClock reads the host's clock. If that has leapt in this term, it returns the last reading from before.
func (l *Leader) hostClock() (reading time.Duration, leapt bool) {
	now := l.Host.Clock()
	if looked := l.looked.Load(); looked != nil && now-*looked > longestStep && len(l.voters()) > 1 {
		return *looked, true
	}
	return now, false
}

// watchClock keeps looking at the host's clock, and ends the term if it leaps.
func (l *Leader) watchClock() {
	l.looked.Store(&l.beganOnHost)
	go func() {
		for wait.For(l.ctx, superviseEvery) == nil {
			reading, leapt := l.hostClock()
			if leapt {
				l.Logger.Warn("this node was paused or its clock has leapt, so it gives up leading the meta group", "by", l.Host.Clock()-reading)
				_ = l.replica.Resign(l.oracle.Term) // this fails only if the host has stopped
				return
			}
			l.looked.Store(&reading)
		}
	}()
}
